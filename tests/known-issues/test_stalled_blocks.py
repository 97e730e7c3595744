"""If only the reads of single blocks stall, queries hang while /health stays 200."""

from harness import Harness
from node import Node
from stall_detection import check_stall_detection
from stalling_device import StallingDevice


def stall_statement_blocks(device: StallingDevice, node: Node) -> None:
    paths = node.data_directory.glob("store-*/statements/**/*")
    device.stall_middle_blocks(path for path in paths if path.stat().st_size > 1 << 16)


def run_test(harness: Harness) -> None:
    check_stall_detection(harness, "defaults", stall_statement_blocks)
