"""A locale with other digits changes neither a stored number nor an expression."""

import json
import os

from harness import Harness


def run_test(harness: Harness) -> None:
    if not harness.is_control:
        os.environ["JAVA_TOOL_OPTIONS"] = "-Duser.language=fa -Duser.country=IR"
    (node,) = harness.start_cluster(1)
    document = harness.directory / "dose.jsonld"
    document.write_text(json.dumps({"@id": "urn:s", "urn:dose": 1250.5}))

    harness.require_cli("load", "--endpoint", node.url, document)

    assert node.select_rows("SELECT ?o { ?s <urn:dose> ?o FILTER(?o > 1000) }") == [["1.2505E3"]]
