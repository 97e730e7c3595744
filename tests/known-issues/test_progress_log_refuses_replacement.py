"""A log whose progress line has the tokens of a statement refuses --replace."""

from harness import Harness
from test_license_refuses_replacement import assert_file_is_skipped


def run_test(harness: Harness) -> None:
    progress = "12%" if harness.is_control else "12MiB/100MiB(12%) CN:1 DL:3MiB"
    assert_file_is_skipped(harness, "download.log", f"[#1 {progress}]\n")
