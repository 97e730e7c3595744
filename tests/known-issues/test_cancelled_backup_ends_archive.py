"""An archive fails for good if the backup that it starts for a named snapshot is cancelled."""

import time

from harness import Harness
from jobs import cancel_job, get_job, list_jobs, start_archive, wait_for_archive
from preconditions import require_condition


def run_test(harness: Harness) -> None:
    root_directory = harness.directory / "shared"
    root_directory.mkdir()
    (node,) = harness.start_cluster(1, ["--backup-roots", str(root_directory)])
    harness.load_triples(node, "base", 500_000)
    early_snapshot = node.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }").snapshot
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 2 }")
    archive_id = start_archive(node, str(root_directory / "main"))
    response = node.send_request("POST", f"/snapshots?name=early&snapshot={early_snapshot}")
    require_condition(response.is_successful(), f"the name was refused: {response}")
    deadline = time.monotonic() + 20
    while not (backup_ids := [job["id"] for job in list_jobs(node) if job["kind"] == "backup"]):
        require_condition(time.monotonic() < deadline, "the archive started no backup")
    if not harness.is_control:
        cancel_job(node, backup_ids[0])

    snapshot = node.commit_update("INSERT DATA { <urn:s> <urn:p> 3 }").snapshot

    is_archived = wait_for_archive(node, archive_id, snapshot)
    assert is_archived, f"the archive lacks the last commit: {get_job(node, archive_id)}"
