"""Reads the counters of a host and its nodes."""

import contextlib
import fcntl
import math
import os
import re
import shutil
import socket
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from nodes import Client, LocalNode

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
SIOCGIFADDR = 0x8915
METRIC_PATTERN = re.compile(r"^nunatak_(.*) (\S+)$", re.MULTILINE)
COUNTER_PATTERN = re.compile(r"\w+_(total|sum|count|bucket)(\{.*)?")
PHASE_METRIC = "commit_phase_seconds"
PHASE_SAMPLE_INTERVAL_SECONDS = 10

# Values by name, of which "time" is in epoch seconds. All but "free_bytes" only increase.
Sample = dict[str, float]


def read_cpu_seconds(stat_file: Path) -> tuple[str, float]:
    """Returns the name of a thread or process without its numbers, and its CPU time."""
    head, _, tail = stat_file.read_text().rpartition(")")
    user_ticks, system_ticks = tail.split()[11:13]
    group = re.sub(r"[-#\d]+$", "", head.partition("(")[2])
    return group, (int(user_ticks) + int(system_ticks)) / TICKS_PER_SECOND


def read_run_queue_seconds(thread_directory: Path) -> float:
    """Returns the time for which a thread was runnable without a core."""
    try:
        return int((thread_directory / "schedstat").read_text().split()[1]) / 1e9
    except (FileNotFoundError, ProcessLookupError):
        return 0


def sample_cores() -> Sample:
    """Returns the core-seconds of this host by their use."""
    ticks = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
    user, nice, system, idle, io_wait, interrupts, soft_interrupts, stolen = (
        int(count) / TICKS_PER_SECOND for count in ticks
    )
    return {
        "computing": user + nice,
        "kernel": system + interrupts + soft_interrupts,
        "disk": io_wait,
        "withheld": stolen,
        "idle": idle,
    }


def find_interface(host: str) -> str | None:
    """Returns the network interface whose first address is that of `host`."""
    address = socket.inet_aton(socket.gethostbyname(host))
    with socket.socket(type=socket.SOCK_DGRAM) as handle:
        for _, name in socket.if_nameindex():
            with contextlib.suppress(OSError):
                response = fcntl.ioctl(handle, SIOCGIFADDR, name.encode().ljust(40, b"\0"))
                if response[20:24] == address:
                    return name
    return None


def sample_interfaces(name: str | None) -> Sample:
    """Counts on all interfaces if `name` is None. Over a tunnel, that counts each packet again."""
    rows = [
        line.replace(":", " ").split()
        for line in Path("/proc/net/dev").read_text().splitlines()[2:]
    ]
    rows = [row for row in rows if name in (None, row[0])]
    return {
        "sent_bytes": sum(int(row[9]) for row in rows),
        "sent_packets": sum(int(row[10]) for row in rows),
    }


def sample_host(directory: Path) -> Sample:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    lines += Path("/proc/net/netstat").read_text().splitlines()
    network = {
        names.split()[0] + name: value
        for names, values in zip(lines[::2], lines[1::2])
        for name, value in zip(names.split(), values.split())
    }
    disks = [file.read_text().split() for file in Path("/sys/block").glob("[nsvx]*/stat")]
    return sample_cores() | {
        "time": time.time(),
        "retransmitted_packets": int(network["Tcp:RetransSegs"]),
        "tcp_timeouts": int(network["TcpExt:TCPTimeouts"]),
        "read_bytes": sum(int(fields[2]) for fields in disks) * SECTOR_BYTES,
        "written_bytes": sum(int(fields[6]) for fields in disks) * SECTOR_BYTES,
        "free_bytes": shutil.disk_usage(directory).free,
    }


class NodeSampler:
    """Accumulates the CPU time of a node, also across ended threads and restarts."""

    def __init__(self, node: LocalNode) -> None:
        self.node = node
        self.process_samples: list[Sample] = []
        self.thread_samples: list[Sample] = []
        self.wait_samples: list[Sample] = []
        self._wait_totals: defaultdict[str, float] = defaultdict(float)
        self._previous_seconds: dict[Path, float] = {}
        self._process_total = 0.0
        self._thread_totals: defaultdict[str, float] = defaultdict(float)

    def add_sample(self, includes_threads: bool) -> None:
        directory = Path(f"/proc/{self.node.find_process_id()}")
        self._process_total += self._read_increase(directory / "stat")[1]
        self.process_samples.append({"time": time.time(), "cpu": self._process_total})
        if includes_threads:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                for thread in os.listdir(directory / "task"):
                    group, seconds = self._read_increase(directory / "task" / thread / "stat")
                    if seconds:
                        self._thread_totals[group] += seconds
                        self._wait_totals[group] += self._read_wait(directory / "task" / thread)
            totals = {group: round(seconds, 2) for group, seconds in self._thread_totals.items()}
            self.thread_samples.append(totals | {"time": time.time()})
            waits = {group: round(seconds, 2) for group, seconds in self._wait_totals.items()}
            self.wait_samples.append(waits | {"time": time.time()})

    def _read_wait(self, thread_directory: Path) -> float:
        seconds = read_run_queue_seconds(thread_directory)
        increase = seconds - self._previous_seconds.get(thread_directory, 0)
        self._previous_seconds[thread_directory] = seconds
        return max(0.0, increase)

    def _read_increase(self, stat_file: Path) -> tuple[str, float]:
        try:
            group, seconds = read_cpu_seconds(stat_file)
        except (FileNotFoundError, ProcessLookupError):
            return "", 0
        increase = seconds - self._previous_seconds.get(stat_file, 0)
        self._previous_seconds[stat_file] = seconds
        return group, increase


