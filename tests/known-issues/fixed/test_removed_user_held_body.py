"""A removed administrator's request succeeds if its short body arrives after the removal."""

import os
import time
from http.client import HTTPConnection

from harness import Harness
from preconditions import require_condition


def run_test(harness: Harness) -> None:
    secrets = harness.directory / "secrets"
    harness.require_cli("credentials", "create", secrets)
    harness.require_cli("credentials", "add-user", secrets, "eve", "--role", "admin")
    authorization = {"Authorization": f"Bearer {(secrets / 'eve.token').read_text().strip()}"}
    os.environ["NUNATAK_TOKEN_FILE"] = str(secrets / "admin.token")
    (node,) = harness.start_cluster(1, ["--credentials", str(secrets / "node"), "--https", "false"])
    connection = HTTPConnection(node.host, node.PORT, timeout=60)

    def send_headers() -> None:
        headers = authorization | {"Content-Length": "1"}
        connection.request("POST", "/upgrade/finalize", headers=headers)

    if not harness.is_control:
        send_headers()
    harness.require_cli("credentials", "remove-user", secrets, "eve")
    time.sleep(5)
    status = node.send_request("GET", "/status", headers=authorization).status
    require_condition(status == 401, f"a new request of the removed user got {status}")
    if harness.is_control:
        send_headers()
    connection.send(b" ")

    status = connection.getresponse().status
    assert status == 401, f"POST /upgrade/finalize of a removed user got {status}, expected 401"
