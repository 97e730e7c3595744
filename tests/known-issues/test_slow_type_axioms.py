"""With inference, selective queries scan all types if an axiom relates a property to rdf:type."""

from harness import Harness

PREFIXES = """PREFIX : <http://e/> PREFIX rdf: <http://www.w3.org/1999/02/22-rdf-syntax-ns#>
PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#> PREFIX owl: <http://www.w3.org/2002/07/owl#>
"""
RESOURCE_COUNT = 700_000
CLASS_COUNT = 5000
# Each has the other axioms, the one about rdf:type, and a pattern.
CASES = [
    (
        ":instanceOf rdfs:domain :Entity; rdfs:range :Concept .",
        ":instanceOf owl:equivalentProperty rdf:type .",
        "?x a :C4000; :inhibits ?y . ?y a ?class",
    ),
    (
        ":broader a owl:TransitiveProperty . rdfs:subClassOf rdfs:subPropertyOf :broader .",
        "rdf:type rdfs:subPropertyOf :broader .",
        "?x :broader :C4000",
    ),
]


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1, ["--memory", "2g"])
    path = harness.directory / "data.ttl"
    with path.open("w") as output:
        output.write(PREFIXES)
        for index in range(RESOURCE_COUNT):
            target = f":s{index * 7 % RESOURCE_COUNT}"
            output.write(f":s{index} a :C{1 + index % CLASS_COUNT}; :inhibits {target} .\n")
        for index in range(1, CLASS_COUNT + 1):
            output.write(f":C{index} rdfs:subClassOf :C{index // 4} .\n")
    harness.require_cli("load", "--endpoint", node.url, path)

    for axioms, type_axiom, pattern in CASES:
        ontology = f":inhibits rdfs:domain :C7; rdfs:range :C9 . {axioms}"
        ontology += "" if harness.is_control else f" {type_axiom}"
        node.commit_update(
            f"{PREFIXES} DROP SILENT GRAPH :g; INSERT DATA {{ GRAPH :g {{ {ontology} }} }}"
        )
        query = f"{PREFIXES} SELECT (COUNT(*) AS ?count) {{ {pattern} }}"
        response = node.send_query(query, query_string="inference=true&timeout=2")
        assert response.status == 200, f"no count of {pattern} within 2 s: {response}"
