"""A single node with one damaged lexicon block starts although it must truncate the lexicon.

Earlier statements and wal directories stand for a crash in a checkpoint, between the manifests of
the lexicon and of the statements, that also loses the end of the write-ahead log.
"""

import shutil
import signal

from file_damage import flip_bit
from harness import Harness, require_settled

RESTORED_DIRECTORY_NAMES = ["statements", "wal"]


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1, ["--memory", "400m"])
    node.commit_upload(
        "".join(f'<urn:s> <urn:p> "first label {index}" .\n' for index in range(2000))
    )
    node.stop_process(signal.SIGTERM)
    (store_directory,) = node.data_directory.glob("store-*")
    for name in RESTORED_DIRECTORY_NAMES:
        shutil.copytree(store_directory / name, harness.directory / name)
    node.start_process()
    require_settled([node])
    for batch_index in range(20):
        objects = ",".join(f'"second label {100 * batch_index + index}"' for index in range(100))
        node.commit_update(f"INSERT DATA {{ <urn:s> <urn:p> {objects} }}")
    node.stop_process(signal.SIGTERM)
    for name in RESTORED_DIRECTORY_NAMES:
        shutil.rmtree(store_directory / name)
        shutil.copytree(harness.directory / name, store_directory / name)
    if not harness.is_control:
        flip_bit(store_directory.glob("lexicon/*.terms"), b"first label 1234")
    node.start_process()

    assert node.wait_for_start(), f"the node did not start: {node.read_last_log_line()}"
    rows = node.select_rows("SELECT (COUNT(*) AS ?count) { ?s ?p ?o }")
    assert rows == [["4000"]], f"the count is {rows}, expected 4000"
