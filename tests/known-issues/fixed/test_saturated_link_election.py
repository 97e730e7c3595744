"""Large updates that saturate the links between healthy nodes must not end a leadership."""

import random
import re
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from harness import Harness
from node import Node
from preconditions import run_command

CLIENT_COUNT = 16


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


def run_test(harness: Harness) -> None:
    nodes = harness.start_cluster(3)
    if not harness.is_control:
        limit_links(nodes)
    initial_count = count_resignations(nodes)
    deadline = time.monotonic() + 45

    def send_updates(client_index: int) -> None:
        while time.monotonic() < deadline and count_resignations(nodes) == initial_count:
            objects = ",".join(str(random.getrandbits(50)) for _ in range(20_000))
            node = nodes[client_index % len(nodes)]
            node.send_update(f"INSERT DATA {{ <urn:s> <urn:p> {objects} }}")

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(send_updates, range(CLIENT_COUNT)))
    causes = [cause for node in nodes for cause in re.findall(r"cause: (\w+)", node.read_log())]
    assert count_resignations(nodes) == initial_count, f"a leadership ended; causes: {causes}"
