"""Voters without a free byte or a ballast elect a leader, so queries outlast the previous one."""

import threading
import time

from harness import Harness, split_by_leadership, start_nodes
from node import Node
from preconditions import require_condition, run_command, wait_until
from test_full_minority_disk import fill_disk

QUERY = "SELECT ?o { ?s <urn:p> ?o }"


def run_test(harness: Harness) -> None:
    check_election(harness, has_vote_reserve=True)


def send_updates(node: Node) -> None:
    while node.get_exit_status() is None:
        node.send_update(f'INSERT DATA {{ <urn:s> <urn:q> "{time.time_ns()}" }}', timeout_seconds=3)
        time.sleep(0.02)


def check_election(harness: Harness, has_vote_reserve: bool, has_writer: bool = False) -> None:
    nodes = harness.create_nodes(3, ["--memory", "500m"])
    for node in nodes:
        node.data_directory.mkdir(parents=True, exist_ok=True)
        # A node creates no ballast on a file system of this size.
        run_command("mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", node.data_directory)
    start_nodes(nodes)
    nodes[0].commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    leader, followers = split_by_leadership(nodes)
    filler_paths = [node.data_directory / "filler" for node in followers]
    if not has_vote_reserve:
        # Stands for an earlier election on a full disk.
        for node in followers:
            (node.data_directory / "scratch" / "vote-reserve").unlink()

    if has_writer:
        threading.Thread(target=send_updates, args=[leader], daemon=True).start()
        time.sleep(1)
    for filler_path in filler_paths:
        fill_disk(filler_path, 1 << 20 if harness.is_control else 0)
    if has_writer:
        time.sleep(3)
    leader.stop_process()

    def is_serving() -> bool:
        return followers[0].select_rows(QUERY) == [["1"]]

    has_served = wait_until(is_serving, 15)
    for filler_path in filler_paths:
        filler_path.unlink()
    require_condition(wait_until(is_serving, 60), "no query succeeded with free disk space")
    assert has_served, "two of three voters answered no query for 15 s while their disks were full"
