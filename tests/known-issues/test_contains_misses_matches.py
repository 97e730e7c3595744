"""bif:contains matches nothing inside IN, beside an xsd:int, or after a BIND and a path."""

from harness import Harness

PREFIXES = "PREFIX bif: <bif:> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>"
CALL = "bif:contains(?o, 'kinase')"
BINDING = "?s <urn:p> ?o BIND(CONCAT(?o, ' x') AS ?text) ?s <urn:q>+ ?end ."
# Each has a pattern, and an equivalent one for the control.
CASES = [
    (f"?s <urn:p> ?o FILTER({CALL} IN (1))", f"?s <urn:p> ?o FILTER({CALL} = 1)"),
    (f"?s <urn:p> ?o FILTER({CALL} = '1'^^xsd:int)", f"?s <urn:p> ?o FILTER({CALL} = 1)"),
    (f"{BINDING} ?text bif:contains 'kinase'", f"{BINDING} FILTER(bif:contains(?text, 'kinase'))"),
]


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    node.commit_upload(
        "<urn:a> <urn:p> 'kinase'; <urn:q> <urn:c> . <urn:b> <urn:p> 'lipase'; <urn:q> <urn:c> ."
    )

    patterns = [case[harness.is_control] for case in CASES]
    results = {
        pattern: node.select_rows(f"{PREFIXES} SELECT ?s {{ {pattern} }}") for pattern in patterns
    }

    wrong_results = {pattern: rows for pattern, rows in results.items() if rows != [["urn:a"]]}
    assert not wrong_results, f"expected [['urn:a']]: {wrong_results}"
