"""Slow links between nodes, and their effect on leaders."""

from collections.abc import Sequence

from node import Node
from preconditions import run_command


def limit_links(nodes: Sequence[Node]) -> None:
    """Limits what each node sends to 40 Mbit/s."""
    commands = [
        "ip link set lo mtu 1500 gso_max_size 8000",
        "tc qdisc add dev lo root handle 1: htb",
    ]
    for class_number, node in enumerate(nodes, start=1):
        class_id = f"1:{class_number}"
        commands += [
            f"tc class add dev lo parent 1: classid {class_id} htb rate 40mbit quantum 8000",
            f"tc qdisc add dev lo parent {class_id} bfifo limit 100000",
            f"tc filter add dev lo protocol ip u32 match ip src {node.host} flowid {class_id}",
        ]
    for command in commands:
        run_command(*command.split())


def count_resignations(nodes: Sequence[Node]) -> int:
    return sum(node.read_log().count("No longer leading") for node in nodes)
