"""Each PUT of an unchanged graph adds one term per blank node to the lexicon."""

import re

from harness import Harness
from node import Node
from preconditions import SetupError, require_condition


def count_terms(harness: Harness, node: Node) -> int:
    output = harness.require_cli("check", "--endpoint", node.url)
    if not (match := re.search(r"([\d,]+) stored terms", output)):
        raise SetupError(f"check reports no term count: {output!r}")
    return int(match[1].replace(",", ""))


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    document = ""
    for index in range(20_000):
        subject = f"<urn:restriction:r{index}x>" if harness.is_control else f"_:r{index}"
        document += f"<urn:class:{index}> <urn:subClassOf> {subject} .\n"
        document += f"{subject} <urn:onProperty> <urn:property:{index % 7}> .\n"

    def replace_graph() -> None:
        headers = {"Content-Type": "text/turtle"}
        response = node.send_request("PUT", "/data?graph=urn:ontology", document, headers, 60)
        require_condition(response.is_successful(), f"the PUT failed: {response}")

    replace_graph()
    first_count = count_terms(harness, node)
    for _ in range(5):
        replace_graph()

    last_count = count_terms(harness, node)
    assert last_count <= 1.1 * first_count, f"{first_count} terms have grown to {last_count}"
