"""Nodes that recover has removed stop serving if they have decommissioned the survivor."""

import signal
import time

from harness import Harness, start_nodes
from preconditions import require_condition, wait_until


def run_test(harness: Harness) -> None:
    *nodes, replacement = harness.create_nodes(4, ["--memory", "400m"], join_list_length=3)
    *removed_nodes, survivor = nodes
    client = removed_nodes[0]
    start_nodes(nodes)
    survivor.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")

    def get_node_ids() -> dict[str, str]:
        return {report["address"]: report["id"] for report in client.get_status()["nodes"]}

    survivor_id = get_node_ids()[survivor.address]
    time.sleep(1)
    for node in nodes:
        node.stop_process()
    harness.require_cli("recover", survivor.data_directory, "--apply")
    survivor.start_process()
    require_condition(survivor.wait_for_start(), "the survivor did not start")
    survivor.commit_update("INSERT DATA { <urn:s> <urn:p> 2 }")
    survivor.send_signal(signal.SIGSTOP)
    for node in [*removed_nodes, replacement]:
        node.start_process()
    require_condition(replacement.wait_for_start(), "the replacement did not join")
    if not harness.is_control:
        response = client.send_request("POST", f"/decommission?id={survivor_id}")
        require_condition(response.is_successful(), f"the decommission failed: {response}")
        is_removed = wait_until(lambda: survivor.address not in get_node_ids(), 90)
        require_condition(is_removed, "the decommission did not end")
        time.sleep(3)
    survivor.send_signal(signal.SIGCONT)

    wait_until(lambda: client.get_exit_status() is not None, 20)
    rows = client.select_rows("SELECT (COUNT(*) AS ?count) { ?s <urn:p> ?o }")
    assert rows in (None, [["2"]]), f"a removed node counts {rows} after 2 acknowledged commits"
