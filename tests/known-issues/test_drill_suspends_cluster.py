"""A majority keeps serving while a recovered copy of its stopped member runs at a new address."""

import shutil

from harness import Harness
from node import Node
from preconditions import require_condition, wait_until

OPTIONS = ["--memory", "400m"]
COPY_HOST = "127.0.0.50"
CONTACT_TIMEOUT_SECONDS = 8


def run_test(harness: Harness) -> None:
    copied_node, *running_nodes = harness.start_cluster(3, OPTIONS)
    client = running_nodes[0]
    copied_node.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    copied_node.stop_process()
    copy_directory = harness.directory / COPY_HOST / "data"
    copy = Node(harness.launcher, copy_directory, COPY_HOST, f"{COPY_HOST}:{Node.PORT}", OPTIONS)
    shutil.copytree(copied_node.data_directory, copy_directory, dirs_exist_ok=True)
    harness.require_cli("recover", copy_directory, "--apply")
    require_condition(client.wait_for_start(), "the majority is not ready")
    client.commit_update("INSERT DATA { <urn:s> <urn:p> 2 }")
    if not harness.is_control:
        copy.start_process()
        require_condition(copy.wait_for_start(), "the copy did not start")

    wait_until((client.data_directory / "suspended").exists, CONTACT_TIMEOUT_SECONDS)
    response = client.send_update("INSERT DATA { <urn:s> <urn:p> 3 }", timeout_seconds=20)
    assert response.status == 204, f"with 2 of 3 nodes running, an update gets {response}"
