"""Without copies, a delayed write of a cancelled export adds a file to the next export."""

from delayed_exports import check_delayed_file
from harness import Harness


def run_test(harness: Harness) -> None:
    check_delayed_file(harness, request_index=0, supports_if_match=False, supports_copy=False)
