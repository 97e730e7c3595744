"""Starts nodes and commands of a built distribution for one test."""

import os
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from node import Node
from preconditions import require_condition, wait_until

START_TIMEOUT_SECONDS = 120


@dataclass(frozen=True)
class Harness:
    """With is_control, a test omits its trigger and must pass."""

    launcher: Path
    directory: Path
    is_control: bool

    def create_nodes(
        self, node_count: int, options: Sequence[str] = (), join_list_length: int = 3
    ) -> list[Node]:
        """Returns stopped nodes that share a join list, each with its own loopback address."""
        hosts = [f"127.0.0.{10 + index}" for index in range(node_count)]
        join_list = ",".join(f"{host}:{Node.PORT}" for host in hosts[:join_list_length])
        return [
            Node(self.launcher, self.directory / host / "data", host, join_list, options)
            for host in hosts
        ]

    def start_cluster(self, node_count: int, options: Sequence[str] = ()) -> list[Node]:
        nodes = self.create_nodes(node_count, options)
        start_nodes(nodes)
        return nodes

    def run_cli(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.launcher, *arguments],
            cwd=self.directory,
            env={**os.environ, "NUNATAK_JAVA_OPTIONS": "-Xmx700m"},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def require_cli(self, *arguments: str | Path) -> str:
        """Returns the output of a command that must succeed."""
        result = self.run_cli(*arguments)
        require_condition(result.returncode == 0, f"{arguments[0]} failed: {result.stdout!r}")
        return result.stdout

    def load_triples(self, node: Node, prefix: str, triple_count: int) -> None:
        """Loads triples whose subjects and objects contain prefix."""
        path = self.directory / f"{prefix}.nt"
        path.write_text(
            "".join(
                f'<urn:{prefix}:{index // 4:x}> <urn:p{index % 4}> "{prefix} value {index}" .\n'
                for index in range(triple_count)
            )
        )
        self.require_cli("load", "--endpoint", node.url, path)


def start_nodes(nodes: Sequence[Node]) -> None:
    """Starts the nodes of a new cluster."""
    for node in nodes:
        node.start_process()
    nodes[0].initialize_cluster()
    require_settled(nodes)


def require_settled(nodes: Sequence[Node]) -> None:
    require_condition(
        wait_until(lambda: all(node.is_settled() for node in nodes), START_TIMEOUT_SECONDS),
        f"the cluster did not settle within {START_TIMEOUT_SECONDS} s",
    )


def split_by_leadership(nodes: Sequence[Node]) -> tuple[Node, list[Node]]:
    """Returns the leader and the other nodes."""
    leader_address = nodes[0].get_status()["leader"]
    leader = next(node for node in nodes if node.address == leader_address)
    return leader, [node for node in nodes if node is not leader]
