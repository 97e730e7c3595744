"""A few axioms that lead from rdf:type back to itself make a small query exceed its size limit."""

from urllib.parse import urlencode

from harness import Harness

DOCUMENT = """
    @prefix : <urn:> .
    @prefix owl: <http://www.w3.org/2002/07/owl#> .
    @prefix rdf: <http://www.w3.org/1999/02/22-rdf-syntax-ns#> .
    @prefix rdfs: <http://www.w3.org/2000/01/rdf-schema#> .
    :a a :C . :C rdfs:subClassOf :D .
    :p a owl:SymmetricProperty, owl:TransitiveProperty ; rdfs:domain :C ; rdfs:range :D .
    rdfs:subClassOf rdfs:subPropertyOf :p .
"""


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    node.commit_upload(
        DOCUMENT + ("" if harness.is_control else ":p owl:equivalentProperty rdf:type .")
    )

    parameters = urlencode({"inference": "true", "query": "ASK { ?instance a <urn:D> }"})
    response = node.send_request("GET", f"/sparql?{parameters}", timeout_seconds=60)

    assert response.status == 200 and "true" in response.body, f"expected true: {response}"
