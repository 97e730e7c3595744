"""Writes and reads with SPARQLWrapper and rdflib. Usage: NUNATAK_TOKEN=... clients.py URL USER

For HTTPS with the cluster's own authority, set SSL_CERT_FILE to its ca.pem.
"""

import os
import sys

from rdflib import Graph, Literal, URIRef
from rdflib.plugins.stores.sparqlstore import SPARQLUpdateStore
from SPARQLWrapper import JSON, POST, SPARQLWrapper

url, user = sys.argv[1:]
token = os.environ["NUNATAK_TOKEN"]


def create_wrapper(request: str) -> SPARQLWrapper:
    wrapper = SPARQLWrapper(f"{url}/sparql", updateEndpoint=f"{url}/update")
    wrapper.setCredentials(user, token)
    wrapper.setMethod(POST)
    wrapper.setQuery(request)
    return wrapper


create_wrapper('INSERT DATA { <urn:example:tnf> <urn:example:label> "TNF-α" }').query()

select = create_wrapper("SELECT ?label { <urn:example:tnf> <urn:example:label> ?label }")
select.setReturnFormat(JSON)
print(select.queryAndConvert()["results"]["bindings"][0]["label"]["value"])
print(len(create_wrapper("CONSTRUCT WHERE { <urn:example:tnf> ?p ?o }").queryAndConvert()))

store = SPARQLUpdateStore(f"{url}/sparql", f"{url}/update", auth=(user, token))
graph = Graph(store, URIRef("urn:example:notes"))
graph.add((URIRef("urn:example:tnf"), URIRef("urn:example:note"), Literal("cytokine", lang="en")))
for note in graph.objects(URIRef("urn:example:tnf")):
    print(note.n3())
