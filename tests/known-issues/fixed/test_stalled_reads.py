"""While the reads of a node's disk stall, /health does not stay 200, and other nodes answer."""

import random
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

from harness import Harness, require_settled, start_nodes
from node import Node
from preconditions import require_condition, run_command
from stalling_device import StallingDevice

TRIPLE_COUNT = 200_000
DETECTION_SECONDS = 12
STALL_SECONDS = 16


def send_lookup(node: Node) -> int:
    query = f"SELECT * {{ <urn:item:{random.randrange(TRIPLE_COUNT // 4):x}> ?p ?o }}"
    return node.send_query(query, timeout_seconds=6, query_string="timeout=2").status


def collect_statuses(send_request: Callable[[], int], delay_seconds: float = 0) -> set[int]:
    """Returns the statuses of the requests sent between delay_seconds and STALL_SECONDS."""
    start_time = time.monotonic()
    statuses = set()
    while (elapsed_seconds := time.monotonic() - start_time) < STALL_SECONDS:
        status = send_request()
        if elapsed_seconds >= delay_seconds:
            statuses.add(status)
        time.sleep(0.5)
    return statuses


def check_stall(harness: Harness, nodes: Sequence[Node], device: StallingDevice) -> None:
    stalled, healthy, _ = nodes
    run_command("sync", "--file-system", stalled.data_directory)
    if not harness.is_control:
        device.stall_reads()
    device.evict_mapped_files(stalled.get_process_id())
    with ThreadPoolExecutor() as executor:
        lookups = executor.submit(collect_statuses, lambda: send_lookup(stalled))
        healthy_lookups = executor.submit(collect_statuses, lambda: send_lookup(healthy))
        health_statuses = collect_statuses(
            lambda: stalled.send_request("GET", "/health", timeout_seconds=2).status,
            DETECTION_SECONDS,
        )
    require_condition(harness.is_control or device.has_stalled_read(), "no read reached the device")

    message = f"/health is 200 after {DETECTION_SECONDS} s, but lookups get {lookups.result()}"
    assert 200 in lookups.result() or 200 not in health_statuses, f"{message} (0: no response)"
    assert healthy_lookups.result() == {200}, f"another node answers {healthy_lookups.result()}"


def run_test(harness: Harness) -> None:
    nodes = harness.create_nodes(3, ["--memory", "4g", "--text-index", "false"])
    device = StallingDevice(nodes[0].data_directory.parent)
    try:
        start_nodes(nodes)
        harness.load_triples(nodes[1], "item", TRIPLE_COUNT)
        time.sleep(3)
        # An early garbage collection during a stall stops the whole JVM, including /health.
        for _ in range(3):
            require_settled(nodes)
            require_condition(set(map(send_lookup, nodes)) == {200}, "a lookup failed")
            check_stall(harness, nodes, device)
            device.resume_reads()
    finally:
        device.resume_reads()
        nodes[0].stop_process()
        device.unmount_image()
