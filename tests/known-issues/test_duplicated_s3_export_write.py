"""A proxy that duplicates and delays writes of a cancelled export adds a file to the next one."""

from delayed_exports import check_delayed_file
from harness import Harness


def run_test(harness: Harness) -> None:
    # Request 0 is the placeholder, whose duplicate is delayed, and 1 the contents.
    check_delayed_file(
        harness, request_index=1, supports_if_match=True, duplicates_first_request=True
    )
