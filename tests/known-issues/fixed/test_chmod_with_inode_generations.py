"""On ext4 without birth times, a voter serves after a chmod while another one is down."""

import signal
import time

from harness import Harness, start_nodes
from loop_device import LoopDevice
from preconditions import require_condition, run_command, wait_until

COUNT_QUERY = "SELECT (COUNT(*) AS ?count) { ?s <urn:p> ?o }"


def run_test(harness: Harness) -> None:
    nodes = harness.create_nodes(3, ["--memory", "500m"])
    unchanged, restarted, killed = nodes
    # Inodes of 128 bytes have no birth time.
    inode_size = "256" if harness.is_control else "128"
    LoopDevice(restarted.data_directory.parent, mkfs_options=["-I", inode_size])
    start_nodes(nodes)
    unchanged.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    killed.stop_process()
    update = "INSERT DATA { <urn:s> <urn:p> 2 }"
    is_committed = wait_until(lambda: unchanged.send_update(update).is_successful(), 60)
    require_condition(is_committed, "two of three nodes do not commit")
    restarted.stop_process(signal.SIGTERM)
    time.sleep(2)
    run_command("chmod", "-R", "g+w", restarted.data_directory)
    restarted.start_process()

    is_serving = wait_until(lambda: unchanged.select_rows(COUNT_QUERY) == [["2"]], 45)
    assert is_serving, f"no service 45 s after the restart: {restarted.read_last_log_line()}"
