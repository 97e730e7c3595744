"""A query with a very long IN list ends within a second of its timeout."""

import os
import time

from harness import Harness

MAX_OVERRUN_SECONDS = 1


def run_test(harness: Harness) -> None:
    # The collector of large heaps, whose nodes accept even longer lists.
    os.environ["NUNATAK_JAVA_OPTIONS"] = "-XX:-UseSerialGC -XX:+UseZGC"
    (node,) = harness.start_cluster(1)
    members = ",".join(map(str, range(200 if harness.is_control else 200_000)))
    query = f"ASK {{ ?s ?p ?o FILTER(?o IN ({members})) }}"
    headers = {"Content-Type": "application/sparql-query"}

    for timeout_seconds in (1, 2, 3):
        start_time = time.monotonic()
        node.send_request("POST", f"/sparql?timeout={timeout_seconds}", query, headers)
        elapsed_seconds = time.monotonic() - start_time

        message = f"no response for {elapsed_seconds:.1f} s, with timeout={timeout_seconds}"
        assert elapsed_seconds < timeout_seconds + MAX_OVERRUN_SECONDS, message