@contextlib.contextmanager
def record_samples(
    directory: Path,
    own_host: str,
    nodes: list[LocalNode],
    interval_seconds: float,
    follows_threads: bool,
    result: dict[str, Any],
) -> Iterator[None]:
    """Adds samples of the duration of the block to `result`.

    Without `follows_threads`, threads are read only at its start and its end.
    """
    samplers = [NodeSampler(node) for node in nodes]
    interface = find_interface(own_host)
    host_samples: list[Sample] = []
    stop_event = threading.Event()

    def add_samples(includes_threads: bool) -> None:
        host_samples.append(sample_host(directory) | sample_interfaces(interface))
        for sampler in samplers:
            sampler.add_sample(includes_threads)

    def run_sampler() -> None:
        while not stop_event.wait(interval_seconds):
            add_samples(follows_threads)

    add_samples(True)
    thread = threading.Thread(target=run_sampler, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()
        add_samples(True)
        result["samples"] = host_samples
        result["node_samples"] = {
            str(sampler.node.address): {
                "process": sampler.process_samples,
                "threads": sampler.thread_samples,
                "waits": sampler.wait_samples,
            }
            for sampler in samplers
        }


@dataclass(frozen=True)
class MetricSample:
    seconds: float
    values: dict[str, float]


def fetch_metrics(client: Client, node: LocalNode) -> MetricSample | None:
    """Returns None if the node does not answer."""
    try:
        text = client.fetch_text(node.address, "/metrics")
    except OSError:
        return None
    values = {
        name: float(value)
        for name, value in METRIC_PATTERN.findall(text)
        if ("_bucket{" not in name or name.startswith(PHASE_METRIC)) and math.isfinite(float(value))
    }
    return MetricSample(time.monotonic(), values)


def compare_metrics(first: MetricSample, last: MetricSample) -> dict[str, Any]:
    increases, gauges = {}, {}
    for name, value in last.values.items():
        if not COUNTER_PATTERN.fullmatch(name):
            gauges[name] = value
        elif (increase := value - first.values.get(name, 0)) > 0:
            increases[name] = increase
    return {"seconds": last.seconds - first.seconds, "increases": increases, "gauges": gauges}


@contextlib.contextmanager
def record_metrics(
    client: Client, nodes: list[LocalNode], result: dict[str, Any]
) -> Iterator[None]:
    """Adds the metrics of the nodes that answer before and after the block, and do not restart."""

    def fetch_all() -> list[tuple[int | None, MetricSample | None]]:
        with ThreadPoolExecutor() as executor:
            return list(
                executor.map(
                    lambda node: (node.find_process_id(), fetch_metrics(client, node)), nodes
                )
            )

    stop_event = threading.Event()
    phase_samples: list[Sample] = []

    def sample_phases() -> None:
        """Adds the increases of the commit phases in each interval, with the time of its end."""
        previous_samples = first_samples
        while not stop_event.wait(PHASE_SAMPLE_INTERVAL_SECONDS):
            samples = fetch_all()
            for (first_id, first), (last_id, last) in zip(previous_samples, samples):
                if first and last and first_id == last_id:
                    increases = compare_metrics(first, last)["increases"].items()
                    phase_samples.append(
                        {name: value for name, value in increases if name.startswith(PHASE_METRIC)}
                        | {"time": time.time()}
                    )
            previous_samples = samples

    first_samples = fetch_all()
    thread = threading.Thread(target=sample_phases, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()
        result["phase_samples"] = phase_samples
        result["metrics"] = {
            str(node.address): compare_metrics(first, last)
            for node, (first_id, first), (last_id, last) in zip(nodes, first_samples, fetch_all())
            if first and last and first_id == last_id
        }


def measure_free_core_share(seconds: float) -> float:
    """Keeps all cores busy, and returns the share of them that this host was given."""
    core_count = len(os.sched_getaffinity(0))
    command = [sys.executable, "-c", "while True: pass"]
    processes = [subprocess.Popen(command) for _ in range(core_count)]
    try:
        first = sample_cores()
        time.sleep(seconds)
        return 1 - (sample_cores()["withheld"] - first["withheld"]) / seconds / core_count
    finally:
        for process in processes:
            process.kill()
            process.wait()
