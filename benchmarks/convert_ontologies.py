#!/usr/bin/env python3
"""Writes GO, ChEBI, SO and the NCBI taxonomy as N-Quads, with one named graph each.

The input is /usr/share/EMBOSS/data of Debian's package emboss-data. A relationship becomes an OWL
restriction. ontology-queries.txt has queries for the output.
"""

import argparse
import json
from pathlib import Path

ONTOLOGIES = ["go", "chebi", "so"]
TYPE = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>"
LABEL = "<http://www.w3.org/2000/01/rdf-schema#label>"
SUBCLASS_OF = "<http://www.w3.org/2000/01/rdf-schema#subClassOf>"
SYNONYM = "<http://www.geneontology.org/formats/oboInOwl#hasSynonym>"


def format_owl_iri(name: str) -> str:
    return f"<http://www.w3.org/2002/07/owl#{name}>"


def format_obo_iri(identifier: str) -> str:
    return f"<http://purl.obolibrary.org/obo/{identifier.replace(':', '_').replace(' ', '_')}>"


def convert_ontology(path: Path) -> None:
    graph = format_obo_iri(path.stem)
    is_term, term = False, ""
    for line_index, line in enumerate(path.read_text("utf-8", "replace").splitlines()):
        tag, _, value = line.partition(": ")
        if line.startswith("["):
            is_term = line == "[Term]"
        elif not is_term:
            continue
        elif tag == "id":
            term = format_obo_iri(value)
            print(term, TYPE, format_owl_iri("Class"), graph, ".")
        elif tag == "name":
            print(term, LABEL, json.dumps(value), graph, ".")
        elif tag == "synonym":
            print(term, SYNONYM, json.dumps(value.split('"')[1]), graph, ".")
        elif tag == "is_a":
            print(term, SUBCLASS_OF, format_obo_iri(value.split()[0]), graph, ".")
        elif tag == "relationship":
            relation, target = map(format_obo_iri, value.split()[:2])
            restriction = f"_:{path.stem}{line_index}"
            print(term, SUBCLASS_OF, restriction, graph, ".")
            print(restriction, format_owl_iri("onProperty"), relation, graph, ".")
            print(restriction, format_owl_iri("someValuesFrom"), target, graph, ".")


def convert_taxonomy(directory: Path) -> None:
    graph = format_obo_iri("ncbitaxon")
    for line in (directory / "nodes.dmp").read_text("utf-8").splitlines():
        taxon_id, parent_id, rank = line.split("\t|\t")[:3]
        taxon = format_obo_iri(f"NCBITaxon:{taxon_id}")
        print(taxon, TYPE, format_owl_iri("Class"), graph, ".")
        print(taxon, format_obo_iri("has_rank"), format_obo_iri(f"NCBITaxon:{rank}"), graph, ".")
        if parent_id != taxon_id:
            print(taxon, SUBCLASS_OF, format_obo_iri(f"NCBITaxon:{parent_id}"), graph, ".")
    for line in (directory / "names.dmp").read_text("utf-8", "replace").splitlines():
        taxon_id, name, _, name_class = line.split("\t|\t")
        predicate = LABEL if name_class.startswith("scientific name") else SYNONYM
        print(format_obo_iri(f"NCBITaxon:{taxon_id}"), predicate, json.dumps(name), graph, ".")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    data_directory = parser.parse_args().data_directory
    for name in ONTOLOGIES:
        convert_ontology(data_directory / "OBO" / f"{name}.obo")
    convert_taxonomy(data_directory / "TAXONOMY")


if __name__ == "__main__":
    main()
