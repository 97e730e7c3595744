"""A step back into an outage with a reboot moves earlier commits into that outage."""

import signal
import time

from clock import FakeClock, assert_count_or_refusal, format_current_time, simulate_reboot
from harness import Harness, require_settled, start_nodes

OUTAGE_SECONDS = 3600


def run_test(harness: Harness) -> None:
    (node,) = harness.create_nodes(1)
    clock = FakeClock(node, harness.directory)
    # With the reboot, this offset stands for the duration of the outage.
    clock.set_offset(-OUTAGE_SECONDS)
    start_nodes([node])
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    node.stop_process(signal.SIGTERM)
    simulate_reboot(harness.directory)
    clock.set_offset(0)
    node.start_process()
    require_settled([node])
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 2 }")
    if not harness.is_control:
        clock.set_offset(-OUTAGE_SECONDS // 2)
    time.sleep(4)

    outage_time = format_current_time(-OUTAGE_SECONDS // 2)
    assert_count_or_refusal(node, outage_time, 1, permits_refusal=not harness.is_control)
