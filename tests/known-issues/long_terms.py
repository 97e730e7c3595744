"""Backups whose terms exceed the term limit of the nodes that restore them."""

import base64
import random
import shutil
from pathlib import Path

from harness import Harness


def create_backup(harness: Harness, literal_count: int, literal_bytes: int) -> Path:
    """Returns a backup of incompressible literals, from a large node that it then removes."""
    (node,) = harness.start_cluster(1, ["--memory", "2g"])
    input_path = harness.directory / "long.nt"
    with input_path.open("w") as output:
        for index in range(literal_count):
            text = base64.b85encode(random.Random(index).randbytes(literal_bytes * 4 // 5))
            output.write(f'<urn:s:{index}> <urn:p> "{text.decode()}" .\n')
    backup_directory = harness.directory / "backup"
    for command, path in [("load", input_path), ("backup", backup_directory)]:
        harness.require_cli(command, "--endpoint", node.url, path)
    node.stop_process()
    shutil.rmtree(node.data_directory.parent)
    return backup_directory
