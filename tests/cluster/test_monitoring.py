"""Metrics and alerts through a real Prometheus, and the logs that operators read."""

import json
import re
import urllib.parse
from pathlib import Path

from checked_disk import CheckedDisk, create_filled_volume
from harness import KEEL_BINARY, MIB, read_url, run_command, start_load, wait_until

ROOT_DIRECTORY = Path(__file__).parents[2]
RULES_PATH = ROOT_DIRECTORY / "monitoring/alerts.yml"
METRIC_PATTERN = re.compile(r"\bkeel_\w+")
# It imitates the end of a label and of a log field.
UNUSUAL_NAME = 'a",level="error"} 1 \\n {} é'


def get_metrics_addresses(cluster):
    return {name: process["metrics_address"] for name, process in cluster.get_processes().items()
            if "metrics_address" in process}


def scrape_daemons(cluster):
    return {name: read_url(f"http://{address}/metrics")
            for name, address in get_metrics_addresses(cluster).items()}


class Prometheus:
    """Scrapes the cluster, and evaluates the shipped rules unchanged."""

    def __init__(self, cluster, start_process, directory):
        targets = list(get_metrics_addresses(cluster).values())
        (directory / "prometheus.yml").write_text(json.dumps({
            "global": {"scrape_interval": "3s", "evaluation_interval": "500ms"},
            "rule_files": [str(RULES_PATH)],
            "scrape_configs": [{"job_name": "keel", "static_configs": [{"targets": targets}]}]}))
        log_path = directory / "prometheus.log"
        with log_path.open("w") as log:
            start_process("prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data",
                          "--web.listen-address=127.0.0.1:0", cwd=directory, stderr=log)
        wait_until(lambda: "ready to receive" in log_path.read_text(), "Prometheus is ready")
        self.address = wait_until(
            lambda: re.search(r"address=(127.0.0.1:[1-9]\d*)", log_path.read_text()),
            "Prometheus listens")[1]

    def query_values(self, expression):
        query = urllib.parse.urlencode({"query": expression})
        reply = read_url(f"http://{self.address}/api/v1/query?{query}")
        return [float(sample["value"][1]) for sample in json.loads(reply)["data"]["result"]]

    def wait_for_values(self, expression):
        return wait_until(lambda: self.query_values(expression), f"{expression} has a result")


def test_alert_rules_pass_their_tests_and_have_runbooks():
    tests_path = Path(__file__).with_name("alert_tests.yml")
    run_command("promtool", "test", "rules", tests_path)

    alerts = set(re.findall(r"alert: (\w+)", RULES_PATH.read_text()))
    assert alerts == set(re.findall(r"alertname: (\w+)", tests_path.read_text()))
    runbooks = (ROOT_DIRECTORY / "docs/guide/runbooks.md").read_text()
    assert alerts == set(re.findall(r"## (Keel\w+)", runbooks))


def test_metrics_are_valid_documented_and_bounded(start_cluster):
    cluster = start_cluster(media="ram")
    cluster.create_volume(UNUSUAL_NAME, "8MiB")
    cluster.attach_volume(UNUSUAL_NAME)
    cluster.run_keel("volume", "show", "missing", expected_exit_code=1)
    wait_until(lambda: "keel_shard_reads_total" in scrape_daemons(cluster)["node-0"],
               "node-0 serves")
    scrapes = scrape_daemons(cluster)

    for text in scrapes.values():
        run_command("promtool", "check", "metrics", input=text)
    names = set(re.findall(r"# TYPE (keel_\w+)", "".join(scrapes.values())))
    assert set(METRIC_PATTERN.findall(RULES_PATH.read_text())) <= names
    manual = (ROOT_DIRECTORY / "docs/reference/metrics.md").read_text()
    assert set(METRIC_PATTERN.findall(manual)) == names

    for index in range(5):
        cluster.create_volume(f"volume-{index}", "8MiB")
        cluster.attach_volume(f"volume-{index}")

    def count_series(text):
        return len(re.findall(r"^keel_(?!controller_request_errors)", text, re.M))
    growth = {name: count_series(text) - count_series(scrapes[name])
              for name, text in scrape_daemons(cluster).items()}
    assert (growth["controller-0"], growth["node-0"], growth["agent"]) == (0, 0, 5 * 20)


