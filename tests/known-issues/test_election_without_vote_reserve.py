"""Voters whose disks fill again after they have used their vote reserve elect no leader."""

from harness import Harness
from test_election_on_full_disks import check_election


def run_test(harness: Harness) -> None:
    check_election(harness, has_vote_reserve=False)
