"""Axioms that combine an inverse and a superproperty of rdf:type make a plan exceed its memory."""

from urllib.parse import urlencode

from harness import Harness

DOCUMENT = """
    @prefix : <urn:> .
    @prefix owl: <http://www.w3.org/2002/07/owl#> .
    @prefix rdf: <http://www.w3.org/1999/02/22-rdf-syntax-ns#> .
    @prefix rdfs: <http://www.w3.org/2000/01/rdf-schema#> .
    rdf:type owl:inverseOf :hasInstance ; rdfs:subPropertyOf :in .
    :in a owl:TransitiveProperty ; rdfs:range :C .
"""
QUERY = "SELECT * { ?instance ?first ?class . ?class ?second ?value }"


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    node.commit_upload(
        DOCUMENT
        + ("" if harness.is_control else ":hasInstance rdfs:subPropertyOf rdfs:subClassOf .")
    )

    parameters = urlencode({"inference": "true", "query": QUERY})
    response = node.send_request("GET", f"/sparql?{parameters}", timeout_seconds=60)

    assert response.status == 200, f"expected status 200: {response}"
