"""If the reads of a file system without direct I/O stall, queries hang while /health stays 200."""

from harness import Harness
from stall_detection import check_stall_detection


def run_test(harness: Harness) -> None:
    # With data=journal, ext4 refuses O_DIRECT or serves it from the page cache.
    check_stall_detection(harness, "data=journal", lambda device, _: device.stall_reads())
