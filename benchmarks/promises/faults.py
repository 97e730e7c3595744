"""Starts the node processes of a local cluster and injects faults into them."""

import http.client
import random
import re
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

from clients import HOST, Client, Workload
from history import MARKER_GROUP, Failure, Fault, HistoryWriter

RECOVERY_TIMEOUT_SECONDS = 240
SCRUB_SECONDS = 10
MAX_REQUESTS = 128
VICTIM_KINDS = ["leader", "delegate", "both", "any", "majority"]
FAULT_KINDS = [
    *(f"{action}:{victims}" for action in ("kill", "pause") for victims in VICTIM_KINDS),
    *("kill:all", "throttle:any", "throttle:delegate", "throttle:leader"),
    *("flood:any", "flood:leader", "wipe:any", "wipe:delegate"),
    *("rollback:leader", "rollback:delegate", "damage:any", "damage:leader"),
    *["damage_copies:any"] * 3,
]


def wait_until(condition: Callable[[], bool]) -> bool:
    """Returns whether `condition` became true within RECOVERY_TIMEOUT_SECONDS."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def damage_files(directory: Path, file_count: int) -> None:
    """Deletes, truncates or flips bits in up to `file_count` random files under `directory`."""
    with suppress(FileNotFoundError):  # A running node deletes files concurrently.
        paths = [path for path in directory.rglob("*") if path.is_file() and path.stat().st_size]
        damage = random.choice(["delete", "truncate", "flip", "flip"])
        for path in random.sample(paths, min(file_count, len(paths))):
            print(f"  {damage} {path}", flush=True)
            size = path.stat().st_size
            if damage == "delete":
                path.unlink()
                continue
            with path.open("r+b") as file:
                if damage == "truncate":
                    file.truncate(random.randrange(size))
                    continue
                for offset in random.sample(range(size), 1 + size // 20_000):
                    file.seek(offset)
                    value = int.from_bytes(file.read(1), "big") ^ (1 << random.randrange(8))
                    file.seek(offset)
                    file.write(bytes([value]))


class Cluster:
    """The node processes. A node that exits by itself is restarted."""

    def __init__(self, workload: Workload, history: HistoryWriter, options: list[str]) -> None:
        self.workload = workload
        self.history = history
        self.options = options
        self.indexes = list(range(len(workload.ports)))
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.damaged_index: int | None = None
        self.lock = threading.RLock()
        threading.Thread(target=self.supervise_nodes, daemon=True).start()

    def get_directory(self, index: int) -> Path:
        return self.workload.directory / f"node-{index}"

    def start_nodes(self, indexes: list[int]) -> None:
        for index in indexes:
            command = [
                self.workload.launcher,
                "server",
                f"--data-dir={self.get_directory(index)}",
                f"--port={self.workload.ports[index]}",
                "--join=" + ",".join(f"{HOST}:{port}" for port in self.workload.ports),
                f"--max-requests={MAX_REQUESTS}",
                *self.options,
            ]
            with self.lock, self.get_directory(index).with_suffix(".log").open("ab") as log:
                self.processes[index] = subprocess.Popen(
                    command, stdout=log, stderr=log, cwd=self.workload.directory
                )

    def initialize_cluster(self) -> None:
        endpoint = f"--endpoint={HOST}:{self.workload.ports[0]}"
        subprocess.run([self.workload.launcher, "cluster", "init", endpoint], check=True)

    def kill_nodes(self, indexes: list[int]) -> None:
        with self.lock:
            self.signal_nodes(indexes, signal.SIGKILL)
            for index in indexes:
                self.processes.pop(index).wait()

    def signal_nodes(self, indexes: list[int], signal_number: int) -> None:
        for index in indexes:
            self.processes[index].send_signal(signal_number)

    def supervise_nodes(self) -> None:
        while True:
            time.sleep(1)
            with self.lock:
                for index, process in list(self.processes.items()):
                    if process.poll() is None:
                        continue
                    message = f"{time.strftime('%T')} node {index} exited: {process.returncode}"
                    print(message, flush=True)
                    if index != self.damaged_index or process.returncode != 70:
                        self.history.append(Failure(message))
                    self.start_nodes([index])

    def fetch_text(self, index: int, target: str) -> str | None:
        """Returns the body of a 200 response, or None."""
        port = self.workload.ports[index]
        with (
            suppress(OSError, http.client.HTTPException),
            closing(http.client.HTTPConnection(HOST, port, timeout=5)) as connection,
        ):
            connection.request("GET", target)
            response = connection.getresponse()
            return response.read().decode() if response.status == 200 else None
        return None

    def fetch_metric(self, name: str) -> list[int]:
        """Returns the metric's value on each node, with 0 for a node that does not answer."""
        texts = [self.fetch_text(index, "/metrics") or "" for index in self.indexes]
        matches = [re.search(rf"^{name} (\S+)", text, re.MULTILINE) for text in texts]
        return [int(float(match[1])) if match else 0 for match in matches]

    def wait_for_health(self, target: str) -> None:
        def is_healthy() -> bool:
            return all(self.fetch_text(index, target) is not None for index in self.indexes)

        if not wait_until(is_healthy):
            raise TimeoutError(f"{target} is not 200 after {RECOVERY_TIMEOUT_SECONDS} s")

    def choose_victims(self, victim_kind: str) -> tuple[str, list[int]]:
        """Returns the kind and the nodes. The kind is "leader" if there is no delegate."""
        counts = {"any": 1, "majority": (len(self.indexes) + 1) // 2, "all": len(self.indexes)}
        if victim_kind in counts:
            return victim_kind, random.sample(self.indexes, counts[victim_kind])
        leader_flags = self.fetch_metric("nunatak_leader")
        leader = leader_flags.index(max(leader_flags))
        log = self.get_directory(leader).with_suffix(".log").read_text(errors="replace")
        delegations = re.findall(r"delegating snapshots to (.*)", log)
        if victim_kind == "leader" or not delegations:
            return "leader", [leader]
        internal_port = random.choice(re.findall(r"port=(\d+)", delegations[-1]))
        delegate = self.workload.ports.index(int(internal_port) - 1000)
        return victim_kind, [delegate] if victim_kind == "delegate" else [leader, delegate]

    def inject_fault(self, kind: str) -> None:
        action, victim_kind = kind.split(":")
        loses_data = action in ("wipe", "rollback", "damage")
        self.wait_for_health("/health?settled" if loses_data else "/health")
        victim_kind, victims = self.choose_victims(victim_kind)
        copy_sizes = self.fetch_metric("nunatak_copies_statement_bytes")
        if action == "damage_copies":
            victims = random.choices(self.indexes, [size + 1 for size in copy_sizes])
        seconds = random.choice([0.3, 1.5, 4, 10])
        print(time.strftime("%T"), action, victim_kind, victims, f"{seconds} s;", end=" ")
        print("KiB of read copies:", [size >> 10 for size in copy_sizes], flush=True)
        stops_majority = 2 * len(victims) >= len(self.indexes)
        fault = Fault(f"{action}:{victim_kind}", victims, time.monotonic(), 0, stops_majority)
        getattr(self, f"inject_{action}")(fault, seconds)
        fault.end_time = fault.end_time or time.monotonic()
        self.history.append(fault)
        if loses_data:
            self.wait_for_health("/health?settled")

    def inject_kill(self, fault: Fault, seconds: float) -> None:
        self.kill_nodes(fault.node_indexes)
        fault.start_time = time.monotonic()
        time.sleep(seconds)
        fault.end_time = time.monotonic()
        self.start_nodes(fault.node_indexes)

    def inject_pause(self, fault: Fault, seconds: float) -> None:
        """Also queues queries at the paused nodes, which they serve with their stale state."""
        self.signal_nodes(fault.node_indexes, signal.SIGSTOP)
        time.sleep(0.1)  # Signals are delivered asynchronously.
        fault.start_time = time.monotonic()
        time.sleep(seconds)
        targets = fault.node_indexes * 20
        with ThreadPoolExecutor(len(targets)) as pool:
            reads = pool.map(lambda index: self.create_client().run_read(index), targets)
            time.sleep(0.05)
            fault.end_time = time.monotonic()
            self.signal_nodes(fault.node_indexes, signal.SIGCONT)
            list(reads)

    def inject_throttle(self, fault: Fault, seconds: float) -> None:
        deadline = time.monotonic() + seconds + 2
        while time.monotonic() < deadline:
            self.signal_nodes(fault.node_indexes, signal.SIGSTOP)
            time.sleep(random.uniform(0.05, 0.4))
            self.signal_nodes(fault.node_indexes, signal.SIGCONT)
            time.sleep(random.uniform(0.01, 0.1))

    def inject_flood(self, fault: Fault, seconds: float) -> None:
        deadline = time.monotonic() + seconds + 2

        def send_queries(index: int) -> None:
            client = self.create_client()
            while time.monotonic() < deadline:
                client.read_group(MARKER_GROUP, "join", [], node_index=index)
                client.run_read(index)

        with ThreadPoolExecutor(3 * MAX_REQUESTS) as pool:
            list(pool.map(send_queries, fault.node_indexes * 3 * MAX_REQUESTS))

    def inject_wipe(self, fault: Fault, _seconds: float) -> None:
        self.kill_nodes(fault.node_indexes)
        shutil.rmtree(self.get_directory(fault.node_indexes[0]))
        self.start_nodes(fault.node_indexes)

    def inject_rollback(self, fault: Fault, seconds: float) -> None:
        directory = self.get_directory(fault.node_indexes[0])
        self.signal_nodes(fault.node_indexes, signal.SIGSTOP)
        time.sleep(0.1)
        shutil.copytree(directory, directory.with_suffix(".old"))
        self.signal_nodes(fault.node_indexes, signal.SIGCONT)
        time.sleep(seconds + 1)
        self.kill_nodes(fault.node_indexes)
        shutil.rmtree(directory)
        directory.with_suffix(".old").rename(directory)
        self.start_nodes(fault.node_indexes)

    def inject_damage(self, fault: Fault, seconds: float) -> None:
        """Damages files while the node runs, and others while it is down."""
        self.damaged_index = fault.node_indexes[0]
        damage_files(self.get_directory(self.damaged_index), 6)
        time.sleep(seconds)
        self.kill_nodes(fault.node_indexes)
        damage_files(self.get_directory(self.damaged_index), 6)
        self.start_nodes(fault.node_indexes)
        self.wait_for_health("/health")
        time.sleep(1.5 * SCRUB_SECONDS)  # The guarantees cover one damaged disk between repairs.

    def inject_damage_copies(self, fault: Fault, _seconds: float) -> None:
        for directory in self.get_directory(fault.node_indexes[0]).glob("**/read-copies"):
            damage_files(directory, random.choice([2, 100]))

    def create_client(self) -> Client:
        return Client(self.workload, self.history)
