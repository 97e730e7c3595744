"""A voter that has yet to copy a missed load collects the versions from before that load."""

from harness import Harness, split_by_leadership
from node import Node
from preconditions import require_condition, run_command, wait_until


def get_history_bytes(node: Node) -> float | None:
    return node.read_metric("nunatak_store_history_bytes")


def run_test(harness: Harness) -> None:
    leader, (voter, _) = split_by_leadership(harness.start_cluster(3, ["--retention", "15s"]))
    harness.load_triples(leader, "repeated", 20_000)
    harness.load_triples(leader, "repeated", 20_000)
    require_condition(wait_until(lambda: bool(get_history_bytes(voter)), 10), "no history exists")

    voter.stop_process()
    if not harness.is_control:
        # Numbers need no terms, so only the copy of the statements needs large packets.
        path = harness.directory / "missed.ttl"
        path.write_text("".join(f"<urn:s> <urn:p> {index**3} .\n" for index in range(100_000)))
        harness.require_cli("load", "--endpoint", leader.url, path)
    run_command("nft", "add table ip copies")
    run_command("nft", "add chain ip copies input { type filter hook input priority 0; }")
    run_command("nft", f"add rule ip copies input ip daddr {voter.host} meta length > 20000 drop")
    voter.start_process()
    require_condition(wait_until(voter.is_ready, 60), "the node did not start")
    require_condition(wait_until(lambda: get_history_bytes(leader) == 0, 60), "no node collects")

    is_collected = wait_until(lambda: get_history_bytes(voter) == 0, 15)
    assert is_collected, f"the node keeps {get_history_bytes(voter)} bytes of expired history"
