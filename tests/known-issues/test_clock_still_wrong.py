"""After a step back that is not yet reverted, a time names a later commit."""

import time

from clock import CLOCK_STEP_SECONDS, FakeClock, assert_count_or_refusal, format_current_time
from harness import Harness, start_nodes


def run_test(harness: Harness) -> None:
    (node,) = harness.create_nodes(1)
    clock = FakeClock(node, harness.directory)
    start_nodes([node])
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    if not harness.is_control:
        clock.set_offset(-CLOCK_STEP_SECONDS)
    time.sleep(2 * CLOCK_STEP_SECONDS)
    read_time = format_current_time()
    time.sleep(2)
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 2 }")
    time.sleep(CLOCK_STEP_SECONDS)

    assert_count_or_refusal(node, read_time, 1, permits_refusal=not harness.is_control)
