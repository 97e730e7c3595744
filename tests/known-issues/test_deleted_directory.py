"""A node exits instead of repairing itself when its statements directory is deleted."""

import shutil

from harness import Harness, split_by_leadership
from preconditions import wait_until


def run_test(harness: Harness) -> None:
    leader, (follower, _) = split_by_leadership(harness.start_cluster(3))
    harness.load_triples(leader, "before", 100_000)

    if not harness.is_control:
        shutil.rmtree(next(follower.data_directory.glob("store-*/statements")))
    harness.load_triples(leader, "after", 100_000)

    has_exited = wait_until(lambda: follower.get_exit_status() is not None, 75)
    assert not has_exited, f"the node exited with status {follower.get_exit_status()}"
