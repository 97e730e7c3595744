"""Six searches, each in an OPTIONAL after its own BIND, exceed the limit of 64."""

from urllib.parse import urlencode

from harness import Harness

SEARCH_COUNT = 6


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    node.commit_upload('<urn:a> <urn:label> "red kinase" .')
    search = (
        'FILTER(<bif:contains>(?t#, "red"))' if harness.is_control else '?t# <bif:contains> "red"'
    )
    clause = f"BIND(LCASE(?label) AS ?t#) OPTIONAL {{ {search} BIND(STRLEN(?t#) AS ?length#) }}"
    clauses = " ".join(clause.replace("#", str(index)) for index in range(SEARCH_COUNT))

    parameters = urlencode({"query": f"ASK {{ ?s <urn:label> ?label {clauses} }}"})
    response = node.send_request("GET", f"/sparql?{parameters}", timeout_seconds=60)

    assert response.status == 200 and "true" in response.body, f"expected true: {response}"
