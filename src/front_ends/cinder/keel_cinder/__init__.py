"""Keel's volume driver for OpenStack Cinder. See docs/guide/openstack.md."""
