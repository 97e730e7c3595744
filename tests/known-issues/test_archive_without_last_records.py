"""Without its source, an archive whose last records and receipts are lost seems complete."""

import shutil

from harness import Harness
from jobs import start_archive, start_job, wait_for_archive, wait_for_job
from preconditions import require_condition


def run_test(harness: Harness) -> None:
    root_directory = harness.directory / "shared"
    root_directory.mkdir()
    location = root_directory / "main"
    options = ["--backup-roots", str(root_directory)]
    (source,) = harness.start_cluster(1, options)
    job_id = start_archive(source, str(location))

    def archive_commit(value: int) -> None:
        snapshot = source.commit_update(f"INSERT DATA {{ <urn:s> <urn:p> {value} }}").snapshot
        require_condition(wait_for_archive(source, job_id, snapshot), "the archive lags")

    archive_commit(1)
    earlier_paths = set(location.glob("archive*/*"))
    archive_commit(2)
    source.stop_process()
    shutil.rmtree(source.data_directory.parent)
    if not harness.is_control:
        for path in set(location.glob("archive*/*")) - earlier_paths:
            path.unlink()
    (target,) = harness.start_cluster(1, options)

    job = wait_for_job(target, start_job(target, "restore", location=str(location), until="latest"))

    if job["status"] == "succeeded" or harness.is_control:
        rows = target.require_rows("SELECT (COUNT(*) AS ?count) { ?s ?p ?o }")
        assert rows == [["2"]], f"the restore {job['status']} with {rows} of 2 archived commits"
