"""Under cluster version 4, a restart loses the steps of the clock.

Release 0.4.0 wrote the fixture: an empty node on the first address of the harness.
"""

import shutil
from pathlib import Path

from clock import FakeClock, check_steps_between_restarts
from harness import Harness, require_settled


def run_test(harness: Harness) -> None:
    (node,) = harness.create_nodes(1)
    clock = FakeClock(node, harness.directory)
    fixture_path = Path(__file__).parent / "fixtures/0.4.0-1-node.tar.gz"
    shutil.unpack_archive(fixture_path, node.data_directory.parent)
    (node.data_directory / "confirm-copy").touch()
    node.start_process()
    require_settled([node])
    check_steps_between_restarts(node, clock, harness.is_control)
