"""Without If-Match, no delayed request of a cancelled export adds a file to the next export."""

from delayed_exports import check_delayed_file
from harness import Harness


def run_test(harness: Harness) -> None:
    # The requests for the source, and for its copy.
    for request_index in range(2):
        check_delayed_file(harness, request_index, supports_if_match=False)
