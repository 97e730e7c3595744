"""A JSON-LD upload with many values under one key of an index map ignores its timeout."""

import json

from harness import Harness
from node import NO_RESPONSE

VALUE_COUNT = 300_000


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    key_count = 3000 if harness.is_control else 1
    document = {
        "@context": {"urn:p": {"@container": "@index"}},
        "urn:p": {f"key{index}": [1] * (VALUE_COUNT // key_count) for index in range(key_count)},
    }
    headers = {"Content-Type": "application/ld+json"}

    response = node.send_request(
        "POST", "/data?default&timeout=3", json.dumps(document), headers, timeout_seconds=15
    )

    assert response.status != NO_RESPONSE, "no response within 15 s, with timeout=3"
