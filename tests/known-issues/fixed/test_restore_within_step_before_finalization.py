"""An archive of an upgraded 0.4.0 node refuses the times of a clock step that was reverted."""

import shutil
import time
from urllib.parse import urlencode

from clock import CLOCK_STEP_SECONDS, FakeClock, format_current_time
from harness import Harness, start_nodes
from jobs import start_archive, wait_for_archive
from preconditions import require_condition
from previous_release import start_on_previous_directory


def run_test(harness: Harness) -> None:
    root_directory = harness.directory / "shared"
    root_directory.mkdir()
    location = str(root_directory / "main")
    (node,) = harness.create_nodes(1, ["--backup-roots", str(root_directory)])
    clock = FakeClock(node, harness.directory)
    start_on_previous_directory(node)
    job_id = start_archive(node, location)

    def archive_commit(value: int) -> None:
        snapshot = node.commit_update(f"INSERT DATA {{ <urn:s> <urn:p> {value} }}").snapshot
        require_condition(wait_for_archive(node, job_id, snapshot), "the archive lags")

    archive_commit(1)
    if not harness.is_control:
        clock.set_offset(CLOCK_STEP_SECONDS)
    time.sleep(2)
    archive_commit(2)
    restore_time = format_current_time()
    time.sleep(2)
    archive_commit(3)
    clock.set_offset(0)
    time.sleep(2 * CLOCK_STEP_SECONDS)
    archive_commit(4)
    node.stop_process()
    shutil.rmtree(node.data_directory.parent)
    start_nodes([node])

    path = f"/jobs/restore?{urlencode({'location': location, 'until': restore_time})}"
    response = node.send_request("POST", path, timeout_seconds=60)
    expected_status = 202 if harness.is_control else 400
    assert response.status == expected_status, f"expected {expected_status}: {response}"
    assert harness.is_control or "clocks disagreed" in response.body, response
