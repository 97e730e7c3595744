"""A remote blank node gets a new label in each call of a SERVICE, so it counts more than once."""

from harness import Harness
from node import Node


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1, ["--allowed-remote-hosts", f"127.0.0.10:{Node.PORT}"])
    numbers = range(10 if harness.is_control else 2000)
    objects = ", ".join(map(str, numbers))
    node.commit_update(f"INSERT DATA {{ _:b <urn:p> {objects} . <urn:s> <urn:q> {objects} }}")

    rows = node.require_rows(
        f"""SELECT (COUNT(DISTINCT ?b) AS ?count) {{
          <urn:s> <urn:q> ?o SERVICE <{node.url}/sparql> {{ ?b <urn:p> ?o }}
        }}"""
    )

    assert rows == [["1"]], f"the count of one blank node is {rows}"
