"""The time of an update grows with the square of the number of its operations with patterns."""

import time

from harness import Harness
from node import Node
from preconditions import require_condition

PAIR_COUNT = 8000
SMALL_PAIR_COUNT = 500


def measure_updates(node: Node, prefix: str, pairs_per_update: int) -> float:
    """Returns the seconds for PAIR_COUNT pairs of a deletion and an insertion."""
    pairs = [
        f"DELETE WHERE {{ <urn:{prefix}:{index}> <urn:p> ?o }} ; "
        f"INSERT DATA {{ <urn:{prefix}:{index}> <urn:p> {index} }}"
        for index in range(PAIR_COUNT)
    ]
    start_time = time.monotonic()
    for offset in range(0, PAIR_COUNT, pairs_per_update):
        response = node.send_update(" ; ".join(pairs[offset:][:pairs_per_update]), 120)
        require_condition(response.status == 204, f"the update failed: {response}")
    return time.monotonic() - start_time


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1, ["--memory", "2g"])
    measure_updates(node, "warmup", SMALL_PAIR_COUNT)
    split_seconds = measure_updates(node, "split", SMALL_PAIR_COUNT)
    seconds = measure_updates(node, "whole", SMALL_PAIR_COUNT if harness.is_control else PAIR_COUNT)
    assert seconds < 2.5 * split_seconds, f"{seconds:.1f} s, and {split_seconds:.1f} s in parts"
