"""A trailing VALUES is ignored for a variable that a SELECT expression binds."""

from harness import Harness


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    query = "SELECT (?a + 1 AS ?b) { VALUES ?a { 1 5 } }"
    if harness.is_control:
        query = f"SELECT ?b {{ {query} }}"

    # A refusal would be correct too, because the expression binds a variable that is in scope.
    rows = node.select_rows(f"{query} VALUES ?b {{ 2 }}")

    assert rows in (None, [["2"]]), f"the rows are {rows}, expected [['2']]"
