"""A joined replacement fails on one concurrent edit if its loaders read different snapshots.

They do if their common snapshot is collected before they open it. SIGSTOP stands for a long sort.
"""

import itertools
import signal
import subprocess
import time

from clients import run_clients
from harness import Harness
from node import Node
from preconditions import require_condition, wait_until

LOADER_COUNT = 3
PAUSE_SECONDS = 12


def start_loader(harness: Harness, node: Node, shard: int, *options: str) -> subprocess.Popen[str]:
    path = harness.directory / f"part-{shard}.nt"
    path.write_text(f"<urn:s> <urn:p> <urn:o:{shard}> .\n")
    command = [str(harness.launcher), "load", "--endpoint", node.url, "--graph", f"urn:g:{shard}"]
    command += ["--join", "night", "--shard", f"{shard}/{LOADER_COUNT}", *options, str(path)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def count_sorted_sessions(node: Node) -> int:
    return node.send_request("GET", "/status").body.count('"sorted"')


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1, ["--retention", "10m" if harness.is_control else "2s"])
    revisions = itertools.count()

    def edit_graph(node: Node) -> None:
        node.send_update(
            "DELETE WHERE { GRAPH <urn:g:0> { <urn:s> <urn:revision> ?revision } };"
            f"INSERT DATA {{ GRAPH <urn:g:0> {{ <urn:s> <urn:revision> {next(revisions)} }} }}"
        )
        time.sleep(0.2)

    with run_clients([node], edit_graph):
        replacing_loaders = [start_loader(harness, node, shard, "--replace") for shard in (0, 1)]
        is_sorted = wait_until(lambda: count_sorted_sessions(node) == 2, 30)
        require_condition(is_sorted, f"2 loaders did not sort their input: {node.get_status()}")
        time.sleep(1)
        for loader in replacing_loaders:
            loader.send_signal(signal.SIGSTOP)
        adding_loader = start_loader(harness, node, 2)
        is_sorted = wait_until(lambda: count_sorted_sessions(node) == LOADER_COUNT, 30)
        require_condition(is_sorted, "the loader of shard 2 did not sort its input")
        time.sleep(PAUSE_SECONDS)
        for loader in replacing_loaders:
            loader.send_signal(signal.SIGCONT)
            time.sleep(2)
        output, _ = adding_loader.communicate()

    require_condition(adding_loader.returncode == 0 or "was changed after" in output, repr(output))
    assert adding_loader.returncode == 0, f"the replacement failed: {output!r}"
