"""EXISTS does not substitute the outer row into a subquery inside SERVICE."""

from harness import Harness
from node import Node


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1, ["--allowed-remote-hosts", f"127.0.0.10:{Node.PORT}"])
    node.commit_update("INSERT DATA { <urn:a> <urn:p> 1 . <urn:t> <urn:r> 1 }")
    pattern = "?t <urn:r> ?value FILTER(?value = ?o)"
    if not harness.is_control:
        pattern = f"SELECT ?t ?o {{ {pattern} }}"

    rows = node.require_rows(
        f"""SELECT ?s {{
          ?s <urn:p> ?o FILTER EXISTS {{ SERVICE <{node.url}/sparql> {{ {pattern} }} }}
        }}"""
    )

    assert rows == [["urn:a"]], f"the query returns {rows}, and urn:a without SERVICE"
