"""Without birth times and inode generations, a chmod stops a voter while another is down."""

import signal
import time

from harness import Harness, start_nodes
from preconditions import require_condition, run_command, wait_until

COUNT_QUERY = "SELECT (COUNT(*) AS ?count) { ?s <urn:p> ?o }"


def run_test(harness: Harness) -> None:
    nodes = harness.create_nodes(3, ["--memory", "500m"])
    unchanged, restarted, killed = nodes
    # ramfs reports neither a birth time nor a generation.
    mount_point = restarted.data_directory.parent
    mount_point.mkdir()
    run_command("mount", "-t", "ramfs", "ramfs", mount_point)
    start_nodes(nodes)
    unchanged.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    killed.stop_process()
    update = "INSERT DATA { <urn:s> <urn:p> 2 }"
    is_committed = wait_until(lambda: unchanged.send_update(update).is_successful(), 60)
    require_condition(is_committed, "two of three nodes do not commit")
    restarted.stop_process(signal.SIGTERM)
    time.sleep(2)
    if not harness.is_control:
        run_command("chmod", "-R", "g+w", restarted.data_directory)
    restarted.start_process()

    is_serving = wait_until(lambda: unchanged.select_rows(COUNT_QUERY) == [["2"]], 45)
    assert is_serving, f"no service 45 s after the restart: {restarted.read_last_log_line()}"
