"""An update exceeds its timeout while it waits for the IDs of its new terms."""

import signal
import time

from harness import Harness, split_by_leadership

MAX_ELAPSED_SECONDS = 2


def run_test(harness: Harness) -> None:
    leader, followers = split_by_leadership(harness.start_cluster(3))
    leader.commit_update("INSERT DATA { <urn:s> <urn:p> 'first' }")
    # A few new terms get their IDs with the commit, whose wait has the timeout.
    literal_count = 1 if harness.is_control else 5000
    literals = ",".join(f"'a new literal {index}'" for index in range(literal_count))
    update = f"INSERT DATA {{ <urn:s> <urn:p> {literals} }}"
    headers = {"Content-Type": "application/sparql-update"}
    for follower in followers:
        follower.send_signal(signal.SIGSTOP)

    start_time = time.monotonic()
    leader.send_request("POST", "/update?timeout=0.5", update, headers)
    elapsed_seconds = time.monotonic() - start_time

    message = f"no response for {elapsed_seconds:.1f} s, with timeout=0.5"
    assert elapsed_seconds < MAX_ELAPSED_SECONDS, message
