"""After a change of leader on an idle cluster, a restore refuses the times of the idle period."""

import shutil
import signal
import time

from clock import format_current_time
from harness import Harness, require_settled, split_by_leadership
from jobs import start_archive, wait_for_archive
from preconditions import require_condition


def run_test(harness: Harness) -> None:
    root_directory = harness.directory / "shared"
    root_directory.mkdir()
    location = str(root_directory / "main")
    options = ["--backup-roots", str(root_directory), "--memory", "500m", "--retention", "1h"]
    nodes = harness.start_cluster(3, options)
    archive_id = start_archive(nodes[0], location)
    nodes[0].commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    time.sleep(35)
    point = format_current_time()
    time.sleep(35)
    if not harness.is_control:
        leader, _ = split_by_leadership(nodes)
        leader.stop_process(signal.SIGTERM)
        leader.start_process()
        require_settled(nodes)
    snapshot = nodes[0].commit_update("DELETE WHERE { ?s ?p ?o }").snapshot
    require_condition(wait_for_archive(nodes[0], archive_id, snapshot), "the archive lags")
    for node in nodes:
        node.stop_process()
        shutil.rmtree(node.data_directory.parent)
    (target,) = harness.start_cluster(1, options)

    result = harness.run_cli(
        "restore", "--endpoint", target.url, "--shared", "--to", point, location
    )

    assert result.returncode == 0, f"the restore to {point} failed: {result.stdout!r}"
    rows = target.require_rows("SELECT ?o { ?s ?p ?o }")
    assert rows == [["1"]], f"the restored objects are {rows}, expected [['1']]"
