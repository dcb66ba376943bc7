"""Labels, the filters of `keel volume list` and `keel top`, dry runs and tiers."""

import os

from api_client import create_tenant
from harness import start_load, wait_until


def list_names(cluster, *flags):
    return [volume["name"] for volume in cluster.query_json("volume", "list", *flags)]


def get_labels(cluster, name):
    return [(label["key"], label["value"])
            for label in cluster.query_json("volume", "show", name)["labels"]]


def get_error(client, *arguments, expected_exit_code=1):
    return client.run_keel(*arguments, expected_exit_code=expected_exit_code).stderr


def test_labels_select_volumes_and_outlast_a_rollback_and_a_restart(start_cluster):
    cluster = start_cluster(media="ram")
    cluster.run_keel("volume", "create", "--label=team=a", "--label", "trial=", "a", "--size=1MiB")
    cluster.run_keel("volume", "create", "b", "--size=1MiB", "--label=team=b")
    cluster.run_keel("snapshot", "create", "a@first")
    cluster.run_keel("volume", "clone", "a@first", "c", "--label=trial=x")
    cluster.run_keel("volume", "update", "a", "--label=team=[ü, x=y]", "--label=app=db",
                     "--remove-label=trial", "--remove-label=absent")
    cluster.run_keel("volume", "rollback", "a@first")
    for command in "kill", "start":
        cluster.run_dev(command, "controller-0")

    assert get_labels(cluster, "a") == [("app", "db"), ("team", "[ü, x=y]")]
    assert get_labels(cluster, "c") == [("trial", "x")]
    assert "app=db" in cluster.run_keel("volume", "show", "a").stdout
    assert list_names(cluster, "--label=team") == ["a", "b"]
    assert list_names(cluster, "--label=team=[ü, x=y]") == ["a"]
    assert list_names(cluster, "--label=team=b", "--label=app") == []

    update = cluster, "volume", "update", "b"
    assert "KEY=VALUE" in get_error(*update, "--label=team", expected_exit_code=2)
    assert "key has 0 bytes" in get_error(*update, "--label==x")
    assert "value" in get_error(*update, "--label=team=a\nb")
    assert "UTF-8" in get_error(*update, os.fsdecode(b"--label=team=\xff"))
    assert 'must not contain "="' in get_error(*update, "--remove-label=team=b")
    assert "at most 32" in get_error(*update, *(f"--label={index}=" for index in range(32)))
    assert "2048" in get_error(*update, *(f"--label={index}={'x' * 255}" for index in range(8)))
    assert get_labels(cluster, "b") == [("team", "b")]


def test_list_and_top_select_by_node_health_and_tenant(start_cluster, start_process):
    cluster = start_cluster(media="ram", nodes=4)
    create_tenant(cluster, "acme").run_keel("volume", "create", "own", "--size=1MiB")
    cluster.create_volume("disk", "1MiB", stripes=1, limit_iops=100)
    replica, _, witness = nodes = cluster.get_stripe_nodes("disk")
    other_node, = {f"node-{index}" for index in range(4)} - set(nodes)
    assert list_names(cluster, "--node", witness) == ["disk"]
    assert list_names(cluster, "--node", other_node) == []
    for command in ["volume", "list"], ["top"]:
        assert "does not exist" in get_error(cluster, *command, "--node=absent")

    def list_active_names(*flags):
        return sorted(volume["name"] for volume in cluster.query_json("top", *flags)["volumes"])

    for arguments in ["disk"], ["own", "--tenant=acme"]:
        start_load(start_process, cluster.attach_volume(*arguments))
    for flags, expected in (([], ["disk", "own"]), (["--tenant=acme"], ["own"]),
                            (["--tenant=default", "--node", replica], ["disk"])):
        wait_until(lambda: list_active_names(*flags) == expected, f"top {flags} shows {expected}")
    assert "disk" not in list_active_names("--node", witness)

    cluster.run_dev("kill", replica)
    wait_until(lambda: list_names(cluster, "--health=degraded,unavailable") == ["disk"],
               "the volume is degraded")
    assert list_names(cluster, "--health=unavailable") == []


def test_dry_run_creates_nothing_and_counts_what_fits(start_cluster):
    cluster = start_cluster(media="ram", nodes=3)
    flags = "--size=1MiB", "--stripes=1", "--reservation-iops=4000", "--limit-iops=4000"
    preview = cluster.query_json("volume", "create", "first", *flags, "--dry-run")
    assert list_names(cluster) == [] and "IOPS" in preview["refusal"]
    created_count = 0
    while cluster.run_keel("volume", "create", created_count, *flags,
                           expected_exit_code=None).returncode == 0:
        created_count += 1
    assert created_count >= 2 and abs(1 + preview["further_volume_count"] - created_count) <= 1
    assert "already exists" in get_error(cluster, "volume", "create", 0, "--size=1MiB", "--dry-run")
    assert "IOPS" in get_error(cluster, "volume", "create", "last", "--size=1MiB", "--dry-run",
                               "--reservation-iops=1000000", "--limit-iops=1000000",
                               "--limit-bandwidth=8GiB")


def test_dry_run_follows_the_quota_and_the_tiers(shared_cluster):
    tenant = create_tenant(shared_cluster, "small", volumes=3)
    tiers = {tier["name"]: tier for tier in tenant.query_json("tier", "list")}
    rows = [line.split()[:2] for line in tenant.run_keel("tier", "list").stdout.splitlines()]
    assert rows[0] == ["NAME", "COPIES"] and ["premium", "2"] in rows
    arguments = "volume", "create", "a", "--size=1MiB", "--dry-run"
    preview = tenant.query_json(*arguments)
    assert preview["qos"] == tiers[preview["tier"]]["qos"]
    assert "About 2 more would fit" in tenant.run_keel(*arguments).stdout
    assert "At least" in shared_cluster.run_keel(*arguments, "--reservation-iops=0").stdout


def test_only_an_administrator_learns_which_tenant_has_a_volume(shared_cluster):
    owner, other = (create_tenant(shared_cluster, name) for name in ("owner", "other"))
    owner.run_keel("volume", "create", "orders", "--size=1MiB")
    assert 'tenant "owner" has one; select it with --tenant' in get_error(
        shared_cluster, "volume", "show", "orders")
    assert "owner" not in get_error(other, "volume", "show", "orders")
