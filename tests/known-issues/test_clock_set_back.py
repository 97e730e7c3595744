"""A clock that goes back while the node is stopped gives commits an earlier time."""

import signal
import time

from clock import FakeClock, count_statements_at, format_current_time
from harness import Harness, require_settled, start_nodes

CLOCK_STEP_SECONDS = 5


def run_test(harness: Harness) -> None:
    (node,) = harness.create_nodes(1)
    clock = FakeClock(node, harness.directory)

    def restart_node(offset_seconds: int) -> None:
        node.stop_process(signal.SIGTERM)
        clock.set_offset(offset_seconds)
        time.sleep(CLOCK_STEP_SECONDS)
        node.start_process()
        require_settled([node])

    start_nodes([node])
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    restart_node(0 if harness.is_control else -CLOCK_STEP_SECONDS)
    read_time = format_current_time()
    time.sleep(2)
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 2 }")
    restart_node(0)

    response = count_statements_at(node, read_time)
    is_refused = response.status == 400 and not harness.is_control
    assert is_refused or response.body == "1", f"a read 2 s before the second commit got {response}"
