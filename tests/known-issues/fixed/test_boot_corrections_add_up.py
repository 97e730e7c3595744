"""Corrections after several reboots whose sum cancels an earlier step are not its return."""

import time

from clock import FakeClock, assert_count_or_refusal, commit_around_time, correct_clock_after_reboot
from harness import Harness, start_nodes

REBOOT_COUNT = 2
BOOT_ERROR_SECONDS = 3


def run_test(harness: Harness) -> None:
    (node,) = harness.create_nodes(1)
    clock = FakeClock(node, harness.directory)
    clock.set_offset(0 if harness.is_control else -REBOOT_COUNT * BOOT_ERROR_SECONDS)
    start_nodes([node])
    time.sleep(2)
    clock.set_offset(0)
    time.sleep(2)
    read_time = commit_around_time(node)

    for _ in range(REBOOT_COUNT):
        correct_clock_after_reboot(node, clock, harness.directory, BOOT_ERROR_SECONDS)

    assert_count_or_refusal(node, read_time, 1, permits_refusal=False)
