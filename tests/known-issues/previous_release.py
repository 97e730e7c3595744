"""Nodes whose upgrade from release 0.4.0 is not finalized."""

import shutil
from pathlib import Path

from harness import require_settled
from node import Node


def start_on_previous_directory(node: Node) -> None:
    """Release 0.4.0 wrote the fixture: an empty node on the first address of the harness."""
    fixture_path = Path(__file__).parent / "fixtures/0.4.0-1-node.tar.gz"
    shutil.unpack_archive(fixture_path, node.data_directory.parent)
    (node.data_directory / "confirm-copy").touch()
    node.start_process()
    require_settled([node])
