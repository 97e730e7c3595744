"""Uploads of literals just below the term limit end nodes with an OutOfMemoryError."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Harness
from node import Node

# The term limit of --memory 256m is 3.8 MB.
LONG_LITERAL_BYTES = 3_700_000
BODY_BYTES = 8 * LONG_LITERAL_BYTES


def run_test(harness: Harness) -> None:
    nodes = harness.start_cluster(3, ["--memory", "256m"])
    literal_bytes = LONG_LITERAL_BYTES // (100 if harness.is_control else 1)
    deadline = time.monotonic() + 30

    def list_exit_statuses() -> list[int]:
        return [status for node in nodes if (status := node.get_exit_status()) is not None]

    def upload_literals(node: Node) -> None:
        while time.monotonic() < deadline and not list_exit_statuses():
            body = "".join(
                f'<urn:s> <urn:p> "{os.urandom(literal_bytes // 2).hex()}" .\n'
                for _ in range(BODY_BYTES // literal_bytes)
            )
            headers = {"Content-Type": "application/n-triples"}
            node.send_request("POST", "/data?default", body, headers, timeout_seconds=30)

    with ThreadPoolExecutor(len(nodes)) as executor:
        list(executor.map(upload_literals, nodes))

    assert not list_exit_statuses(), f"nodes exited with the statuses {list_exit_statuses()}"
