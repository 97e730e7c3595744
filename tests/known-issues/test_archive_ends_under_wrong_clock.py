"""An archive that ends before the clock returns restores a time with a later commit."""

from archived_clock_steps import check_restore_within_step
from harness import Harness


def run_test(harness: Harness) -> None:
    check_restore_within_step(harness, sets_clock_back=not harness.is_control)
