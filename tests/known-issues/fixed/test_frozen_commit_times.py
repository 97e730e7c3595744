"""After a read by time under a clock that is ahead, commits return to the corrected time."""

import re
import signal
import time
from datetime import datetime

from clock import FakeClock, count_statements_at, format_current_time
from harness import Harness, require_settled, start_nodes
from preconditions import require_condition

YEAR_SECONDS = 365 * 86_400


def run_test(harness: Harness) -> None:
    (node,) = harness.create_nodes(1)
    clock = FakeClock(node, harness.directory)
    start_nodes([node])
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    clock.set_offset(YEAR_SECONDS)
    time.sleep(4)
    if not harness.is_control:
        count_statements_at(node, format_current_time(YEAR_SECONDS - 1))
    clock.set_offset(0)
    time.sleep(4)
    node.stop_process(signal.SIGTERM)
    node.start_process()
    require_settled([node])

    base_snapshot = node.commit_update("INSERT DATA { <urn:s> <urn:p> 2 }").snapshot
    time.sleep(2)
    read_time = format_current_time()
    time.sleep(2)
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 3 }")

    feed = node.send_request("GET", f"/changes?after={base_snapshot}")
    commit_times = re.findall(r'H time "([^".Z]+)', feed.body)
    require_condition(bool(commit_times), f"the feed has no commit time: {feed}")
    error_seconds = datetime.fromisoformat(f"{commit_times[-1]}+00:00").timestamp() - time.time()
    assert abs(error_seconds) <= 60, f"a commit at {read_time} has the time {commit_times[-1]}"
    response = count_statements_at(node, read_time)
    assert response.body == "2", f"the read at {read_time} got {response}, expected the count 2"
