"""A crashed voter stays verified if only its differing files get their contents of the same run."""

import filecmp
import shutil
import signal
import time

from harness import Harness, start_nodes
from preconditions import wait_until

SUBJECT_QUERY = "SELECT ?s { ?s <urn:p> ?o }"


def run_test(harness: Harness) -> None:
    nodes = harness.create_nodes(3)
    intact, restored, lagging = nodes
    start_nodes(nodes)
    wait_until(intact.is_settled, 60)
    lagging.stop_process()
    # The lagging voter must not know a later version of the restored one than that of the copy.
    time.sleep(2)
    copy_directory = restored.data_directory.with_name("copy")
    restored.send_signal(signal.SIGSTOP)
    shutil.copytree(restored.data_directory, copy_directory)
    restored.send_signal(signal.SIGCONT)
    intact.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    restored.stop_process()
    intact.stop_process()

    for source in copy_directory.rglob("*"):
        target = restored.data_directory / source.relative_to(copy_directory)
        is_equal = target.is_file() and filecmp.cmp(source, target, shallow=False)
        if source.is_file() and (harness.is_control or not is_equal):
            shutil.copyfile(source, target)
    restored.start_process()
    lagging.start_process()

    wait_until(lambda: lagging.select_rows(SUBJECT_QUERY) is not None, 20)
    rows = lagging.select_rows(SUBJECT_QUERY)
    assert rows in (None, [["urn:s"]]), f"the two nodes answer {rows}, expected [['urn:s']]"
