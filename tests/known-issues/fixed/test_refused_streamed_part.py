"""A load starts over on a node that, short of memory, refuses one large RDF/XML file."""

import time

from clients import run_clients
from harness import Harness
from node import Node

UPLOADER_COUNT = 32
FILE_COUNT = 12
UPLOAD = "".join(f'<urn:upload:{index}> <urn:p> "{index:050}" .\n' for index in range(40_000))
RDF_NAMESPACE = "http://www.w3.org/1999/02/22-rdf-syntax-ns#"


def send_upload(node: Node) -> None:
    if not node.send_upload(UPLOAD, "graph=urn:uploads").is_successful():
        time.sleep(1)


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    descriptions = "".join(
        f'<rdf:Description rdf:about="urn:s:{index}"><p>{index:01000}</p></rdf:Description>\n'
        for index in range(20_000)
    )
    paths = [harness.directory / f"{index}.rdf" for index in range(FILE_COUNT)]
    for path in paths:
        path.write_text(
            f'<rdf:RDF xmlns:rdf="{RDF_NAMESPACE}" xmlns="urn:">{descriptions}</rdf:RDF>'
        )

    with run_clients([] if harness.is_control else [node] * UPLOADER_COUNT, send_upload):
        output = harness.run_cli("load", "--endpoint", node.url, *paths).stdout

    assert "Loaded" in output and "failed node" not in output, f"no node failed, but: {output!r}"
