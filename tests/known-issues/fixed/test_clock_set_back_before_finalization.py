"""In a directory of release 0.4.0, the steps of the clock survive a restart."""

from clock import FakeClock, check_steps_between_restarts
from harness import Harness
from previous_release import start_on_previous_directory


def run_test(harness: Harness) -> None:
    (node,) = harness.create_nodes(1)
    clock = FakeClock(node, harness.directory)
    start_on_previous_directory(node)
    check_steps_between_restarts(node, clock, harness.is_control)
