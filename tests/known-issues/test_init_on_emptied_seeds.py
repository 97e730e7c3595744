"""During a partition, cluster init on the emptied seed nodes founds a second cluster."""

import shutil
import signal
import time

from harness import Harness, require_settled, start_nodes
from node import NO_RESPONSE
from preconditions import require_condition, wait_until


def run_test(harness: Harness) -> None:
    options = ["--memory", "400m", "--replication-factor", "5"]
    nodes = harness.create_nodes(5, options, join_list_length=2)
    seeds, others = nodes[:2], nodes[2:]
    start_nodes(nodes)
    have_joined = wait_until(lambda: len(seeds[0].get_status()["nodes"]) == 5, 60)
    require_condition(have_joined, "not all nodes have joined")
    require_settled(nodes)
    others[0].commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    for node in seeds:
        node.stop_process()
        shutil.rmtree(node.data_directory.parent)
    if not harness.is_control:
        for node in others:
            node.send_signal(signal.SIGSTOP)
    for node in seeds:
        node.start_process()
    for node in seeds:
        wait_until(lambda: node.send_request("GET", "/health").status != NO_RESPONSE, 60)
    time.sleep(2)
    harness.run_cli("cluster", "init", "--endpoint", seeds[0].url, "--wait", "20s")

    seeds[0].wait_for_start(30)
    rows = seeds[0].select_rows("SELECT (COUNT(*) AS ?count) { ?s <urn:p> ?o }")
    assert rows in (None, [["1"]]), f"an emptied node counts {rows} after 1 acknowledged commit"
