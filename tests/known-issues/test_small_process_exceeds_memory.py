"""Under heavy requests, the process of the smallest node exceeds its memory setting."""

import subprocess
import sys
import time
from pathlib import Path

from harness import Harness, start_nodes
from node import Node
from preconditions import require_condition

MIX_SCRIPT_PATH = Path(__file__).resolve().parents[2] / "benchmarks" / "request_mixes.py"
HOST = "127.0.0.1"
LIMIT_MEBIBYTES = 256


def read_anonymous_mebibytes(node: Node) -> int:
    lines = Path(f"/proc/{node.get_process_id()}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("RssAnon:")) >> 10


def run_test(harness: Harness) -> None:
    backup_root, graph_path = harness.directory / "backups", harness.directory / "graph.nt"
    backup_root.mkdir()
    options = ["--memory", f"{LIMIT_MEBIBYTES}m", "--backup-roots", str(backup_root)]
    node = Node(harness.launcher, harness.directory / "data", HOST, f"{HOST}:{Node.PORT}", options)
    start_nodes([node])
    harness.require_cli("generate", "--triples", "200000", "--output", graph_path)
    harness.require_cli("load", "--endpoint", node.url, graph_path)

    kinds = ["resource"] if harness.is_control else []
    arguments = [str(Node.PORT), "1", "60", str(backup_root), "1", *kinds]
    peak_mebibytes = 0
    with subprocess.Popen([sys.executable, MIX_SCRIPT_PATH, *arguments]) as mixes:
        while mixes.poll() is None:
            peak_mebibytes = max(peak_mebibytes, read_anonymous_mebibytes(node))
            time.sleep(0.2)

    assert peak_mebibytes <= LIMIT_MEBIBYTES, f"the process has reached {peak_mebibytes} MiB"
    require_condition(mixes.returncode == 0, "the requests have failed")
