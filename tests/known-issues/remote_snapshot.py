"""A read of a known snapshot from another node, while the cluster has no leader."""

import time
from http.client import HTTPConnection

from harness import Harness, split_by_leadership
from node import Node
from preconditions import require_condition

SETTLE_SECONDS = 2


def commit_statement(node: Node) -> int:
    """Returns the snapshot of the commit."""
    connection = HTTPConnection(node.host, node.PORT, timeout=30)
    headers = {"Content-Type": "application/sparql-update"}
    connection.request("POST", "/update", 'INSERT DATA { <urn:s> <urn:p> "value" }', headers)
    response = connection.getresponse()
    connection.close()
    require_condition(response.status == 204, f"the update gets status {response.status}")
    return int(response.headers["Nunatak-Snapshot"])


class RemoteSnapshot:
    """Five nodes. Of the followers, replica stores every range and reader stores none."""

    def __init__(self, harness: Harness) -> None:
        nodes = harness.start_cluster(5, ["--balancing=false"])
        time.sleep(SETTLE_SECONDS)
        leader, followers = split_by_leadership(nodes)
        voter_lists = [entry["voters"] for entry in leader.get_status()["ranges"]]
        replicas = [node for node in followers if all(node.address in v for v in voter_lists)]
        readers = [node for node in followers if all(node.address not in v for v in voter_lists)]
        require_condition(bool(replicas and readers), f"unexpected range map: {voter_lists}")
        self.replica, self.reader = replicas[0], readers[0]
        self.other_nodes = [node for node in nodes if node not in (self.replica, self.reader)]
        self.snapshot = commit_statement(leader)
        time.sleep(SETTLE_SECONDS)

    def stop_majority(self) -> None:
        for node in self.other_nodes:
            node.stop_process()

    def check_read(self) -> None:
        time.sleep(3 * SETTLE_SECONDS)
        response = self.reader.send_request(
            "POST",
            f"/sparql?snapshot={self.snapshot}",
            "SELECT ?o { <urn:s> ?p ?o }",
            {"Content-Type": "application/sparql-query", "Accept": "text/csv"},
            timeout_seconds=40,
        )
        assert response.body.split() == ["o", "value"], f"the read gets {response}"
