"""Two delayed writes of a cancelled export add no file to the next export."""

from delayed_exports import check_delayed_file
from harness import Harness


def run_test(harness: Harness) -> None:
    # Request 0 is the placeholder, 1 its repetition after a timeout of 30 s, and 2 the contents.
    check_delayed_file(harness, request_index=2, supports_if_match=True, delays_first_request=True)
