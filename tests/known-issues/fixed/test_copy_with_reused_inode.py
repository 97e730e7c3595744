"""Without birth times, a copy of the only member with the original inode must not serve alone."""

import shutil
import signal
from pathlib import Path

from harness import Harness, require_settled, start_nodes
from loop_device import LoopDevice
from preconditions import SetupError, require_condition, run_command, wait_until

MAX_FILE_COUNT = 10_000


def create_file_with_inode(path: Path, inode_number: int) -> None:
    """Creates empty files until one gets inode_number, which a restore may get by chance."""
    for index in range(MAX_FILE_COUNT):
        temporary_path = path.with_name(f"{index}.tmp")
        temporary_path.touch()
        if temporary_path.stat().st_ino == inode_number:
            temporary_path.rename(path)
            for unused_path in path.parent.glob("*.tmp"):
                unused_path.unlink()
            return
    raise SetupError(f"none of {MAX_FILE_COUNT} new files got inode {inode_number}")


def run_test(harness: Harness) -> None:
    nodes = harness.create_nodes(3, ["--memory", "500m"], join_list_length=1)
    founder = nodes[0]
    # Inodes of 128 bytes have no birth time. -N keeps all inodes below MAX_FILE_COUNT.
    inode_size = "256" if harness.is_control else "128"
    mkfs_options = ["-I", inode_size, "-N", "2000"]
    LoopDevice(founder.data_directory.parent, mkfs_options=mkfs_options)
    start_nodes([founder])
    founder.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    founder.stop_process(signal.SIGTERM)
    (marker_path,) = founder.data_directory.rglob("sole-member*")
    inode_number = marker_path.stat().st_ino
    copy_directory = harness.directory / "copy"
    run_command("cp", "-a", founder.data_directory, copy_directory)
    for node in nodes:
        node.start_process()
    require_settled(nodes)
    founder.commit_update("INSERT DATA { <urn:s> <urn:p> 2 }")
    for node in nodes:
        node.stop_process()

    shutil.rmtree(founder.data_directory)
    marker_path.parent.mkdir(parents=True)
    create_file_with_inode(marker_path, inode_number)
    run_command("cp", "-a", "--no-target-directory", copy_directory, founder.data_directory)
    require_condition(marker_path.stat().st_ino == inode_number, "cp replaced the inode")
    founder.start_process()

    wait_until(lambda: founder.is_ready() or "confirm-copy" in founder.read_log(), 20)
    rows = founder.select_rows("SELECT (COUNT(*) AS ?count) { ?s ?p ?o }")
    is_committed = founder.send_update("INSERT DATA { <urn:s> <urn:p> 3 }").is_successful()
    message = f"the copy serves alone: it counts {rows} of 2 statements, and {is_committed=}"
    assert rows is None and not is_committed, message
    require_condition("confirm-copy" in founder.read_log(), "the node did not detect the copy")
