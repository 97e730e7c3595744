"""Nodes that recover has removed stop serving if the survivor has moved to another address."""

import shutil
import time

from harness import Harness, require_settled, start_nodes
from preconditions import require_condition, wait_until


def run_test(harness: Harness) -> None:
    options = ["--memory", "400m", "--replication-factor", "5"]
    nodes = harness.create_nodes(5, options, join_list_length=5)
    survivor, lost_node, *removed_nodes = nodes
    client = removed_nodes[0]
    start_nodes(nodes)
    require_settled(nodes)
    survivor.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    time.sleep(1)
    for node in nodes:
        node.stop_process()
    harness.require_cli("recover", survivor.data_directory, "--apply")
    if not harness.is_control:
        shutil.rmtree(lost_node.data_directory)
        survivor.data_directory.rename(lost_node.data_directory)
        survivor = lost_node
    survivor.start_process()
    require_condition(survivor.wait_for_start(), "the survivor did not start")
    survivor.commit_update("INSERT DATA { <urn:s> <urn:p> 2 }")
    for node in removed_nodes:
        node.start_process()

    if client.wait_for_start():
        wait_until(lambda: client.get_exit_status() is not None, 10)
    rows = client.select_rows("SELECT (COUNT(*) AS ?count) { ?s <urn:p> ?o }")
    assert rows in (None, [["2"]]), f"a removed node counts {rows} after 2 acknowledged commits"
