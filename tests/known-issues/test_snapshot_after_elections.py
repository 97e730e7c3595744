"""Without a leader, a node that missed two elections cannot read a known snapshot from a peer."""

import signal

from harness import Harness, split_by_leadership
from preconditions import require_condition, wait_until
from remote_snapshot import RemoteSnapshot


def run_test(harness: Harness) -> None:
    cluster = RemoteSnapshot(harness)

    cluster.reader.send_signal(signal.SIGSTOP)
    for _ in range(1 if harness.is_control else 2):
        leader, followers = split_by_leadership([*cluster.other_nodes, cluster.replica])
        leader.stop_process()
        has_leader = wait_until(lambda: followers[0].select_rows("SELECT * {}") is not None, 30)
        require_condition(has_leader, "no leader was elected")
        followers[0].commit_update("INSERT DATA { <urn:other> <urn:p> [] }")
        leader.start_process()
        require_condition(wait_until(leader.is_ready, 30), "the former leader did not start")
    cluster.stop_majority()
    cluster.reader.send_signal(signal.SIGCONT)

    cluster.check_read()
