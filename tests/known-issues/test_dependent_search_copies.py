"""Eight searches, each of a BIND that reads the previous one, exceed the limit of their copies."""

from urllib.parse import urlencode

from harness import Harness

SEARCH_COUNT = 8


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    node.commit_upload('<urn:a> <urn:label> "red kinase" .')
    clauses = []
    for index in range(1, SEARCH_COUNT + 1):
        source_index = 0 if harness.is_control else index - 1
        clauses.append(
            f"BIND(LCASE(?t{source_index}) AS ?t{index})"
            f' {{ SELECT ?t{index} {{ ?t{index} <bif:contains> "red" }} }}'
        )

    parameters = urlencode({"query": f"ASK {{ ?s <urn:label> ?t0 {' '.join(clauses)} }}"})
    response = node.send_request("GET", f"/sparql?{parameters}", timeout_seconds=60)

    assert response.status == 200 and "true" in response.body, f"expected true: {response}"
