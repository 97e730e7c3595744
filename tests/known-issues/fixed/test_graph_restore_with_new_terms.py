"""A restored cluster restores a graph from a later backup of its source that has new terms."""

import shutil

from harness import Harness


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    node.commit_update('INSERT DATA { GRAPH <urn:g> { <urn:s> <urn:p> "first" } }')
    harness.require_cli("backup", "--endpoint", node.url, "backups")
    # Integers need no terms.
    value = "2" if harness.is_control else '"second"'
    node.commit_update(f"INSERT DATA {{ GRAPH <urn:g> {{ <urn:s> <urn:p> {value} }} }}")
    harness.require_cli("backup", "--endpoint", node.url, "backups")
    node.stop_process()
    shutil.rmtree(node.data_directory.parent)
    (node,) = harness.start_cluster(1)
    harness.require_cli("restore", "--endpoint", node.url, "--backup", "1", "backups")

    result = harness.run_cli("restore", "--endpoint", node.url, "--graph", "urn:g", "backups")

    assert result.returncode == 0, f"the restore of the graph failed: {result.stdout!r}"
    rows = node.require_rows("SELECT ?o { GRAPH <urn:g> { ?s ?p ?o } }")
    assert len(rows) == 2, f"the graph has the objects {rows}, expected two"
