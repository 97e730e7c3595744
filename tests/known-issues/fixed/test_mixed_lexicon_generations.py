"""Directories of two generations give no wrong terms, even if their last terms are equal."""

import shutil
import signal

from harness import Harness, require_settled
from node import Node

DIRECTORY_NAMES = ["statements", "wal", "log"]


def commit_generation(node: Node, names: list[str]) -> None:
    """Starts and stops the node. Each name is a predicate, and the prefix of its objects."""
    node.start_process()
    require_settled([node])
    for name in names:
        node.commit_upload(
            "".join(f'<urn:s> <urn:{name}> "{name} {index}" .\n' for index in range(5000))
        )
    node.stop_process(signal.SIGTERM)


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1, ["--memory", "400m"])
    node.commit_update("INSERT DATA { <urn:s> <urn:links> <urn:a>, <urn:b>, <urn:last> }")
    node.stop_process(signal.SIGTERM)
    (store_directory,) = node.data_directory.glob("store-*")

    def save_directories(generation: str) -> None:
        for name in DIRECTORY_NAMES:
            shutil.copytree(store_directory / name, harness.directory / generation / name)

    def restore_directories(generation: str) -> None:
        for name in DIRECTORY_NAMES:
            shutil.rmtree(store_directory / name)
            shutil.copytree(harness.directory / generation / name, store_directory / name)

    save_directories("old")
    commit_generation(node, ["a", "b", "last"])
    save_directories("new")
    restore_directories("old")
    commit_generation(node, ["b", "a", "last"])
    if not harness.is_control:
        for path in store_directory.glob("lexicon/removed-terms.*"):
            path.unlink()
    restore_directories("new")
    node.start_process()

    if not node.wait_for_start() and not harness.is_control:
        return
    rows = node.require_rows("SELECT ?o { ?s <urn:a> ?o }")
    wrong_terms = sorted({term for (term,) in rows} - {f"a {index}" for index in range(5000)})
    assert len(rows) == 5000, f"{len(rows)} statements, expected 5000"
    assert not wrong_terms, f"{len(wrong_terms)} of 5000 objects are wrong: {wrong_terms[:3]}"
