"""Checks that a single node detects that reads of its disk stall."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness import Harness, require_settled, start_nodes
from node import NO_RESPONSE, Node
from preconditions import SetupError, require_condition, run_command, wait_until
from stalling_device import StallingDevice

TRIPLE_COUNT = 200_000
DETECTION_SECONDS = 13
ATTEMPT_COUNT = 3


def send_scan(node: Node) -> int:
    query = "SELECT (COUNT(*) AS ?count) { ?s ?p ?o FILTER(?s != ?o) }"
    return node.send_query(query, "text/csv", DETECTION_SECONDS, "timeout=2").status


def get_health_status(node: Node) -> int:
    return node.send_request("GET", "/health", timeout_seconds=2).status


def is_stall_undetected(node: Node, device: StallingDevice) -> bool | None:
    """Returns None if the process pauses, as when a garbage collection waits for a stalled read."""
    device.evict_mapped_files(node.get_process_id())
    with ThreadPoolExecutor() as executor:
        scan = executor.submit(send_scan, node)
        wait_until(lambda: scan.done() or get_health_status(node) != 200, 2 * DETECTION_SECONDS)
        health_status = get_health_status(node)
        device.resume_reads()
    if health_status == NO_RESPONSE:
        return None
    return health_status == 200 and scan.result() == NO_RESPONSE


def check_stall_detection(
    harness: Harness, mount_options: str, start_stall: Callable[[StallingDevice, Node], None]
) -> None:
    (node,) = harness.create_nodes(1, ["--memory", "4g", "--text-index", "false"])
    device = StallingDevice(node.data_directory.parent, mount_options)
    try:
        start_nodes([node])
        harness.load_triples(node, "item", TRIPLE_COUNT)
        time.sleep(3)
        for _ in range(ATTEMPT_COUNT):
            require_settled([node])
            require_condition(send_scan(node) == 200, "the query failed before the stall")
            run_command("sync", "--file-system", node.data_directory)
            if not harness.is_control:
                start_stall(device, node)
            if (is_undetected := is_stall_undetected(node, device)) is not None:
                break
        else:
            raise SetupError(f"each of {ATTEMPT_COUNT} stalls has paused the process")
        require_condition(harness.is_control or device.has_stalled_read(), "no read has stalled")
    finally:
        device.resume_reads()
        node.stop_process()
        device.unmount_image()

    assert (
        not is_undetected
    ), f"a query with timeout=2 got no response in {DETECTION_SECONDS} s, and /health is 200"
