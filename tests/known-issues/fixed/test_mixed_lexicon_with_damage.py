"""A start refuses a lexicon shard of another generation, although one block of it is damaged.

The checkpoint ends inside a segment, so the digest must read terms. The two generations differ
only in the IDs of two terms of one shard, and the damaged block holds neither of them.
"""

import re
import shutil
import signal
from collections.abc import Sequence

from file_damage import flip_bit
from harness import Harness, require_settled
from node import Node
from preconditions import require_condition

DIRECTORY_NAMES = ["statements", "wal", "log"]
# Few enough that the segments are not compressed.
LABELS = [f"label {index:04}" for index in range(3000)]
CHECKPOINT_LABEL_COUNT = 2000
LABELS_PER_UPDATE = 1000


def commit_labels(node: Node, labels: Sequence[str]) -> None:
    for offset in range(0, len(labels), LABELS_PER_UPDATE):
        objects = ",".join(f'"{label}"' for label in labels[offset : offset + LABELS_PER_UPDATE])
        node.commit_update(f"INSERT DATA {{ <urn:s> <urn:p> {objects} }}")


def restart_node(node: Node) -> None:
    node.start_process()
    require_settled([node])


def list_labels_of_largest_shard(segment: bytes) -> list[str]:
    """A segment stores its terms by shard, and those of a shard in the order of their IDs."""
    shards: list[list[str]] = []
    for label in re.findall(r"label \d{4}", segment.decode("latin-1")):
        if not shards or label < shards[-1][-1]:
            shards.append([])
        shards[-1].append(label)
    return max(shards, key=len, default=[])


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1, ["--memory", "400m", "--text-index", "false"])
    node.commit_update("INSERT DATA { <urn:s> <urn:p> <urn:selected> }")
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
    restart_node(node)
    commit_labels(node, LABELS[:CHECKPOINT_LABEL_COUNT])
    node.stop_process(signal.SIGTERM)
    segments = [path.read_bytes() for path in store_directory.glob("lexicon/*.terms")]
    shard_labels = list_labels_of_largest_shard(max(segments, key=len))
    require_condition(len(shard_labels) > 8, f"the largest shard has only {shard_labels}")
    # A block has 4 terms. The replay of the write-ahead log reads only later blocks.
    expected_label, swapped_label, damaged_label = *shard_labels[:2], shard_labels[5]
    restart_node(node)
    commit_labels(node, LABELS[CHECKPOINT_LABEL_COUNT:])
    node.commit_update(f'INSERT DATA {{ <urn:s> <urn:selected> "{expected_label}" }}')
    node.stop_process(signal.SIGKILL)
    save_directories("new")

    restore_directories("old")
    restart_node(node)
    swaps = {expected_label: swapped_label, swapped_label: expected_label}
    commit_labels(node, [swaps.get(label, label) for label in LABELS])
    node.stop_process(signal.SIGTERM)
    for path in store_directory.glob("lexicon/removed-terms.*"):
        path.unlink()
    restore_directories("new")
    if not harness.is_control:
        flip_bit(store_directory.glob("lexicon/*.terms"), damaged_label.encode())
    node.start_process()

    if not node.wait_for_start():
        require_condition("have other terms" in node.read_log(), node.read_last_log_line())
        return
    rows = node.select_rows("SELECT ?o { <urn:s> <urn:selected> ?o }")
    assert rows in (None, [[expected_label]]), f"the rows are {rows}, expected {expected_label!r}"
