"""Maintenance of a node, and a rolling restart of every process under load."""

import time

from checked_disk import create_filled_volume
from rolling_restart import QemuLoad, restart_processes


def test_maintenance_after_a_restart_does_not_stall_the_volume_of_a_dead_host(start_cluster):
    cluster = start_cluster(media="ram")
    cluster.reconfigure_process("controller-0", 'holder_timeout = "4s"')
    cluster.wait_until_healthy()
    disk = create_filled_volume(cluster, "4MiB")
    _, replica, witness = cluster.get_stripe_nodes("data")
    cluster.run_dev("kill", "agent")
    cluster.run_dev("kill", witness)
    cluster.run_dev("start", witness)

    cluster.maintain_node(replica)
    cluster.run_dev("kill", replica)
    cluster.run_dev("start", "agent")
    disk.connect(cluster.attach_volume("data"))
    disk.verify_volume()


def test_node_in_maintenance_gets_no_io_and_is_not_rebuilt(start_cluster):
    cluster = start_cluster(media="ram", repair_delay=3)
    disk = create_filled_volume(cluster, "32MiB")
    nodes = cluster.get_stripe_nodes("data")

    assert cluster.maintain_node(nodes[0])["dependent_stripe_count"] == 0
    refusal = cluster.run_keel("node", "maintain", nodes[2], expected_exit_code=1).stderr
    assert f'its member on node "{nodes[0]}" is in maintenance' in refusal
    failover_count = cluster.get_failover_count()
    # Without the maintenance, requests to a paused node would wait for a failover.
    cluster.run_dev("pause", nodes[0])
    disk.write_random_blocks(100)
    assert cluster.get_failover_count() == failover_count
    cluster.run_dev("kill", nodes[0])
    time.sleep(5)
    assert cluster.get_stripe_nodes("data") == nodes
    assert cluster.query_json("cluster", "status")["recovery"]["remaining_bytes"] >= 100 * 4096

    cluster.run_dev("start", nodes[0])
    cluster.run_keel("node", "activate", nodes[0])
    cluster.wait_until_healthy()
    cluster.run_dev("kill", nodes[1])
    disk.verify_volume()


def test_rolling_restart_of_every_process_fails_no_request(start_cluster, start_process):
    cluster = start_cluster(controllers=3)
    cluster.create_volume("data", "8MiB", stripes=4)

    with QemuLoad(start_process, cluster.attach_volume("data")).run_in_background() as load:
        for name in cluster.get_processes():
            restart_processes(cluster, load, [name])
    cluster.wait_until_healthy()
