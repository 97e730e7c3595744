"""A stalled copy-dir on one node blocks no load through other nodes."""

import random
import time
from contextlib import nullcontext

from clients import run_clients
from harness import Harness, start_nodes
from loop_device import LoopDevice
from node import Node
from preconditions import require_condition, wait_until

BASE_TRIPLE_COUNT = 200_000
LOAD_TRIPLE_COUNT = 60_000


def format_object(index: int) -> str:
    return f'"value {index * 2654435761:x}"'


def create_document(first_index: int, triple_count: int) -> str:
    return "".join(
        f"<http://e/s/{index}> <http://e/p{index % 5}> {format_object(index)} .\n"
        for index in range(first_index, first_index + triple_count)
    )


def get_copy_bytes(node: Node) -> float:
    return node.read_metric("nunatak_copies_statement_bytes") or 0


def send_lookup(node: Node) -> None:
    index = random.randrange(BASE_TRIPLE_COUNT)
    pattern = random.choice([f"<http://e/s/{index}> ?p ?o", f"?s ?p {format_object(index)}"])
    node.send_query(f"SELECT * {{ {pattern} }}")
    time.sleep(0.002)


def send_update_and_scan(node: Node) -> None:
    node.send_update(f"INSERT DATA {{ <http://e/{random.getrandbits(128):x}> <http://e/q> 1 }}")
    node.send_query("SELECT (COUNT(*) AS ?c) { ?s <http://e/p1> ?o FILTER(STRLEN(?o) > 3) }")
    time.sleep(0.5)


def run_test(harness: Harness) -> None:
    nodes = harness.create_nodes(5, ["--max-range-size", "512k", "--max-local-copy-size", "200m"])
    devices = {
        node: LoopDevice(
            harness.directory / f"{node.host}-copies", "20G", ["-J", "size=16", "-N", "20000"]
        )
        for node in nodes
    }
    for node, device in devices.items():
        node.add_options("--copy-dir", str(device.mount_point / "copies"))
    start_nodes(nodes)
    loading_node, *others = nodes
    loading_node.commit_upload(create_document(0, BASE_TRIPLE_COUNT))
    with run_clients(nodes * 2, send_lookup):
        has_copies = wait_until(lambda: any(map(get_copy_bytes, others)), 50)
    require_condition(has_copies, "no node has read copies")

    device = devices[max(others, key=get_copy_bytes)]
    stall = nullcontext() if harness.is_control else device.freeze_writes()
    with stall, run_clients(nodes, send_update_and_scan):
        for load_index in range(3):
            first_index = BASE_TRIPLE_COUNT + load_index * LOAD_TRIPLE_COUNT
            response = loading_node.send_upload(create_document(first_index, LOAD_TRIPLE_COUNT))
            assert response.is_successful(), f"a load through another node got {response}"
