"""Verification reports the loss of the last manifest, which only earlier archived points need."""

import shutil

from harness import Harness
from jobs import cancel_job, start_archive, start_job, wait_for_archive, wait_for_job
from preconditions import require_condition


def run_test(harness: Harness) -> None:
    root_directory = harness.directory / "shared"
    root_directory.mkdir()
    location = str(root_directory / "main")
    options = ["--backup-roots", str(root_directory)]
    (source,) = harness.start_cluster(1, options)
    named_snapshot = source.commit_update("INSERT DATA { <urn:s> <urn:p> 0 }").snapshot
    source.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    job_id = start_archive(source, location)

    def archive_commit(method: str, path: str, value: int) -> str:
        response = source.send_request(method, path)
        require_condition(response.is_successful(), f"{method} {path} failed: {response}")
        snapshot = source.commit_update(f"INSERT DATA {{ <urn:s> <urn:p> {value} }}").snapshot
        require_condition(wait_for_archive(source, job_id, snapshot), "the archive lags")
        return str(snapshot)

    # The name's snapshot precedes the archive, which therefore stores it as backup 2.
    timestamp = archive_commit("POST", f"/snapshots?name=early&snapshot={named_snapshot}", 2)
    archive_commit("DELETE", "/snapshots?name=early", 3)
    cancel_job(source, job_id)
    if not harness.is_control:
        (root_directory / "main" / "2.manifest").unlink()
    wait_for_job(source, start_job(source, "backup", location=location))
    verification = wait_for_job(source, start_job(source, "verify", location=location))
    source.stop_process()
    shutil.rmtree(source.data_directory.parent)
    (target,) = harness.start_cluster(1, options)

    restore = harness.run_cli(
        "restore", "--endpoint", target.url, "--shared", location, "--to", timestamp
    )

    assert (verification["status"] == "succeeded") == (
        restore.returncode == 0
    ), f"the verification {verification['status']}, unlike the restore: {restore}"
