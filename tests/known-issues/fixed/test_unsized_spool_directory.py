"""A piped load survives a node's restart if its spool is on a file system that reports no size."""

import subprocess

from harness import Harness, require_settled
from preconditions import run_command

# The loader checks the free space after 64 MiB.
LINE_COUNT = 80_000


def run_test(harness: Harness) -> None:
    spool_directory = harness.directory / "spool"
    spool_directory.mkdir()
    if not harness.is_control:
        run_command("mount", "-t", "ramfs", "ramfs", spool_directory)
    (node,) = harness.start_cluster(1)
    command = [str(harness.launcher), "load", "--endpoint", node.url, "--format", "ntriples"]
    command += ["--spool-dir", str(spool_directory), "-"]
    loader = subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    assert loader.stdin is not None
    padding = "x" * 1000
    loader.stdin.writelines(
        f'<urn:s{index}> <urn:p> "value" . # {padding}\n' for index in range(LINE_COUNT)
    )
    loader.stdin.flush()
    node.stop_process()
    node.start_process()
    require_settled([node])

    output, _ = loader.communicate(timeout=120)
    assert loader.returncode == 0, output
    assert node.select_rows("SELECT (COUNT(*) AS ?count) { ?s <urn:p> ?o }") == [[str(LINE_COUNT)]]
