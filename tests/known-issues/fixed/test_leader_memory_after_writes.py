"""After many writes with new terms, a small idle node serves the requests that it served before."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Harness
from node import Node, Response
from preconditions import require_condition


def send_probes(node: Node, probe_index: int) -> dict[str, Response]:
    """Returns the responses of the requests that failed."""
    commit = node.send_update(f"INSERT DATA {{ <urn:a> <urn:b> {probe_index} }}")
    document = "".join(f"<urn:u{index}> <urn:p> {index} .\n" for index in range(30_000))
    responses = {
        "update": commit,
        "undo": node.send_request("POST", f"/undo?commit={commit.snapshot}", timeout_seconds=30),
        "upload": node.send_upload(document, "graph=urn:upload"),
        "check": node.send_request("POST", "/check", timeout_seconds=90),
    }
    return {name: response for name, response in responses.items() if not response.is_successful()}


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1, ["--memory", "256m", "--retention", "10s"])
    failures = send_probes(node, 0)
    require_condition(not failures, f"requests failed before the writes: {failures}")

    def format_literal(prefix: str, request_index: int, index: int) -> str:
        if harness.is_control:
            request_index, index = 0, index % 200
        return f'"{prefix}{request_index:x}z{index:x}y"'

    def send_update(update_index: int) -> None:
        objects = ",".join(format_literal("v", update_index, index) for index in range(200))
        node.send_update(f"INSERT DATA {{ <urn:s{update_index}> <urn:p> {objects} }}")

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(send_update, range(2400)))
    for upload_index in range(50):
        node.send_upload(
            "".join(
                f"<urn:t{index}> <urn:p> {format_literal('w', upload_index, index)} .\n"
                for index in range(30_000)
            )
        )

    # Exceeds the retention, and with it the lifetime of idempotency keys.
    time.sleep(25)
    for probe_index in range(1, 4):
        if not (failures := send_probes(node, probe_index)):
            break
        time.sleep(3)
    assert not failures, f"the idle node refuses requests: {failures}"
