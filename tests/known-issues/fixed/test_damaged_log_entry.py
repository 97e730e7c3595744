"""A single node starts with a damaged log entry that its checkpoint covers."""

import signal

from file_damage import flip_bit
from harness import Harness


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1, ["--memory", "400m"])
    for index in range(200):
        node.commit_update(f'INSERT DATA {{ <urn:s> <urn:p> "label {index:04} of the log" }}')
    node.stop_process(signal.SIGTERM)
    if not harness.is_control:
        flip_bit(node.data_directory.glob("store-*/log/segment-*"), b"label 0020 of the log")
    node.start_process()

    assert node.wait_for_start(), f"the node did not start: {node.read_last_log_line()}"
    rows = node.select_rows("SELECT (COUNT(DISTINCT STR(?o)) AS ?count) { ?s ?p ?o }")
    assert rows == [["200"]], f"the count is {rows}, expected 200"
