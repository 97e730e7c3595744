"""A node queries, exports and loads a restored literal above its term limit."""

from harness import Harness
from long_terms import create_backup

# Just below a fifth of the heap of --memory 256m.
LONG_LITERAL_BYTES = 24_000_000


def run_test(harness: Harness) -> None:
    literal_bytes = LONG_LITERAL_BYTES // (10 if harness.is_control else 1)
    backup_directory = create_backup(harness, 1, literal_bytes)
    (node,) = harness.start_cluster(1, ["--memory", "256m"])
    harness.require_cli("restore", "--endpoint", node.url, backup_directory)
    harness.require_cli("export", "--endpoint", node.url, "--output", "export.nq")

    status = node.send_query("SELECT * { ?s ?p ?o }", timeout_seconds=60).status
    result = harness.run_cli("load", "--endpoint", node.url, "export.nq")

    assert (status, result.returncode) == (200, 0), f"query: {status}; load: {result.stdout!r}"
