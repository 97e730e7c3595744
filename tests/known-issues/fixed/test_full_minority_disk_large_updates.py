"""A node whose disk alone is full keeps running beside updates whose terms are staged."""

import os
import shutil

from harness import Harness, start_nodes
from preconditions import run_command, wait_until


def run_test(harness: Harness) -> None:
    nodes = harness.create_nodes(3, ["--memory", "500m"])
    healthy, _, full = nodes
    full.data_directory.mkdir(parents=True, exist_ok=True)
    run_command("mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", full.data_directory)
    start_nodes(nodes)
    if not harness.is_control:
        size_bytes = shutil.disk_usage(full.data_directory).used + (8 << 20)
        run_command("mount", "-o", f"remount,size={size_bytes}", full.data_directory)

    for _ in range(200):
        objects = ",".join(f'"{os.urandom(600).hex()}"' for _ in range(50))
        healthy.send_update(f"INSERT DATA {{ <urn:s> <urn:p> {objects} }}")

    has_exited = wait_until(lambda: full.get_exit_status() is not None, 5)
    assert not has_exited, f"the node has exited with status {full.get_exit_status()}"
