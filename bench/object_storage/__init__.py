"""An S3 server on loopback, and backup daemons that use it."""
