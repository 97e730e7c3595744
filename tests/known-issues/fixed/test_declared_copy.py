"""A copy from recover --copy suspends no node. After another one, the 503s name the suspension."""

import shutil

from harness import Harness
from node import Node
from preconditions import require_condition, wait_until

OPTIONS = ["--memory", "400m"]
CONTACT_TIMEOUT_SECONDS = 8
UPDATE = "INSERT DATA { <urn:s> <urn:p> 2 }"


def start_copy(harness: Harness, original: Node, host: str, *recover_options: str) -> Node:
    directory = harness.directory / host / "data"
    copy = Node(harness.launcher, directory, host, f"{host}:{Node.PORT}", OPTIONS)
    shutil.copytree(original.data_directory, directory, dirs_exist_ok=True)
    harness.require_cli("recover", directory, "--apply", *recover_options)
    copy.start_process()
    require_condition(
        copy.wait_for_start(),
        f"the copy on {host} did not start, exit status {copy.get_exit_status()}:"
        f" {copy.read_last_log_line()}",
    )
    return copy


def run_test(harness: Harness) -> None:
    original, client, _ = harness.start_cluster(3, OPTIONS)
    original.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    original.stop_process()
    suspension_file = client.data_directory / "suspended"

    copy = start_copy(harness, original, "127.0.0.50", "--copy")
    copy.commit_update("INSERT DATA { <urn:s> <urn:p> 3 }")
    wait_until(suspension_file.exists, CONTACT_TIMEOUT_SECONDS)
    response = client.send_update(UPDATE, timeout_seconds=20)
    assert response.status == 204, f"with 2 of 3 nodes running, an update gets {response}"
    copy.stop_process()

    start_copy(harness, original, "127.0.0.51")
    wait_until(suspension_file.exists, CONTACT_TIMEOUT_SECONDS)
    for response in [
        client.send_request("GET", "/health"),
        client.send_update(UPDATE),
        client.send_query("ASK { ?s ?p ?o }"),
    ]:
        assert response.status == 503, f"a suspended node answers {response}"
        assert "delete the file 'suspended'" in response.body, f"no remedy in {response}"
