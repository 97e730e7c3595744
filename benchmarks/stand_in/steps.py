"""One host's part of each step."""

import functools
import json
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import workloads
from barrier import Barrier
from counters import CounterInterval
from network_floor import measure_floor
from nodes import Client, LocalNode, wait_until
from options import Options
from workloads import WORKLOADS

# The time that a driver needs before its warm-up begins.
DRIVER_START_SECONDS = 2

# The time in which a host delivers its result after the deadline of a step.
RESULT_GRACE_SECONDS = 30

STATUS_INTERVAL_SECONDS = 3

Result = dict[str, Any]


class Host:
    """The steps add their figures to `result`, so a failed step keeps those that it has."""

    def __init__(self, options: Options, barrier: Barrier) -> None:
        self._options = options
        self._barrier = barrier
        self._client = Client(options)
        self._first_node = options.list_nodes()[0]
        self._is_collector = options.own_host == options.list_participants()[0]
        self._nodes = [
            LocalNode(options, address)
            for address in options.list_nodes()
            if address.host == options.own_host
        ]

    def select_victims(self, step: str) -> list[str]:
        select_victims = WORKLOADS[step].select_victims if step in WORKLOADS else None
        if not select_victims or not self._is_collector:
            return []
        return select_victims(json.loads(self._client.fetch_text(self._first_node, "/status")))

    def run_step(self, step: str, victims: list[str], deadline: float) -> Result:
        result: Result = {"problems": []}
        tasks: list[Callable[[], None]]
        if step == "start":
            tasks = [lambda: self._start_nodes(deadline)]
        elif step == "stop":
            tasks = [lambda: self._stop_nodes(deadline)]
        elif step == "load":
            tasks = [lambda: self._load_graph(result, deadline)]
        else:
            tasks = self._create_driver_tasks(step, victims, result, deadline)
            if self._nodes:
                tasks += self._create_node_tasks(step, victims, result, deadline)
            if step == "repair" and self._is_collector:
                tasks.append(lambda: self._measure_repair(victims[0], result, deadline))
        with ThreadPoolExecutor(len(tasks) + 1) as executor:
            for future in [executor.submit(task) for task in tasks]:
                if error := future.exception():
                    result["problems"].append(f"{type(error).__name__}: {error}")
        result["problems"] += [
            f"{node.address} has exited; see {node.log_file}"
            for node in self._nodes
            if step != "stop" and str(node.address) not in victims and not node.find_process_id()
        ]
        return result

    def _start_nodes(self, deadline: float) -> None:
        for node in self._nodes:
            node.start_process()
        if self._is_collector and not any(self._options.directory.glob("results/*-start.json")):
            self._client.run_command(workloads.create_init_command(self._options), "init", deadline)
        for node in self._nodes:
            is_ready = functools.partial(self._client.is_successful, node.address, "/health")
            wait_until(is_ready, deadline, f"{node.address} is ready")
        if self._is_collector:
            wait_until(self._is_complete, deadline, "all nodes have joined and settled")

    def _is_complete(self) -> bool:
        if not self._client.is_successful(self._first_node, "/health?settled"):
            return False
        status = json.loads(self._client.fetch_text(self._first_node, "/status"))
        return len(status["nodes"]) >= len(self._options.list_nodes())

    def _stop_nodes(self, deadline: float) -> None:
        for node in self._nodes:
            node.send_signal(signal.SIGTERM)
        try:
            wait_until(
                lambda: not any(node.find_process_id() for node in self._nodes),
                deadline,
                "the nodes have stopped",
            )
        finally:
            for node in self._nodes:
                node.send_signal(signal.SIGKILL)

    def _list_storage_hosts(self) -> list[str]:
        """Returns all hosts if the status is unavailable."""
        try:
            nodes = json.loads(self._client.fetch_text(self._first_node, "/status"))["nodes"]
        except OSError:
            return self._options.hosts
        return sorted({node["address"].rpartition(":")[0] for node in nodes if node["rangeCount"]})

    def _load_graph(self, result: Result, deadline: float) -> None:
        """Every host measures its nodes until all loaders have ended."""
        options, barrier = self._options, self._barrier
        # A new name lets a failed step be repeated.
        plan = [f"base-{time.time_ns()}", self._list_storage_hosts()] if self._is_collector else []
        name, hosts = barrier.exchange_values(plan, deadline - time.monotonic())[barrier.collector]
        interval = None
        try:
            interval = CounterInterval(self._client, self._nodes) if self._nodes else None
            if options.own_host in hosts:
                node = self._nodes[0].address
                command = workloads.create_base_load_command(options, node, hosts, name)
                self._client.run_command(command, "load", deadline)
        finally:
            remaining_seconds = max(0.0, deadline - time.monotonic())
            barrier.exchange_values(None, remaining_seconds + RESULT_GRACE_SECONDS)
            if interval:
                result.update(interval.compute_rates())

    def _measure_repair(self, victim: str, result: Result, deadline: float) -> None:
        """Records the time from the detection of the kill until no range depends on `victim`."""
        node = next(node for node in self._options.list_nodes() if str(node) != victim)

        def fetch_list(name: str) -> Any:
            return json.loads(self._client.fetch_text(node, "/status"))[name]

        def is_unreachable() -> bool:
            return any(n["address"] == victim and not n["reachable"] for n in fetch_list("nodes"))

        def is_repaired() -> bool:
            return all(victim not in key_range["voters"] for key_range in fetch_list("ranges"))

        wait_until(is_unreachable, deadline, f"{victim} is unreachable", STATUS_INTERVAL_SECONDS)
        start = time.monotonic()
        wait_until(is_repaired, deadline, f"{victim} has no range", STATUS_INTERVAL_SECONDS)
        result["repair_seconds"] = time.monotonic() - start

    def _create_driver_tasks(
        self, step: str, victims: list[str], result: Result, deadline: float
    ) -> list[Callable[[], None]]:
        options = self._options
        survivors = [node for node in options.list_nodes() if str(node) not in victims]

        def run_driver(name: str, command: str, json_file: Path) -> None:
            json_file.unlink(missing_ok=True)
            try:
                self._client.run_command(command, f"{step}-{name}", deadline)
            finally:
                if json_file.exists():
                    result[name] = json.loads(json_file.read_text())

        tasks: list[Callable[[], None]] = []
        if options.own_host in options.drivers:
            file = options.directory / "driver.json"
            command = workloads.create_driver_command(options, WORKLOADS[step], survivors, file)
            if command:
                tasks.append(functools.partial(run_driver, "driver", command, file))
        if options.own_host == options.drivers[-1] and WORKLOADS[step].has_load:
            file = options.directory / "loader.json"
            command = workloads.create_nightly_load_command(options, survivors[-1], file)
            tasks.append(functools.partial(run_driver, "loader", command, file))
        return tasks

    def _create_node_tasks(
        self, step: str, victims: list[str], result: Result, deadline: float
    ) -> list[Callable[[], None]]:
        options = self._options
        delay = options.warmup + DRIVER_START_SECONDS if WORKLOADS[step].streams else 0
        seconds = max(1, options.duration - DRIVER_START_SECONDS)

        def measure_counters() -> None:
            time.sleep(delay)
            interval = CounterInterval(self._client, self._nodes)
            time.sleep(seconds)
            result.update(interval.compute_rates())

        def measure_network() -> None:
            time.sleep(delay)
            peers = [host for host in options.hosts if host != options.own_host]
            result["floor"] = measure_floor(peers, options.get_floor_port(), seconds)

        def kill_victims() -> None:
            time.sleep(delay + seconds / 3)
            for node in self._nodes:
                if str(node.address) in victims:
                    node.send_signal(signal.SIGKILL)

        def run_profiler() -> None:
            if options.profiler and (process_id := self._nodes[0].find_process_id()):
                time.sleep(delay)
                command = f"{options.profiler} {step} {process_id}"
                self._client.run_command(command, "profiler", deadline)

        return [measure_counters, measure_network, kill_victims, run_profiler]
