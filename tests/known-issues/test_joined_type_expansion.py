"""With inference, two joined variable predicates exceed the memory of a plan on 16 statements."""

from urllib.parse import urlencode

from harness import Harness

DOCUMENT = """
    @prefix : <urn:> .
    @prefix owl: <http://www.w3.org/2002/07/owl#> .
    @prefix rdf: <http://www.w3.org/1999/02/22-rdf-syntax-ns#> .
    @prefix rdfs: <http://www.w3.org/2000/01/rdf-schema#> .
    :D owl:equivalentClass :C . :c :p :d ; :r :c . :d a :C . :b :q "l" .
    rdf:type owl:inverseOf :p . :p owl:inverseOf :r ; rdfs:subPropertyOf :p .
    :q a owl:SymmetricProperty ; rdfs:range :C ; rdfs:subPropertyOf rdf:type .
    :r a owl:TransitiveProperty ; rdfs:domain :D, "l" ; rdfs:range "l" .
"""
QUERY = "SELECT * { ?instance ?first ?class . ?class ?second ?value }"


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    node.commit_upload(
        DOCUMENT + ("" if harness.is_control else ":p rdfs:subPropertyOf rdfs:subClassOf .")
    )

    parameters = urlencode({"inference": "true", "query": QUERY})
    response = node.send_request("GET", f"/sparql?{parameters}", timeout_seconds=60)

    assert response.status == 200, f"expected status 200: {response}"
