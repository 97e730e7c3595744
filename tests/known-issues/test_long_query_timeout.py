"""A query with tens of thousands of BINDs ignores its timeout while it is compiled."""

from harness import Harness
from node import NO_RESPONSE


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    bind_count = 30 if harness.is_control else 30_000
    binds = " ".join(f"BIND(1 AS ?v{index})" for index in range(bind_count))
    headers = {"Content-Type": "application/sparql-query"}

    response = node.send_request("POST", "/sparql?timeout=2", f"ASK {{ {binds} }}", headers)

    assert response.status != NO_RESPONSE, "no response within 10 s, with timeout=2"
