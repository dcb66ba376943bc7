"""A tenant chooses among the tiers, and only an administrator overrides their rates."""

import pytest

from api_client import create_tenant

OVERRIDES = ["--limit-iops=10000000", "--limit-bandwidth=64GiB", "--weight=1000",
             "--reservation-iops=3000"]


@pytest.fixture(scope="module")
def tenant(shared_cluster):
    return create_tenant(shared_cluster, "acme")


def test_tenant_chooses_a_tier_but_overrides_no_rate(tenant):
    tenant.run_keel("volume", "create", "data", "--size=1MiB", "--tier=performance")
    qos = tenant.query_json("volume", "update", "data", "--tier=standard")["qos"]
    tenant.run_keel("snapshot", "create", "data@first")
    for flag in OVERRIDES:
        for command in (["create", "new", "--size=1MiB"], ["clone", "data@first", "new"],
                        ["update", "data"]):
            assert "only an administrator" in tenant.get_error("volume", *command, flag)
    assert tenant.query_json("volume", "show", "data")["qos"] == qos


def test_tenant_neither_removes_nor_copies_an_override(shared_cluster, tenant):
    qos = shared_cluster.create_volume("special", "1MiB", tenant="acme", weight=1000)["qos"]
    assert "only an administrator" in tenant.get_error(
        "volume", "update", "special", "--weight=tier")
    assert tenant.query_json("volume", "resize", "special", "--size=2MiB")["qos"] == qos
    tenant.run_keel("snapshot", "create", "special@first")
    assert tenant.query_json("volume", "clone", "special@first", "copy")["overrides"] == {}


def test_configuration_lets_tenants_override_rates(start_cluster):
    cluster = start_cluster(media="ram")
    cluster.reconfigure_process("controller-0", "tenants_override_rates = true")
    cluster.wait_until_healthy()
    volume = create_tenant(cluster, "acme").query_json(
        "volume", "create", "data", "--size=1MiB", *OVERRIDES)
    assert len(volume["overrides"]) == 4
