"""SIGTERM does not wait for disk space, whether the node runs or its start waits."""

import shutil
import signal

from harness import Harness, start_nodes
from node import Node
from preconditions import require_condition, run_command, wait_until
from test_full_minority_disk import COUNT_QUERY, OBJECT_COUNT, fill_disk, insert_statements


def assert_sigterm_stops(node: Node) -> None:
    node.send_signal(signal.SIGTERM)
    assert wait_until(lambda: node.get_exit_status() is not None, 10), node.read_last_log_line()
    assert node.get_exit_status() == 128 + signal.SIGTERM


def run_test(harness: Harness) -> None:
    options = ["--memory", "500m"]
    (node,) = harness.create_nodes(1, options)
    node.data_directory.mkdir(parents=True, exist_ok=True)
    # A disk of this size gets no ballast.
    run_command("mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", node.data_directory)
    start_nodes([node])
    insert_statements(node, 10)
    if harness.is_control:
        assert_sigterm_stops(node)
        return

    filler_path = node.data_directory / "filler"
    fill_disk(filler_path, 0)
    assert_sigterm_stops(node)

    # A start at the same address may need no space. At a new one, it must rewrite the identity.
    host = "127.0.0.20"
    node = Node(harness.launcher, node.data_directory, host, f"{host}:{Node.PORT}", options)
    fill_disk(filler_path, 0)
    require_condition(shutil.disk_usage(filler_path).free == 0, "the disk has free space")
    node.start_process()
    is_waiting = wait_until(lambda: "start waits" in node.send_request("GET", "/health").body, 60)
    assert is_waiting, node.read_last_log_line()
    assert_sigterm_stops(node)

    filler_path.unlink()
    node.start_process()
    assert wait_until(node.is_settled, 60), node.read_last_log_line()
    assert node.require_rows(COUNT_QUERY) == [[str(10 * OBJECT_COUNT)]]
