"""A JSON-LD value outside any property is dropped silently under an ambiguous alias of @graph."""

import json

from harness import Harness


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    inner_term = "other" if harness.is_control else "data"
    inner_node = {"@context": {inner_term: "urn:data"}, inner_term: "kept"}
    document = {
        "@context": {"data": "@graph"},
        "data": [{"@id": "urn:s", "urn:p": inner_node}, {"@value": "dropped"}],
    }

    headers = {"Content-Type": "application/ld+json"}
    response = node.send_request("POST", "/data?default", json.dumps(document), headers)

    assert response.status == 400, f"the status is {response.status}, expected 400"
