"""A long replacement fails if clients change over 50,000 statements of its graph meanwhile."""

import itertools
import os
import time

from clients import run_clients
from harness import Harness
from node import Node
from preconditions import run_command

STATEMENT_COUNT = 8_000_000
STATEMENTS_PER_EDIT = 20_000


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1, ["--cores", "1", "--text-index", "false"])
    path = harness.directory / "graph.ttl"
    with path.open("w") as output:
        for index in range(STATEMENT_COUNT // 10):
            objects = ",".join(str(index * 7919 % 1_000_003 + offset) for offset in range(10))
            output.write(f"<urn:s:{index}> <urn:p> {objects} .\n")
    load_arguments = ["load", "--endpoint", node.url, "--graph", "urn:reference", str(path)]
    harness.require_cli(*load_arguments)
    core = str(max(os.sched_getaffinity(0)))
    run_command("taskset", "--all-tasks", "--cpu-list", "--pid", core, str(node.get_process_id()))
    edited_graph = "urn:other" if harness.is_control else "urn:reference"
    revisions = itertools.count()

    def edit_graph(node: Node) -> None:
        revision = next(revisions)
        node.send_update(
            f"DELETE DATA {{ GRAPH <{edited_graph}> {{ <urn:s> <urn:revision> {revision} }} }};"
            f"INSERT DATA {{ GRAPH <{edited_graph}> {{ <urn:s> <urn:revision> {revision + 1} }} }}",
            timeout_seconds=30,
        )
        first_value = revision * STATEMENTS_PER_EDIT
        values = ",".join(map(str, range(first_value, first_value + STATEMENTS_PER_EDIT)))
        node.send_update(
            f"INSERT DATA {{ GRAPH <{edited_graph}> {{ <urn:s> <urn:value> {values} }} }}",
            timeout_seconds=30,
        )
        time.sleep(0.5)

    with run_clients([node], edit_graph):
        time.sleep(3)
        result = harness.run_cli(*load_arguments, "--replace")

    assert result.returncode == 0, f"the replacement failed: {result.stdout!r}"
