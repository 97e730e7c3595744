"""After a rollback of the voters' devices, a time names another snapshot than before."""

import signal
import time

from clock import count_statements_at, format_current_time
from harness import Harness, require_settled, start_nodes
from loop_device import LoopDevice
from preconditions import require_condition


def run_test(harness: Harness) -> None:
    (node,) = harness.create_nodes(1)
    device = LoopDevice(node.data_directory.parent)
    start_nodes([node])
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    node.send_signal(signal.SIGSTOP)
    device.save_snapshot()
    node.send_signal(signal.SIGCONT)
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 2 }")
    time.sleep(1)
    read_time = format_current_time()
    time.sleep(1)
    require_condition(count_statements_at(node, read_time).body == "2", "the first read failed")

    node.stop_process()
    device.unmount_image()
    if not harness.is_control:
        device.restore_snapshot()
    device.mount_image()
    node.start_process()
    require_settled([node])

    response = count_statements_at(node, read_time)
    is_refused = response.status in (400, 410) and not harness.is_control
    assert is_refused or response.body == "2", f"{read_time} had 2 statements, and now {response}"