def test_prometheus_counts_the_io_and_alerts_on_a_fault(start_cluster, start_process, tmp_path):
    cluster = start_cluster(media="ram")
    prometheus = Prometheus(cluster, start_process, tmp_path)
    create_filled_volume(cluster, "8MiB")
    cluster.create_volume(UNUSUAL_NAME, "8MiB", stripes=1, reservation_iops=100, limit_iops=200)
    start_load(start_process, cluster.attach_volume(UNUSUAL_NAME))

    prometheus.wait_for_values(
        f'keel_volume_bytes_total{{volume="data", operation="write"}} == {8 * MIB}')
    assert prometheus.wait_for_values(
        f"keel_volume_limit_iops{{volume={json.dumps(UNUSUAL_NAME)}}}") == [200]
    prometheus.wait_for_values("sum(keel_shard_writes_total) >= 256 and sum(keel_tier_iops) > 0")

    stopped_nodes = cluster.get_stripe_nodes(UNUSUAL_NAME)[:2]
    for node in stopped_nodes:
        cluster.run_dev("kill", node)
    firing_alert = 'ALERTS{alertname="KeelVolumeUnavailable", alertstate="firing"}'
    prometheus.wait_for_values(firing_alert)
    prometheus.wait_for_values(f'ALERTS{{alertname="KeelNodeDown", node="{stopped_nodes[0]}"}}')
    wait_until(lambda: "availability" in cluster.run_keel("top", "--sort=missed").stdout,
               "keel top names the missed promise")

    for node in stopped_nodes:
        cluster.run_dev("start", node)
    prometheus.wait_for_values(f"absent({firing_alert})")
    assert not prometheus.query_values('max_over_time(ALERTS{alertname="KeelCapExceeded"}[1h])')


def test_only_the_volume_above_its_budget_misses_the_latency_promise(start_cluster):
    cluster = start_cluster(media="ram")
    budgets = {"strict": "1us", "loose": "2m"}
    cluster.reconfigure_process("controller-0", last_lines="".join(
        f"[[tiers]]\nname = '{name}'\np99_budget = '{budget}'\nreservation_iops = 2000\n"
        "limit_iops = 2000\nlimit_bandwidth = '1GiB'\n" for name, budget in budgets.items()))
    for name in budgets:
        cluster.create_volume(name, "8MiB", tier=name)
    disks = [CheckedDisk(cluster.attach_volume(name)) for name in budgets]

    def list_volumes_missing_latency():
        for disk in disks:
            disk.write_random_blocks(20)
        return [volume["name"] for volume in cluster.query_json("top")["volumes"]
                if "latency" in volume["missed_promises"]]
    assert wait_until(list_volumes_missing_latency, "a volume misses its budget") == ["strict"]


def test_json_log_keeps_a_name_as_one_field(cluster, start_process, tmp_path):
    config = cluster.get_config_path("controller-0").read_text()
    config = re.sub(r"(?m)^(name|listen|metrics_listen) = .*", "", config)
    config_path = cluster.directory / "controller-0/second.conf"
    config_path.write_text(f"name = '{UNUSUAL_NAME}'\nlisten = '127.0.0.1:0'\n{config}")
    log_path = tmp_path / "log"
    with log_path.open("w") as log:
        start_process(KEEL_BINARY, "controller", "run", "--config", config_path,
                      "--log-format=json", stderr=log)
    cluster.run_dev("kill", "controller-0")

    wait_until(lambda: "is the leader" in log_path.read_text(), "the controller is elected")
    events = {event["message"]: event
              for event in map(json.loads, log_path.read_text().splitlines())}
    event = events["this controller is the leader"]
    assert (event["level"], event["controller"]) == ("info", UNUSUAL_NAME)
