"""A holder sends the stripes of a report once, so a controller with a stale cache must apply it."""

import threading

from api_client import ApiClient
from harness import wait_until
from test_revocation import route_through_proxy


def test_lagging_controller_applies_the_first_report_of_a_lease(start_cluster, exit_stack):
    cluster = start_cluster(media="ram", controllers=2)
    proxy = route_through_proxy(cluster, exit_stack)
    cluster.create_volume("data", "1MiB", stripes=1)
    client = ApiClient(cluster)
    wait_until(lambda: client.call_api("get", "/v1/volume", None, 1, name="data")[0] == 200,
               "the cache of controller-1 is current")

    proxy.is_resumed.clear()
    status, lease = client.call_api(
        "post", "/v1/leases/attach", {"volume_name": "data", "holder": "host"})
    threading.Timer(0.3, proxy.is_resumed.set).start()
    assert status == 200
    report = {"volume_id": lease["volume_id"], "lease_epoch": lease["lease_epoch"],
              "attach_epoch": lease["lease_epoch"], "report_number": 1,
              "stripes": [{"is_available": True, "is_clean": False}]}
    grants_revision = lease["stripes"][0]["capability"]["issued_revision"]
    # A holder also repeats the whole report after an error, such as an etcd timeout.
    wait_until(lambda: client.call_api(
        "post", "/v1/leases/report",
        [{"report": report, "grants_revision": grants_revision, "activity": {}}], 1)[0] == 200,
        "controller-1 has answered the report")
    assert cluster.query_json("volume", "show", "data")["stripes"][0]["health"] == "degraded"
