"""After a conflict, a replacement of over 1,024 graphs holds back the writers of all graphs."""

import time

from clients import run_clients
from harness import Harness
from node import Node
from preconditions import require_condition


def edit_replaced_graph(node: Node) -> None:
    update = "INSERT DATA { GRAPH <urn:trial:0> { <urn:s0> <urn:p> <urn:o0> } }"
    node.send_update(update, timeout_seconds=60)
    time.sleep(0.1)


def run_test(harness: Harness) -> None:
    graph_count = 1000 if harness.is_control else 1100
    (node,) = harness.start_cluster(1, ["--memory", "2g"])
    path = harness.directory / "trials.nq"
    with path.open("w") as output:
        for index in range(5_000_000):
            graph = f"<urn:trial:{index % graph_count}>"
            output.write(f"<urn:s{index}> <urn:p> <urn:o{index % 7}> {graph} .\n")
    harness.require_cli("load", "--endpoint", node.url, path)
    latencies: list[float] = []

    def edit_unrelated_graph(node: Node) -> None:
        update = f"INSERT DATA {{ GRAPH <urn:notes> {{ <urn:s> <urn:p> {len(latencies)} }} }}"
        start_time = time.monotonic()
        node.send_update(update, timeout_seconds=60)
        latencies.append(time.monotonic() - start_time)
        time.sleep(0.02)

    with run_clients([node], edit_replaced_graph), run_clients([node], edit_unrelated_graph):
        result = harness.run_cli("load", "--endpoint", node.url, "--replace-named-graphs", path)
        # Lets the last held write return.
        time.sleep(2)

    require_condition("loading again" in result.stdout, f"no conflict: {result.stdout!r}")
    assert max(latencies) <= 1, f"a write to another graph waited {max(latencies):.1f} s"
