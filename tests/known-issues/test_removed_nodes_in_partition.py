"""Nodes that recover has removed serve as a second cluster while they cannot reach the survivor."""

import signal
import time

from harness import Harness
from preconditions import require_condition, wait_until


def run_test(harness: Harness) -> None:
    nodes = harness.start_cluster(3, ["--memory", "500m"])
    survivor, *removed_nodes = nodes
    survivor.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    time.sleep(1)
    for node in nodes:
        node.stop_process()
    harness.require_cli("recover", survivor.data_directory, "--apply")
    survivor.start_process()
    require_condition(survivor.wait_for_start(), "the survivor did not start")
    survivor.commit_update("INSERT DATA { <urn:s> <urn:p> 2 }")
    if not harness.is_control:
        survivor.send_signal(signal.SIGSTOP)
    for node in removed_nodes:
        node.start_process()

    if removed_nodes[0].wait_for_start():
        wait_until(lambda: removed_nodes[0].get_exit_status() is not None, 10)
    rows = removed_nodes[0].select_rows("SELECT (COUNT(*) AS ?count) { ?s <urn:p> ?o }")
    assert rows in (None, [["2"]]), f"a removed node counts {rows} after 2 acknowledged commits"
