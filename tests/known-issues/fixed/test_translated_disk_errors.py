"""A node waits for disk space also if its environment asks for translated error messages."""

from pathlib import Path

from harness import Harness, start_nodes
from node import Node
from preconditions import require_condition, run_command, wait_until
from test_full_minority_disk import fill_disk


def run_test(harness: Harness) -> None:
    require_condition(
        Path("/usr/share/locale/de/LC_MESSAGES/libc.mo").exists(), "libc-l10n is not installed"
    )
    (node,) = harness.create_nodes(1)
    node.data_directory.mkdir(parents=True)
    run_command("mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", node.data_directory)
    start_nodes([node])
    node.stop_process()
    fill_disk(node.data_directory / "filler", 0)

    # At a new address, the node must rewrite its identity.
    host = "127.0.0.20"
    node = Node(harness.launcher, node.data_directory, host, f"{host}:{Node.PORT}", [])
    if not harness.is_control:
        node.environment["LANGUAGE"] = "de"
    node.start_process()
    is_waiting = wait_until(lambda: "start waits" in node.send_request("GET", "/health").body, 60)
    assert is_waiting, node.read_last_log_line()
