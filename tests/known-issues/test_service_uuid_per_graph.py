"""A SERVICE inside GRAPH ?g returns the same STRUUID value for all graphs."""

from harness import Harness
from node import Node
from preconditions import require_condition


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1, ["--allowed-remote-hosts", f"127.0.0.10:{Node.PORT}"])
    node.commit_update(
        "INSERT DATA { GRAPH <urn:g1> { <urn:s> <urn:p> 1 } GRAPH <urn:g2> { <urn:s> <urn:p> 2 } }"
    )
    pattern = "BIND(STRUUID() AS ?uuid)"
    if not harness.is_control:
        pattern = f"SERVICE <{node.url}/sparql> {{ {pattern} }}"

    rows = node.require_rows(f"SELECT ?uuid {{ GRAPH ?g {{ {pattern} }} }}")

    require_condition(len(rows) == 2, f"expected one row for each of 2 graphs: {rows}")
    assert rows[0] != rows[1], f"both graphs have the UUID {rows[0][0]}"
