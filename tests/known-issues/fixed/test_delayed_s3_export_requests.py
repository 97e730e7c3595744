"""No delayed request of an ended export adds statements or _SUCCESS to its emptied location."""

from delayed_exports import check_delayed_file, check_delayed_success
from harness import Harness


def run_test(harness: Harness) -> None:
    # The requests for the placeholder, and for the contents.
    for request_index in range(2):
        check_delayed_file(harness, request_index, supports_if_match=True)
    check_delayed_success(harness)
