"""Restores by time from an archive that ended while the source's clock was set back."""

import json
import shutil
import time
from collections.abc import Callable, Sequence
from urllib.parse import urlencode

from clock import CLOCK_STEP_SECONDS, FakeClock, format_current_time
from harness import Harness, start_nodes
from jobs import cancel_job, start_archive, wait_for_archive, wait_for_job
from node import Node
from preconditions import require_condition


def check_restore_within_step(
    harness: Harness,
    sets_clock_back: bool,
    options: Sequence[str] = (),
    handle_return: Callable[[Node, str], None] = lambda node, location: None,
) -> None:
    """Calls handle_return with the source and the location, once the clock is right again."""
    root_directory = harness.directory / "shared"
    root_directory.mkdir()
    location = str(root_directory / "main")
    (node,) = harness.create_nodes(1, ["--backup-roots", str(root_directory), *options])
    clock = FakeClock(node, harness.directory)
    start_nodes([node])
    job_id = start_archive(node, location)
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    if sets_clock_back:
        clock.set_offset(-CLOCK_STEP_SECONDS)
    time.sleep(2 * CLOCK_STEP_SECONDS)
    restore_time = format_current_time()
    time.sleep(2)
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 2 }")
    time.sleep(CLOCK_STEP_SECONDS)
    snapshot = node.commit_update("INSERT DATA { <urn:s> <urn:p> 3 }").snapshot
    require_condition(wait_for_archive(node, job_id, snapshot), "the archive lags")
    cancel_job(node, job_id)
    clock.set_offset(0)
    time.sleep(2)
    handle_return(node, location)
    node.stop_process()
    shutil.rmtree(node.data_directory.parent)
    start_nodes([node])

    path = f"/jobs/restore?{urlencode({'location': location, 'until': restore_time})}"
    response = node.send_request("POST", path, timeout_seconds=60)
    if response.status == 400 and sets_clock_back:
        return
    require_condition(response.status == 202, f"the restore did not start: {response}")
    job = wait_for_job(node, int(json.loads(response.body)["id"]))
    if job["status"] == "succeeded" or not sets_clock_back:
        rows = node.require_rows("SELECT (COUNT(*) AS ?count) { ?s ?p ?o }")
        assert rows == [["1"]], f"a restore to 2 s before the second commit has {rows} statements"
