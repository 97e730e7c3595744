"""A recently joined replica that restarts without a leader refuses reads of a known snapshot."""

import signal

from harness import Harness
from remote_snapshot import RemoteSnapshot


def run_test(harness: Harness) -> None:
    cluster = RemoteSnapshot(harness)

    if not harness.is_control:
        cluster.replica.stop_process(signal.SIGTERM)
    cluster.stop_majority()
    if not harness.is_control:
        cluster.replica.start_process()

    cluster.check_read()
