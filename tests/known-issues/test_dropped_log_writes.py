"""A voter whose device loses confirmed writes votes as if intact, if no reachable node saw them."""

import signal
import time

from harness import Harness, split_by_leadership, start_nodes
from loop_device import LoopDevice
from preconditions import wait_until

COUNT_QUERY = "SELECT (COUNT(*) AS ?count) { ?s <urn:p> ?o }"


def run_test(harness: Harness) -> None:
    nodes = harness.create_nodes(3)
    devices = {node: LoopDevice(node.data_directory.parent) for node in nodes}
    start_nodes(nodes)
    leader, (damaged, lagging) = split_by_leadership(nodes)
    device = devices[damaged]
    leader.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    lagging.stop_process()
    time.sleep(1)

    damaged.send_signal(signal.SIGSTOP)
    device.save_snapshot()
    damaged.send_signal(signal.SIGCONT)
    leader.commit_update("INSERT DATA { <urn:s> <urn:p> 2 }")
    leader.send_signal(signal.SIGSTOP)
    damaged.stop_process()
    device.unmount_image()
    if not harness.is_control:
        device.restore_snapshot()
    device.mount_image()
    damaged.start_process()
    lagging.start_process()

    # A refusal to serve without the leader would be correct.
    wait_until(lambda: damaged.select_rows(COUNT_QUERY) is not None, 60)
    rows = damaged.select_rows(COUNT_QUERY)
    assert rows in (None, [["2"]]), f"the count is {rows} after 2 acknowledged commits"
