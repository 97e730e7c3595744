"""The first attempt of a keyed write cannot commit after its retry got 403."""

import http.client
import os

from harness import Harness
from identity_provider import IdentityProvider
from preconditions import require_condition

UPDATE = "INSERT DATA { GRAPH <urn:g> { <urn:s> <urn:p> 1 } }"


def create_headers(token: str) -> dict[str, str]:
    return {
        "Authorization": f"Bearer {token}",
        "Content-Type": "application/sparql-update",
        "Content-Length": str(len(UPDATE)),
        "Idempotency-Key": "key",
    }


def run_test(harness: Harness) -> None:
    provider = IdentityProvider(harness.directory)
    secrets = harness.directory / "secrets"
    harness.require_cli("credentials", "create", secrets)
    os.environ["NUNATAK_TOKEN_FILE"] = str(secrets / "admin.token")
    options = ["--credentials", str(secrets / "node"), "--https", "false", *provider.node_options]
    (node,) = harness.start_cluster(1, [*options, "--oidc-groups-claim", "groups"])
    grant = ["--group", "team", "--write", "urn:g"]
    harness.require_cli("roles", "set", "writers", "--endpoint", node.url, *grant)
    first_token = provider.create_token("ada", ["team"])
    renewed_token = provider.create_token("ada", ["team"] if harness.is_control else [])

    # The body of the first attempt is delayed until the retry has its response.
    connection = http.client.HTTPConnection(node.host, node.PORT, timeout=60)
    connection.request("POST", "/update", headers=create_headers(first_token))
    retry = node.send_request("POST", "/update", UPDATE, create_headers(renewed_token), 30)
    require_condition(retry.status in (204, 403, 504), f"the retry failed: {retry}")
    connection.send(UPDATE.encode())
    first_status = connection.getresponse().status

    assert (retry.status, first_status) != (403, 204), "the write committed after its key got 403"
    require_condition(first_status in (204, 403, 504), f"the first attempt got {first_status}")
