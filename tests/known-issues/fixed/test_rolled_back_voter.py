"""A rolled-back voter does not vote while a node that is no voter has applied what it lost."""

import signal
import time

from harness import Harness, split_by_leadership, start_nodes
from loop_device import LoopDevice
from preconditions import wait_until

COUNT_QUERY = "SELECT (COUNT(*) AS ?count) { ?s <urn:p> ?o }"


def run_test(harness: Harness) -> None:
    nodes = harness.create_nodes(4)
    devices = {node: LoopDevice(node.data_directory.parent) for node in nodes}
    start_nodes(nodes)
    leader, others = split_by_leadership(nodes)
    roles = {report["address"]: report["logRole"] for report in leader.get_status()["nodes"]}
    damaged, lagging = (node for node in others if roles[node.address] == "voter")
    leader.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    lagging.stop_process()
    time.sleep(1)

    device = devices[damaged]
    damaged.send_signal(signal.SIGSTOP)
    device.save_snapshot()
    damaged.send_signal(signal.SIGCONT)
    wait_until(lambda: leader.send_update("INSERT DATA { <urn:s> <urn:p> 2 }").status == 204, 30)
    (non_voter,) = (node for node in others if roles[node.address] == "none")
    assert non_voter.require_rows(COUNT_QUERY) == [["2"]]
    leader.send_signal(signal.SIGSTOP)
    damaged.stop_process()
    device.unmount_image()
    device.restore_snapshot()
    device.mount_image()
    damaged.start_process()
    lagging.start_process()

    def has_refused() -> bool:
        return "no reachable log voter has that entry" in damaged.read_log()

    wait_until(lambda: has_refused() or damaged.select_rows(COUNT_QUERY) is not None, 60)
    rows = damaged.select_rows(COUNT_QUERY)
    assert rows is None, f"the count is {rows} after 2 acknowledged commits"
    assert has_refused(), "the rolled-back voter did not refuse to vote"

    leader.send_signal(signal.SIGCONT)
    assert wait_until(
        lambda: all(node.select_rows(COUNT_QUERY) == [["2"]] for node in nodes), 60
    ), "not all nodes count 2 commits after the return of the voter that has them"
