"""`keel top` and `keel volume explain` against volumes that an NBD client loads."""

import json

from harness import start_load, wait_until


def wait_for_bottleneck(cluster, volume_name, bottleneck):
    def has_bottleneck():
        volume = cluster.query_json("volume", "explain", volume_name)
        return volume.get("current", {}).get("bottleneck") == bottleneck and volume
    return wait_until(has_bottleneck, f"the bottleneck of {volume_name} is {bottleneck}")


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
    for node in stopped_nodes:
        cluster.run_dev("start", node)
    assert wait_for_bottleneck(cluster, "iops", "iops_cap")["worst"]["bottleneck"] == "failover"


def test_bad_arguments_name_their_cause(shared_cluster):
    result = shared_cluster.run_keel("top", "--sort=name", expected_exit_code=2)
    assert "expected one of iops, bandwidth, p99" in result.stderr
    result = shared_cluster.run_keel("volume", "explain", "missing", expected_exit_code=1)
    assert "does not exist" in result.stderr
