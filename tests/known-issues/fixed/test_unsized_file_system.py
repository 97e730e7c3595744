"""A voter takes commits on a file system that reports no size and no free space."""

from harness import Harness, start_nodes
from preconditions import run_command, wait_until


def run_test(harness: Harness) -> None:
    nodes = harness.create_nodes(3, ["--memory", "500m"])
    unchanged, unsized, killed = nodes
    unsized.data_directory.mkdir(parents=True)
    if not harness.is_control:
        run_command("mount", "-t", "ramfs", "ramfs", unsized.data_directory)
    start_nodes(nodes)
    unchanged.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    killed.stop_process()

    update = "INSERT DATA { <urn:s> <urn:p> 2 }"
    is_committed = wait_until(lambda: unchanged.send_update(update).is_successful(), 60)
    assert is_committed, f"two of three nodes do not commit: {unsized.read_last_log_line()}"
    assert unsized.select_rows("SELECT ?o { <urn:s> <urn:p> ?o } ORDER BY ?o") == [["1"], ["2"]]
