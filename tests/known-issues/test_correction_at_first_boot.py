"""Opposite corrections after a cluster's first start and after a reboot count as a reverted step.

The right times between them get 400.
"""

import time

from clock import (
    CLOCK_STEP_SECONDS,
    FakeClock,
    assert_count_or_refusal,
    commit_around_time,
    correct_clock_after_reboot,
)
from harness import Harness, start_nodes


def run_test(harness: Harness) -> None:
    (node,) = harness.create_nodes(1)
    clock = FakeClock(node, harness.directory)
    clock.set_offset(0 if harness.is_control else -CLOCK_STEP_SECONDS)
    start_nodes([node])
    time.sleep(2)
    clock.set_offset(0)
    time.sleep(2)
    read_time = commit_around_time(node)

    correct_clock_after_reboot(node, clock, harness.directory, CLOCK_STEP_SECONDS)

    assert_count_or_refusal(node, read_time, 1, permits_refusal=False)
