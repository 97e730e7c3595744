"""An archive that starts after the log has released a clock's return still records it."""

import time

from archived_clock_steps import check_restore_within_step
from harness import Harness
from jobs import start_archive, wait_for_archive
from node import Node
from preconditions import require_condition

RETENTION_SECONDS = 2


def start_second_archive(node: Node, location: str) -> None:
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 4 }")
    time.sleep(2 * RETENTION_SECONDS)
    job_id = start_archive(node, location)
    # An archive reads the log's times only once it has a change to store.
    snapshot = node.commit_update("INSERT DATA { <urn:s> <urn:p> 5 }").snapshot
    require_condition(wait_for_archive(node, job_id, snapshot), "the second archive lags")


def run_test(harness: Harness) -> None:
    check_restore_within_step(
        harness,
        sets_clock_back=True,
        options=[] if harness.is_control else ["--retention", f"{RETENTION_SECONDS}s"],
        handle_return=start_second_archive,
    )
