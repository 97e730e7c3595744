"""The only node of a join list founds no second cluster if it is emptied and cut off."""

import shutil
import signal

from harness import Harness, start_nodes
from preconditions import wait_until

SUBJECT_QUERY = "SELECT ?s { ?s <urn:p> ?o }"


def run_test(harness: Harness) -> None:
    nodes = harness.create_nodes(3, join_list_length=3 if harness.is_control else 1)
    founder, *others = nodes
    start_nodes(nodes)
    wait_until(lambda: len(founder.get_status()["nodes"]) == 3 and founder.is_settled(), 60)
    founder.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")

    for node in others:
        node.send_signal(signal.SIGSTOP)
    founder.stop_process()
    shutil.rmtree(founder.data_directory.parent)
    founder.start_process()

    wait_until(lambda: founder.select_rows(SUBJECT_QUERY) is not None, 30)
    rows = founder.select_rows(SUBJECT_QUERY)
    assert rows in (None, [["urn:s"]]), f"the emptied node answers {rows}, expected [['urn:s']]"
