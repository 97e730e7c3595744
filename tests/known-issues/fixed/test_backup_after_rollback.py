"""restore must not give wrong terms for a chain of 0.2.0 whose files hold no proof of a rollback.

Release 0.2.0 wrote both fixtures. Backup 1 has a statement about discarded/1, and backup 2 one
about current/1 instead. Only for backup_rolled_back, a copy from before the first statement
replaced the data directory between them, so both IRIs have the same ID.
"""

import shutil
from pathlib import Path

from harness import Harness
from preconditions import require_condition


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    name = "backup_control" if harness.is_control else "backup_rolled_back"
    shutil.copytree(Path(__file__).parent / "fixtures" / name, harness.directory / name)

    options = ["--assume-no-rollback"] if harness.is_control else []
    result = harness.run_cli("restore", "--endpoint", node.url, name, *options)

    if not harness.is_control and "older copies" in result.stdout:
        return
    require_condition(result.returncode == 0, f"the restore failed: {result.stdout!r}")
    rows = node.require_rows("SELECT ?s { ?s <urn:p> 2 }")
    expected_rows = [["http://example.org/current/1"]]
    assert rows == expected_rows, f"the subjects are {rows}, expected {expected_rows}"
