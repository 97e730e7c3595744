"""Each replacement of an unchanged graph adds one term per blank node to the lexicon."""

import re

from harness import Harness
from node import Node
from preconditions import SetupError


def count_terms(harness: Harness, node: Node) -> int:
    output = harness.require_cli("check", "--endpoint", node.url)
    if not (match := re.search(r"([\d,]+) stored terms", output)):
        raise SetupError(f"check reports no term count: {output!r}")
    return int(match[1].replace(",", ""))


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    path = harness.directory / "ontology.nt"
    with path.open("w") as output:
        for index in range(20_000):
            subject = f"<urn:restriction:r{index}x>" if harness.is_control else f"_:r{index}"
            output.write(f"<urn:class:{index}> <urn:subClassOf> {subject} .\n")
            output.write(f"{subject} <urn:onProperty> <urn:property:{index % 7}> .\n")
    arguments = ["load", "--endpoint", node.url, "--graph", "urn:ontology", "--replace", str(path)]
    harness.require_cli(*arguments)
    first_count = count_terms(harness, node)
    for _ in range(5):
        harness.require_cli(*arguments)

    last_count = count_terms(harness, node)
    assert last_count <= 1.1 * first_count, f"{first_count} terms have grown to {last_count}"
