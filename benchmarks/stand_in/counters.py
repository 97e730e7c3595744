"""Reads the counters of a host and its nodes, and computes their rates over an interval."""

import contextlib
import math
import os
import re
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from nodes import Client, LocalNode

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
METRIC_PATTERN = re.compile(r"^nunatak_(.*) (\S+)$", re.MULTILINE)
COUNTER_PATTERN = re.compile(r"\w+_(total|sum|count)(\{.*)?")


@dataclass(frozen=True)
class NodeSample:
    seconds: float
    metrics: dict[str, float]
    cpu_seconds: float
    threads: dict[str, tuple[str, float]]


def read_cpu_seconds(stat_file: Path) -> tuple[str, float]:
    """Returns the name of a thread or process without its numbers, and its CPU time."""
    head, _, tail = stat_file.read_text().rpartition(")")
    user_ticks, system_ticks = tail.split()[11:13]
    group = re.sub(r"[-#\d]+$", "", head.partition("(")[2])
    return group, (int(user_ticks) + int(system_ticks)) / TICKS_PER_SECOND


def sample_node(client: Client, node: LocalNode) -> NodeSample | None:
    """Returns None if the node does not answer."""
    process_directory = Path(f"/proc/{node.find_process_id()}")
    try:
        text = client.fetch_text(node.address, "/metrics")
        _, cpu_seconds = read_cpu_seconds(process_directory / "stat")
    except OSError:
        return None
    seconds = time.monotonic()
    threads = {}
    for stat_file in process_directory.glob("task/*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            threads[stat_file.parent.name] = read_cpu_seconds(stat_file)
    metrics = {
        name: float(value)
        for name, value in METRIC_PATTERN.findall(text)
        if "_bucket{" not in name and math.isfinite(float(value))
    }
    return NodeSample(seconds, metrics, cpu_seconds, threads)


def compare_samples(first: NodeSample, last: NodeSample) -> dict[str, Any]:
    seconds = last.seconds - first.seconds
    cores: defaultdict[str, float] = defaultdict(float)
    for thread_id, (group, cpu_seconds) in last.threads.items():
        cores[group] += (cpu_seconds - first.threads.get(thread_id, (group, 0.0))[1]) / seconds
    process_cores = (last.cpu_seconds - first.cpu_seconds) / seconds
    cores["ended threads"] = max(0.0, process_cores - sum(cores.values()))
    increases, gauges = {}, {}
    for name, value in last.metrics.items():
        if not COUNTER_PATTERN.fullmatch(name):
            gauges[name] = value
        elif increase := value - first.metrics.get(name, 0):
            increases[name] = increase
    return {"seconds": seconds, "cores": cores, "increases": increases, "gauges": gauges}


def sample_host() -> dict[str, float]:
    fields = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, _, _, interrupts, soft_interrupts, stolen = map(int, fields)
    lines = Path("/proc/net/snmp").read_text().splitlines()
    lines += Path("/proc/net/netstat").read_text().splitlines()
    network = {
        names.split()[0] + name: value
        for names, values in zip(lines[::2], lines[1::2])
        for name, value in zip(names.split(), values.split())
    }
    return {
        "seconds": time.monotonic(),
        "busy_cores": (user + nice + system + interrupts + soft_interrupts) / TICKS_PER_SECOND,
        "stolen_cores": stolen / TICKS_PER_SECOND,
        "segments": int(network["Tcp:OutSegs"]) + int(network["Tcp:InSegs"]),
        "sent_bytes": int(network["IpExt:OutOctets"]),
    }


class CounterInterval:
    """The interval from this object's creation to `compute_rates`."""

    def __init__(self, client: Client, nodes: list[LocalNode]) -> None:
        self._client = client
        self._nodes = nodes
        self._node_samples = self._sample_nodes()
        self._host_sample = sample_host()

    def compute_rates(self) -> dict[str, Any]:
        increases = {name: value - self._host_sample[name] for name, value in sample_host().items()}
        seconds = increases.pop("seconds")
        return {
            "host": {name: value / seconds for name, value in increases.items()},
            "nodes": {
                str(node.address): compare_samples(first, last)
                for node, first, last in zip(self._nodes, self._node_samples, self._sample_nodes())
                if first and last
            },
        }

    def _sample_nodes(self) -> list[NodeSample | None]:
        with ThreadPoolExecutor() as executor:
            return list(executor.map(lambda node: sample_node(self._client, node), self._nodes))
