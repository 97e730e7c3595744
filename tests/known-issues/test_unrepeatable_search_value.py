"""A bif:contains pattern gets 400 if no copy of the computing pattern reproduces its subject."""

from urllib.parse import urlencode

from harness import Harness

EXCLUSION = 'MINUS { ?t <bif:contains> "gene" }'
PATTERNS = [
    f"BIND(CONCAT(?label, STRUUID()) AS ?t) {EXCLUSION}",
    f"{{ SELECT (GROUP_CONCAT(?text) AS ?t) {{ ?s <urn:label> ?text }} }} {EXCLUSION}",
    f"FILTER EXISTS {{ BIND(LCASE(?label) AS ?t) {EXCLUSION} }}",
    "{ SELECT (LCASE(?text) AS ?t) { ?s <urn:label> ?text } LIMIT 1 }"
    ' { ?s <urn:label> [] OPTIONAL { ?t <bif:contains> "red" } }',
    '{ BIND("red" AS ?t) } UNION { ?t <bif:contains> "red" }'
    ' { BIND("red" AS ?t) } UNION { ?t <bif:contains> "kinase" FILTER(?t != "") }',
]
CONTROL_PATTERN = f"BIND(LCASE(?label) AS ?t) {EXCLUSION}"


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    node.commit_upload('<urn:a> <urn:label> "red kinase" .')

    failures = []
    for pattern in [CONTROL_PATTERN] if harness.is_control else PATTERNS:
        parameters = urlencode({"query": f"ASK {{ ?s <urn:label> ?label {pattern} }}"})
        response = node.send_request("GET", f"/sparql?{parameters}", timeout_seconds=60)
        if response.status != 200 or "true" not in response.body:
            failures.append((response.status, pattern))

    assert not failures, f"expected true for each pattern: {failures}"
