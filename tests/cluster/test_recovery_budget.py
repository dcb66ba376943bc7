"""`keel cluster recovery` on a running cluster."""

from harness import wait_until


def test_the_budget_is_checked_and_outlives_the_controller(start_cluster):
    cluster = start_cluster(media="ram", nodes=3, device_profile="nvme")
    for node in cluster.query_json("node", "list"):
        cluster.reconfigure_process(node["name"], "capacity_iops = 200_000")
    wait_until(lambda: cluster.query_json("cluster", "status")["capacity_iops"] > 590_000,
               "all nodes report the configured capacity")
    cluster.create_volume("a", "1GiB", stripes=1, reservation_iops=100_000)
    reservable_iops = cluster.query_json("cluster", "status")["reservable_iops"]

    refusal = cluster.run_keel("cluster", "recovery", "--reservation-percent=50",
                               "--limit-percent=50", expected_exit_code=1)
    assert "reservation_percent=50 needs" in refusal.stderr
    cluster.run_keel("cluster", "recovery", "--reservation-percent=20", "--limit-min=1MiB")
    assert cluster.query_json("cluster", "status")["reservable_iops"] < reservable_iops

    for command in "kill", "start":
        cluster.run_dev(command, "controller-0")
    assert cluster.query_json("cluster", "recovery") == {
        "reservation_percent": 20, "limit_percent": 25, "limit_min_bytes_per_second": 1 << 20}
