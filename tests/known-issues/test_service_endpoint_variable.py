"""A group with SERVICE ?endpoint and a random function is evaluated again for each outer row."""

from harness import Harness
from node import Node


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1, ["--allowed-remote-hosts", f"127.0.0.10:{Node.PORT}"])
    url = f"<{node.url}/sparql>"
    node.commit_update(f"INSERT DATA {{ <urn:a> <urn:p> {url} . <urn:b> <urn:p> {url} }}")
    endpoint = url if harness.is_control else "?endpoint"

    rows = node.require_rows(
        f"""SELECT ?uuid {{
          ?s <urn:p> ?endpoint
          {{ SERVICE {endpoint} {{ <urn:a> <urn:p> ?o }} BIND(STRUUID() AS ?uuid) }}
        }}"""
    )

    assert rows == [rows[0]] * 2, f"one solution of the group has the UUIDs {rows}"
