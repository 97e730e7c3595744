"""A restore of terms just below the frame limit ends a node. The bug shows only in some runs."""

from harness import Harness
from long_terms import create_backup
from preconditions import require_condition, wait_until

# Just below a sixth of the heap of --memory 400m.
LONG_LITERAL_BYTES = 30 << 20


def run_test(harness: Harness) -> None:
    literal_bytes = LONG_LITERAL_BYTES // (10 if harness.is_control else 1)
    backup_directory = create_backup(harness, 4, literal_bytes)
    nodes = harness.start_cluster(5, ["--memory", "400m", "--max-local-copy-size", "0"])

    result = harness.run_cli("restore", "--endpoint", nodes[-1].url, backup_directory)

    has_exit = wait_until(lambda: any(node.get_exit_status() for node in nodes), 2)
    assert not has_exit, f"the exit statuses are {[node.get_exit_status() for node in nodes]}"
    require_condition(result.returncode == 0, f"restore failed: {result.stdout!r}")
