"""A subquery with LIMIT that sorts on all its variables counts as unrepeatable with SELECT *."""

from harness import Harness


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    node.commit_upload('<urn:a> a <urn:T> ; <urn:label> "b", "c", "z" .')
    projection = "?label" if harness.is_control else "*"
    query = f"""SELECT ?text {{
        {{ SELECT {projection} {{ <urn:a> <urn:label> ?label }} ORDER BY ?label LIMIT 1 }}
        BIND(CONCAT(?label, "x") AS ?text)
        {{ <urn:a> a <urn:T> OPTIONAL {{ ?text <bif:contains> "zx" }} }}
    }}"""

    response = node.send_query(query, timeout_seconds=60)

    assert response.body.splitlines() == ["text", "bx"], f"expected the row bx: {response}"
