"""The order of unsorted rows must not tell a restricted reader which terms a hidden graph has."""

import os

from harness import Harness
from preconditions import require_condition

TERMS = [f'"term {index}"' for index in range(8)]
QUERY = f"SELECT ?x {{ VALUES ?x {{ {' '.join(TERMS)} }} OPTIONAL {{ ?s ?p ?x }} }}"


def run_test(harness: Harness) -> None:
    secrets = harness.directory / "secrets"
    result = harness.run_cli("credentials", "create", secrets)
    require_condition(result.returncode == 0, f"credentials failed: {result.stdout!r}")
    os.environ["NUNATAK_TOKEN_FILE"] = str(secrets / "admin.token")
    options = ["--credentials", str(secrets / "node"), "--https", "false"]
    (node,) = harness.start_cluster(1, [*options, "--anonymous-role", "restricted"])
    token = (secrets / "admin.token").read_text().strip()

    def put_resource(path: str, media_type: str, body: str) -> None:
        headers = {"Authorization": f"Bearer {token}", "Content-Type": media_type}
        response = node.send_request("PUT", path, body, headers)
        require_condition(response.status in (201, 204), f"PUT {path} failed: {response}")

    role = '{"users": ["(anonymous)"], "read": ["default"]}'
    put_resource("/roles?name=public", "application/json", role)
    document = "".join(f'<urn:s{index}> <urn:p> "text {index}" .\n' for index in range(5000))
    put_resource("/data?default", "text/turtle", document)
    expected_rows = node.require_rows(QUERY)

    hidden_term = '"other"' if harness.is_control else TERMS[5]
    put_resource("/data?graph=urn:hidden", "text/turtle", f"<urn:s> <urn:p> {hidden_term} .")

    rows = node.require_rows(QUERY)
    assert rows == expected_rows, f"a hidden statement changed the order to {rows}"
