"""A node whose disk alone is full keeps running, starts again, and catches up once it has space."""

import contextlib
import os
import shutil
import signal
from pathlib import Path

from harness import Harness, start_nodes
from node import Node
from preconditions import run_command, wait_until

COUNT_QUERY = "SELECT (COUNT(*) AS ?count) { ?s ?p ?o }"
# The terms of such an update travel in the log, so no node can skip them.
OBJECT_COUNT = 10


def fill_disk(filler_path: Path, free_bytes: int) -> None:
    with filler_path.open("ab", buffering=0) as filler, contextlib.suppress(OSError):
        while (byte_count := shutil.disk_usage(filler_path).free - free_bytes) > 0:
            filler.write(bytes(min(byte_count, 1 << 20)))


def insert_statements(node: Node, update_count: int) -> None:
    for _ in range(update_count):
        objects = ",".join(f'"{os.urandom(600).hex()}"' for _ in range(OBJECT_COUNT))
        update = f"INSERT DATA {{ <urn:s> <urn:p> {objects} }}"
        assert wait_until(lambda: node.send_update(update).status == 204, 30), "no commit"


def assert_disk_is_full(node: Node, statement_count: int) -> None:
    has_reason = wait_until(lambda: "disk is full" in node.send_request("GET", "/health").body, 30)
    assert has_reason, f"exit status {node.get_exit_status()}: {node.read_last_log_line()}"
    assert node.select_rows(COUNT_QUERY) in (None, [[str(statement_count)]])


def run_test(harness: Harness) -> None:
    nodes = harness.create_nodes(3, ["--memory", "500m"])
    healthy, other, full = nodes
    full.data_directory.mkdir(parents=True, exist_ok=True)
    run_command("mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", full.data_directory)
    start_nodes(nodes)
    if harness.is_control:
        insert_statements(healthy, 800)
        return

    filler_path = full.data_directory / "filler"
    # The first round ends with the release of the ballast.
    for _ in range(2):
        fill_disk(filler_path, 4 << 20)
        insert_statements(healthy, 400)
    assert_disk_is_full(full, 800 * OBJECT_COUNT)
    assert not (full.data_directory / "scratch" / "ballast").exists(), "the ballast still exists"
    reports = healthy.get_status()["nodes"]
    assert [report["address"] for report in reports if report["diskFull"]] == [full.address]

    full.stop_process(signal.SIGKILL)
    full.start_process()
    assert wait_until(lambda: full.send_request("GET", "/status").status == 200, 60), "no start"
    assert_disk_is_full(full, 800 * OBJECT_COUNT)

    # Another program takes the last byte, before a start and then beside commits.
    for update_count, is_restarted in ((810, True), (820, False)):
        if is_restarted:
            full.stop_process(signal.SIGKILL)
        fill_disk(filler_path, 0)
        if is_restarted:
            full.start_process()
        insert_statements(healthy, 10)
        assert_disk_is_full(full, update_count * OBJECT_COUNT)
        filler_path.unlink()
        assert wait_until(full.is_settled, 60), full.read_last_log_line()

    other.stop_process(signal.SIGKILL)
    insert_statements(full, 1)
    assert full.require_rows(COUNT_QUERY) == [[str(821 * OBJECT_COUNT)]]
