"""`keel top` and `keel volume explain` against volumes that an NBD client loads."""

import json
import re
import time

from api_client import create_tenant
from harness import start_load, wait_until


def wait_for_bottleneck(cluster, volume_name, bottleneck):
    def has_bottleneck():
        volume = cluster.query_json("volume", "explain", volume_name)
        return volume.get("current", {}).get("bottleneck") == bottleneck and volume
    return wait_until(has_bottleneck, f"the bottleneck of {volume_name} is {bottleneck}")


def list_faults(cluster, volume_name, cause):
    """Returns the names of the nodes that now delay the volume for this cause."""
    interval = cluster.query_json("volume", "explain", volume_name).get("current", {})
    return {fault["node_name"] for fault in interval.get("faults", []) if fault["cause"] == cause}


def test_each_cap_and_a_stall_are_named_from_any_controller(start_cluster, start_process):
    cluster = start_cluster(media="ram", controllers=2)
    cluster.create_volume("iops", "16MiB", stripes=1, reservation_iops=0, limit_iops=40)
    cluster.create_volume("bytes", "16MiB", reservation_iops=0, limit_bandwidth="80KiB")
    cluster.create_volume("idle", "16MiB")
    cluster.attach_volume("idle")
    # From here on, the agent reports to the controller that the command line does not try first.
    cluster.run_dev("kill", "controller-0")
    for name in "iops", "bytes":
        start_load(start_process, cluster.attach_volume(name))
    wait_for_bottleneck(cluster, "bytes", "bandwidth_cap")
    cluster.run_dev("start", "controller-0")

    interval = wait_for_bottleneck(cluster, "iops", "iops_cap")["current"]
    assert 0 < interval["iops"] <= 44
    lines = cluster.run_keel("top", "--json", "--count=2", "--interval=10ms", "--limit=1").stdout
    assert [len(json.loads(line)["volumes"]) for line in lines.splitlines()] == [1, 1]
    table = wait_until(lambda: "2 active" in (text := cluster.run_keel("top").stdout) and text,
                       "both loaded volumes are active")
    assert "iops" in table and "idle" not in table
    assert "idle" in cluster.run_keel("volume", "explain", "idle").stdout
    assert "Own cap:" in cluster.run_keel("volume", "explain", "iops").stdout

    stopped_nodes = cluster.get_stripe_nodes("iops")[:2]
    for node in stopped_nodes:
        cluster.run_dev("kill", node)
    wait_for_bottleneck(cluster, "iops", "stalled")
    wait_until(lambda: list_faults(cluster, "iops", "unreachable") == set(stopped_nodes),
               "the explanation names both stopped nodes")
    # The bottleneck is the largest part of the mean latency. The 16 stalled requests must wait
    # longer in total than the 40 requests of a second wait for the cap, which is 16 s.
    time.sleep(3)
    for node in stopped_nodes:
        cluster.run_dev("start", node)
    assert wait_for_bottleneck(cluster, "iops", "iops_cap")["worst"]["bottleneck"] == "failover"


def test_top_shows_a_tenant_only_its_own_volumes(start_cluster, start_process):
    cluster = start_cluster(media="ram")
    tenant = create_tenant(cluster, "acme")
    tenant.run_keel("volume", "create", "own", "--size=16MiB")
    cluster.create_volume("other", "16MiB")
    start_load(start_process, cluster.attach_volume("own", "--tenant=acme"))
    start_load(start_process, cluster.attach_volume("other"))
    wait_until(lambda: cluster.query_json("top")["active_volume_count"] == 2,
               "the administrator sees both volumes")

    activity = wait_until(lambda: (result := tenant.query_json("top"))["volumes"] and result,
                          "the tenant sees a volume")
    [volume] = activity["volumes"]
    assert volume["name"] == "own"
    assert activity["active_volume_count"] == 1
    assert activity["iops"] == volume["current"]["iops"]


def slow_down_disk(cluster, node_name, latency):
    path = cluster.get_config_path(node_name)
    path.write_text(path.read_text().replace("'none'", "'nvme'"))
    cluster.reconfigure_process(
        node_name, last_lines=f"[profile]\nread_latency = '{latency}'\nwrite_latency = '{latency}'")
    cluster.wait_until_healthy()


def test_small_requests_of_a_mixed_load_miss_the_latency_promise(start_cluster, start_process):
    cluster = start_cluster(media="ram", nodes=3)
    for index in range(3):
        slow_down_disk(cluster, f"node-{index}", "4ms")
    cluster.run_keel("volume", "create", "mixed", "--size=16MiB", "--tier=performance")
    start_process("fio", "--name=load", "--thread", "--ioengine=nbd", "--rw=randwrite",
                  f"--uri={cluster.attach_volume('mixed')}", "--bssplit=8k/80:128k/20",
                  "--thinktime=10ms", "--time_based", "--runtime=1h", "--output=/dev/null")
    wait_until(lambda: "latency" in cluster.run_keel("top").stdout, "keel top shows the miss")


def test_explanation_names_the_node_with_a_slow_disk(start_cluster, start_process):
    cluster = start_cluster(media="ram")
    cluster.create_volume("data", "16MiB", stripes=1)
    slow_node = cluster.get_stripe_nodes("data")[1]
    slow_down_disk(cluster, slow_node, "20ms")
    start_load(start_process, cluster.attach_volume("data"))
    pattern = rf'Shard 0 of node "{slow_node}": (its disk is slow|the volume has failed over)'
    wait_until(lambda: re.search(pattern, cluster.run_keel("volume", "explain", "data").stdout),
               f"the explanation names {slow_node}")


def test_bad_arguments_name_their_cause(shared_cluster):
    result = shared_cluster.run_keel("top", "--sort=name", expected_exit_code=2)
    assert "expected one of iops, bandwidth, p99" in result.stderr
    result = shared_cluster.run_keel("volume", "explain", "missing", expected_exit_code=1)
    assert "does not exist" in result.stderr
