"""Two joined groups that compute and search one variable get 400 if one also reads it."""

from harness import Harness


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    node.commit_upload('<urn:a> <urn:label> "red kinase" .')
    condition = "" if harness.is_control else 'FILTER(?t != "")'
    query = f"""SELECT DISTINCT ?t {{
        {{ BIND("red" AS ?t) }} UNION {{ ?t <bif:contains> "red" }}
        {{ BIND("red" AS ?t) }} UNION {{ ?t <bif:contains> "kinase" {condition} }}
    }} ORDER BY ?t"""

    response = node.send_query(query, timeout_seconds=60)

    assert response.body.splitlines() == ["t", "red", "red kinase"], f"expected 2 rows: {response}"
