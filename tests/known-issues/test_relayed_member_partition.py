"""A member of a relay that cannot reach the leader stays healthy, while its updates wait."""

import time

from harness import Harness, split_by_leadership
from node import NO_RESPONSE
from preconditions import run_command

UPDATE = "INSERT DATA { <urn:s> <urn:p> 1 }"


def run_test(harness: Harness) -> None:
    relay_threshold = "16" if harness.is_control else "4"
    nodes = harness.start_cluster(9, ["--relay-threshold", relay_threshold])
    leader, others = split_by_leadership(nodes)
    roles = {node["address"]: node["logRole"] for node in leader.get_status()["nodes"]}
    member = next(node for node in others if roles[node.address].lower() == "none")
    member.commit_update(UPDATE)

    run_command("nft", "add table ip partition")
    run_command("nft", "add chain ip partition input { type filter hook input priority 0; }")
    for source, destination in ((leader, member), (member, leader)):
        rule = f"ip saddr {source.host} ip daddr {destination.host} drop"
        run_command("nft", f"add rule ip partition input {rule}")
    time.sleep(8)

    response = member.send_update(UPDATE, timeout_seconds=20)
    assert (
        response.status != NO_RESPONSE or not member.is_ready()
    ), "/health is 200, but an update has had no response for 20 s"
