"""A clock that goes back during a reboot gives commits an earlier time."""

from clock import FakeClock, check_steps_between_restarts, simulate_reboot
from harness import Harness, start_nodes


def run_test(harness: Harness) -> None:
    (node,) = harness.create_nodes(1)
    clock = FakeClock(node, harness.directory)
    start_nodes([node])
    check_steps_between_restarts(
        node, clock, harness.is_control, lambda: simulate_reboot(harness.directory)
    )
