"""A repair without a rate limit must finish on slow links, and end no leadership."""

import shutil

from harness import Harness, split_by_leadership
from links import count_resignations, limit_links
from preconditions import wait_until


def run_test(harness: Harness) -> None:
    nodes = harness.start_cluster(3)
    leader, (source, receiver) = split_by_leadership(nodes)
    harness.load_triples(leader, "repaired", 1_500_000)
    receiver.stop_process()
    shutil.rmtree(receiver.data_directory)
    if not harness.is_control:
        limit_links(nodes)
    initial_count = count_resignations(nodes)
    receiver.start_process()

    def is_repaired() -> bool:
        response = source.send_update("INSERT DATA { <urn:s> <urn:p> [] }")
        assert response.status == 204, f"an update during the repair got {response}"
        return receiver.is_ready() and leader.is_settled()

    assert wait_until(is_repaired, 120), "the repair did not finish"
    assert count_resignations(nodes) == initial_count, "a leadership ended"
