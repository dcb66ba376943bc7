"""The volumes of a compute host share few stores."""

import json

from api_client import create_tenant
from checked_disk import CheckedDisk
from harness import run_keel

STORES_PER_HOST = 8


def list_nodes(cluster, volume_name):
    stripes = cluster.query_json("volume", "show", volume_name)["stripes"]
    return {member["node_name"] for stripe in stripes for member in stripe["members"]}


def test_volumes_of_a_host_share_its_stores(start_cluster, tmp_path):
    cluster = start_cluster(nodes=12, media="ram")
    cluster.reconfigure_process("controller-0", f"stores_per_host = {STORES_PER_HOST}\n")
    cluster.wait_until_healthy()
    cluster.create_volume("first", "1MiB", stripes=16, host="host")
    cluster.create_volume("second", "1MiB", stripes=16)
    assert len(list_nodes(cluster, "first")) == STORES_PER_HOST
    assert len(list_nodes(cluster, "second")) == 12

    cluster.run_keel("volume", "assign", "second", "host")
    assert list_nodes(cluster, "second") == list_nodes(cluster, "first")
    disk = CheckedDisk(cluster.attach_volume("second"))
    disk.fill_volume()
    cluster.run_keel("volume", "assign", "second", "other")
    disk.verify_volume()

    scenario = tmp_path / "scenario.toml"
    scenario.write_text('group = [{name = "a", count = 6, stripes = 16, working_set = "1MiB",'
                        ' rate_iops = 10, assign = true}]\n'
                        'phase = [{name = "load", duration = "100ms"}]\n')
    report = json.loads(run_keel("bench", scenario, "--directory", cluster.directory, "--json",
                                 "--clients=2").stdout)
    volumes = report["phases"][0]["groups"][0]["volumes"]
    for client_volumes in volumes[::2], volumes[1::2]:
        node_names = {name for volume in client_volumes for name in volume["replica_nodes"]}
        assert len(node_names) == STORES_PER_HOST


def test_only_an_administrator_names_a_host(shared_cluster):
    tenant = create_tenant(shared_cluster, "acme")
    assert "role admin" in tenant.get_error("volume", "create", "data", "--size=1MiB", "--host=a")
    assert shared_cluster.create_volume("data", "1MiB", host="a")["host_names"] == ["a"]
