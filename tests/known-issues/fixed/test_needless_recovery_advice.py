"""A node that becomes a log voter does not advise recover if the voters answer it late."""

import time

from harness import Harness, require_settled, split_by_leadership
from preconditions import require_condition, run_command, wait_until

STALL_SECONDS = 5


def run_test(harness: Harness) -> None:
    leader, others = split_by_leadership(harness.start_cluster(4, ["--memory", "400m"]))
    leader.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")

    def get_reports() -> dict[str, dict[str, str]]:
        return {report["address"]: report for report in leader.get_status()["nodes"]}

    reports = get_reports()
    (new_voter,) = (node for node in others if reports[node.address]["logRole"] == "none")
    old_voter = next(node for node in others if node is not new_voter)
    run_command("nft", "add table ip calls")
    run_command("nft", "add chain ip calls input { type filter hook input priority 0; }")
    response = leader.send_request("POST", f"/decommission?id={reports[old_voter.address]['id']}")
    require_condition(response.is_successful(), f"the decommission failed: {response}")
    if not harness.is_control:
        # Delays the calls of the new voter, as a busy machine does. It still receives calls.
        rule = f"ip saddr {new_voter.host} tcp dport {new_voter.PEER_PORT} drop"
        run_command("nft", f"add rule ip calls input {rule}")
    time.sleep(STALL_SECONDS)
    run_command("nft", "delete table ip calls")
    is_voter = wait_until(lambda: get_reports()[new_voter.address]["logRole"] != "none", 60)
    require_condition(is_voter, "the node did not become a voter")
    require_settled([leader, new_voter])

    advice = [line for line in new_voter.read_log().splitlines() if "nunatak recover" in line]
    assert not advice, f"the cluster settled by itself, but a node logged: {advice[0]}"
