"""A query spills to a file system that reports no size and no free space."""

from harness import Harness, start_nodes
from preconditions import run_command

TRIPLE_COUNT = 1500
SPILLING_QUERY = """SELECT (COUNT(*) AS ?count) {
  SELECT DISTINCT ?a ?b { ?a <urn:p> ?x . ?b <urn:p> ?y FILTER(?x != ?y) } }"""


def run_test(harness: Harness) -> None:
    (node,) = harness.create_nodes(1, ["--memory", "500m"])
    node.data_directory.mkdir(parents=True)
    if not harness.is_control:
        run_command("mount", "-t", "ramfs", "ramfs", node.data_directory)
    start_nodes([node])
    triples = " ".join(f"<urn:s{index}> <urn:p> {index} ." for index in range(TRIPLE_COUNT))
    node.commit_update(f"INSERT DATA {{ {triples} }}")

    response = node.send_query(SPILLING_QUERY, timeout_seconds=120)
    assert response.body.split() == ["count", str(TRIPLE_COUNT * (TRIPLE_COUNT - 1))], response
