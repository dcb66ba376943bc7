"""Users of a development cluster that have their own tokens."""

import contextlib
import http.client
import json
import ssl
import tomllib
import urllib.parse
import uuid

from harness import TIMEOUT_SECONDS, format_flags, run_keel


def send_request(url, context, method, target, body=None, headers=None, barrier=None):
    """Returns the HTTP status and the decoded body. It waits at `barrier` after the handshake."""
    connection = http.client.HTTPSConnection(
        url.removeprefix("https://"), context=context, timeout=TIMEOUT_SECONDS)
    with contextlib.closing(connection):
        if barrier:
            connection.connect()
            barrier.wait(TIMEOUT_SECONDS)
        connection.request(method, target, None if body is None else json.dumps(body),
                           {"Content-Type": "application/json", **(headers or {})})
        response = connection.getresponse()
        assert response.headers.get_content_type() == "application/json"
        return response.status, json.load(response)


class ApiClient:
    """Calls the API and runs `keel` with `token`. The default is that of the cluster's client."""

    def __init__(self, cluster, token=None):
        config = tomllib.loads(cluster.config_path.read_text())
        self.token = config["token"] = token or config["token"]
        self.urls = config["controllers"]
        self.context = ssl.create_default_context(cafile=config["ca_file"])
        self.config_path = cluster.directory.parent / f"client-{uuid.uuid4()}.toml"
        self.config_path.write_text(
            "".join(f"{key} = {json.dumps(value)}\n" for key, value in config.items()))

    def call_api(self, method, path, body=None, controller_index=0, barrier=None, **query):
        return send_request(
            self.urls[controller_index], self.context, method.upper(),
            f"{path}?{urllib.parse.urlencode(query)}", body,
            {"Authorization": f"Bearer {self.token}"}, barrier)

    def run_keel(self, *arguments, **options):
        return run_keel(*arguments, config_path=self.config_path, **options)

    def query_json(self, *arguments):
        return json.loads(self.run_keel(*arguments, "--json").stdout)

    def get_error(self, *arguments):
        return self.run_keel(*arguments, expected_exit_code=1).stderr


def create_token(cluster, name, **options):
    return ApiClient(
        cluster, cluster.query_json("token", "create", name, *format_flags(options))["token"])


def create_tenant(cluster, name, **quota):
    cluster.run_keel("tenant", "create", name, *format_flags(quota))
    return create_token(cluster, name, tenant=name)
