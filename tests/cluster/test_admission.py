"""What admission accepts can be used."""

from checked_disk import CheckedDisk


def test_fully_booked_space_is_writable_with_a_node_down(start_cluster):
    cluster = start_cluster(media="ram", nodes=3)
    path = cluster.get_config_path("controller-0")
    path.write_text(path.read_text().replace("space_overcommit = inf", ""))
    cluster.reconfigure_process("controller-0")
    for number in range(3):
        cluster.reconfigure_process(f"node-{number}", last_lines='size = "128MiB"')
        cluster.wipe_node(number)

    for name in "abcd":
        cluster.create_volume(name, "24MiB", stripes=1)
    result = cluster.run_keel("volume", "create", "e", "--size=24MiB", expected_exit_code=1)
    assert "booked space" in result.stderr

    disks = [CheckedDisk(cluster.attach_volume(name)) for name in "abcd"]
    cluster.run_dev("kill", 0)
    for disk in 3 * disks:
        disk.fill_volume()
    cluster.run_dev("start", 0)
    cluster.wait_until_healthy()
    for disk in disks:
        disk.verify_volume()


def test_default_cluster_admits_a_few_premium_volumes(cluster):
    for name in "abcd":
        cluster.run_keel("volume", "create", name, "--size=50GiB", "--tier=premium")
    disk = CheckedDisk(cluster.attach_volume(cluster.create_volume("small", "1MiB")["name"]))
    disk.fill_volume()
    disk.verify_volume()


def test_four_cores_sell_only_what_keeps_the_budgets_with_hundreds_of_clients(start_cluster):
    cluster = start_cluster(media="ram")
    assert cluster.query_json("cluster", "status")["reservable_iops"] <= 100_000
