"""SIGTERM does not wait for disk space, whether the node runs or its start waits."""

import signal

from harness import Harness, start_nodes
from node import Node
from preconditions import run_command, wait_until
from test_full_minority_disk import COUNT_QUERY, OBJECT_COUNT, fill_disk, insert_statements


def assert_sigterm_stops(node: Node) -> None:
    node.send_signal(signal.SIGTERM)
    assert wait_until(lambda: node.get_exit_status() is not None, 10), node.read_last_log_line()
    assert node.get_exit_status() == 128 + signal.SIGTERM


def is_waiting_or_ready(node: Node) -> bool:
    response = node.send_request("GET", "/health")
    return response.status == 200 or "start waits" in response.body or "is full" in response.body


def run_test(harness: Harness) -> None:
    (node,) = harness.create_nodes(1, ["--memory", "500m"])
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

    fill_disk(filler_path, 0)
    node.start_process()
    # Some starts complete without free space. SIGTERM must stop the node in both states.
    assert wait_until(lambda: is_waiting_or_ready(node), 60), node.read_last_log_line()
    assert_sigterm_stops(node)

    filler_path.unlink()
    node.start_process()
    assert wait_until(node.is_settled, 60), node.read_last_log_line()
    assert node.require_rows(COUNT_QUERY) == [[str(10 * OBJECT_COUNT)]]
