"""A small step just after a boot counts as the correction of the hardware clock.

It expires at the next reboot, so the clock's return after that refuses no time.
"""

import signal
import time

from clock import (
    CLOCK_STEP_SECONDS,
    FakeClock,
    assert_count_or_refusal,
    format_current_time,
    simulate_reboot,
)
from harness import Harness, require_settled, start_nodes


def run_test(harness: Harness) -> None:
    (node,) = harness.create_nodes(1)
    clock = FakeClock(node, harness.directory)
    start_nodes([node])

    def reboot_machine() -> None:
        node.stop_process(signal.SIGTERM)
        simulate_reboot(harness.directory)
        node.start_process()
        require_settled([node])

    reboot_machine()
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    clock.set_offset(-CLOCK_STEP_SECONDS)
    time.sleep(2 * CLOCK_STEP_SECONDS)
    read_time = format_current_time()
    time.sleep(2)
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 2 }")
    if not harness.is_control:
        reboot_machine()
    clock.set_offset(0)
    time.sleep(3)

    assert_count_or_refusal(node, read_time, 1, permits_refusal=True)
