"""The copy for a search omits the LIMIT of two unsorted subqueries, and their join times out."""

from harness import Harness

SUBJECT_COUNT = 30_000
TIMEOUT_SECONDS = 10


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    node.commit_upload(
        "".join(
            f'<urn:s{index}> <urn:label> "word{index} gene" ; <urn:name> "other{index}" .\n'
            for index in range(SUBJECT_COUNT)
        )
    )
    subqueries = " ".join(
        f"{{ SELECT ?{name} {{ [] <urn:{name}> ?{name} }}"
        f" {f'ORDER BY ?{name}' if harness.is_control else ''} LIMIT 2 }}"
        for name in ("label", "name")
    )
    query = f"""SELECT (COUNT(*) AS ?count) {{
        {subqueries} BIND(CONCAT(?label, " ", ?name) AS ?pair)
        MINUS {{ ?pair <bif:contains> "absent" }}
    }}"""

    response = node.send_query(query, timeout_seconds=60, query_string=f"timeout={TIMEOUT_SECONDS}")

    assert response.body.splitlines() == ["count", "4"], f"expected a count of 4: {response}"
