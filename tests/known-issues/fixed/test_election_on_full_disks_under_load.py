"""Voters whose disks filled while a client was committing serve queries after an election."""

from harness import Harness
from test_election_on_full_disks import check_election


def run_test(harness: Harness) -> None:
    check_election(harness, has_vote_reserve=True, has_writer=not harness.is_control)
