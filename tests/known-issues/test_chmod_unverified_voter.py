"""With one of three nodes down, a crash of another and a chmod of its files stop the cluster."""

from harness import Harness, split_by_leadership
from preconditions import require_condition, run_command, wait_until

UPDATE = "INSERT DATA { <urn:s> <urn:p> 1 }"


def run_test(harness: Harness) -> None:
    leader, (failed, restarted) = split_by_leadership(harness.start_cluster(3))
    failed.stop_process()
    leader.commit_update(UPDATE)

    restarted.stop_process()
    if not harness.is_control:
        run_command("chmod", "-R", "u+r", restarted.data_directory)
    restarted.start_process()

    if not wait_until(lambda: leader.send_update(UPDATE).status == 204, 40):
        require_condition("Not voting until" in restarted.read_log(), "the node did not start")
        raise AssertionError("two of three nodes run with all their files, but updates fail")
