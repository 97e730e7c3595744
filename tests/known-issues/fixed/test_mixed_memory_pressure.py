"""Concurrent staged queries and large updates exhaust the heap of a small node."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Harness

DURATION_SECONDS = 45
QUERY_CLIENT_COUNT = 40
UPDATE_CLIENT_COUNT = 12
QUERIES = [
    "SELECT (COUNT(*) AS ?c) {SELECT DISTINCT ?o {?s ?p ?o}}",
    "SELECT (SUM(?n) AS ?c) {SELECT ?s (COUNT(DISTINCT ?o) AS ?n) {?s ?p ?o} GROUP BY ?s}",
    "SELECT (COUNT(*) AS ?c) {?s ?p ?o . ?s ?q ?v FILTER(STRLEN(?v) > 2)}",
    "SELECT (COUNT(DISTINCT ?x) AS ?c) {?s ?p ?o BIND(CONCAT(?o, STR(?s)) AS ?x)}",
    "SELECT (COUNT(?g) AS ?c) {SELECT (GROUP_CONCAT(?o) AS ?g) {?s ?p ?o} GROUP BY ?s}",
    "SELECT (COUNT(*) AS ?c) {SELECT ?o {?s ?p ?o} ORDER BY ?o OFFSET 10}",
]


def run_test(harness: Harness) -> None:
    mode = "never" if harness.is_control else "always"
    nodes = harness.start_cluster(3, ["--memory", "320m", "--distributed-queries", mode])
    harness.load_triples(nodes[0], "item", 160_000)
    end_time = time.monotonic() + DURATION_SECONDS

    def list_exit_statuses() -> list[int]:
        return [status for node in nodes if (status := node.get_exit_status()) is not None]

    def run_client(client_index: int) -> None:
        generator = random.Random(client_index)
        while time.monotonic() < end_time and not list_exit_statuses():
            if client_index < QUERY_CLIENT_COUNT:
                query = generator.choice(QUERIES)
                generator.choice(nodes[:2]).send_query(query, timeout_seconds=60)
            else:
                indexes = range(generator.choice([1, 3000, 12000]))
                literals = ",".join(f"'{'x' * 100} {index}'" for index in indexes)
                graph = f"<urn:g:{generator.getrandbits(64):x}>"
                update = f"INSERT DATA {{ GRAPH {graph} {{ <urn:s> <urn:p> {literals} }} }}"
                nodes[0].send_update(update, timeout_seconds=60)
            time.sleep(0.2)

    client_count = QUERY_CLIENT_COUNT + UPDATE_CLIENT_COUNT
    with ThreadPoolExecutor(client_count) as executor:
        list(executor.map(run_client, range(client_count)))

    assert not list_exit_statuses(), f"nodes ended with the statuses {list_exit_statuses()}"
