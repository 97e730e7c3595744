"""A time at which the clock of an idle node was set back names no later commit."""

import time

from clock import FakeClock, count_statements_at, format_current_time
from harness import Harness, start_nodes

CLOCK_STEP_SECONDS = 5


def run_test(harness: Harness) -> None:
    (node,) = harness.create_nodes(1)
    clock = FakeClock(node, harness.directory)
    start_nodes([node])
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    time.sleep(2 * CLOCK_STEP_SECONDS)
    if not harness.is_control:
        clock.set_offset(-CLOCK_STEP_SECONDS)
    time.sleep(2)
    read_time = format_current_time()
    time.sleep(2)
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 2 }")
    clock.set_offset(0)
    time.sleep(3)

    response = count_statements_at(node, read_time)
    is_refused = response.status == 400 and not harness.is_control
    assert is_refused or response.body == "1", f"a read 2 s before the second commit got {response}"
