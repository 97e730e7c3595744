"""One host's part of each step."""

import contextlib
import dataclasses
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import counters
import workloads
from barrier import Barrier
from drivers import Drivers
from faults import Faults, list_slow_nodes, pause_nodes
from network_floor import read_probes
from nodes import Client, LocalNode, wait_until
from options import Options
from workloads import WORKLOADS, LoadPlan

# The time that a driver needs before its warm-up begins.
DRIVER_START_SECONDS = 2

# The time in which a host delivers its result after the deadline of a step.
RESULT_GRACE_SECONDS = 30

CONTENTION_PROBE_SECONDS = 1
SAMPLE_INTERVAL_SECONDS = 1
ANALYTIC_SAMPLE_INTERVAL_SECONDS = 0.1


@dataclasses.dataclass(frozen=True)
class StepPlan:
    """What the collector decides for all hosts."""

    victims: list[str]
    drivers: list[str]
    load: LoadPlan | None


class Host:
    """All hosts make the same calls of the barrier, also if a part of their step fails."""

    def __init__(self, options: Options, barrier: Barrier) -> None:
        self._options = options
        self._barrier = barrier
        self._client = Client(options)
        self._nodes = [
            LocalNode(options, address)
            for address in options.list_nodes()
            if address.host == options.own_host
        ]
        self._result: dict[str, Any] = {"problems": []}
        workload_seconds = options.warmup + options.duration if options.step in WORKLOADS else 0
        self._deadline = time.monotonic() + options.step_timeout + workload_seconds

    def run_step(self) -> dict[str, Any] | None:
        """Returns the results of all hosts, on the collector."""
        options = self._options
        plan = self._agree_on_plan()
        start = time.time()
        if options.step == "start":
            with self._record_problem():
                self._start_nodes()
        elif options.step == "stop":
            with self._record_problem():
                self._stop_nodes()
        elif plan and options.step in WORKLOADS:
            self._run_workload(plan)
        elif plan:
            with pause_nodes(options, self._nodes), self._measure_interval(plan):
                if plan.load:
                    self._run_load(plan.load)
                else:
                    self._wait_for_background_work()
        victims = plan.victims if plan else []
        self._result["problems"] += [
            f"{node.address} has exited; see {node.log_file}"
            for node in self._nodes
            if options.step != "stop"
            and str(node.address) not in victims
            and not node.find_process_id()
        ]
        results = self._barrier.exchange_values(self._result, self._get_barrier_timeout())
        if not self._barrier.is_collector:
            return None
        return {
            "name": options.step,
            "seconds": time.time() - start,
            "collector": options.own_host,
            "victims": victims,
            "drivers": plan.drivers if plan else [],
            "slow_nodes": [str(node) for node in list_slow_nodes(options)],
            "missing_hosts": sorted(set(options.list_participants()) - set(results)),
            "results": results,
        }

    @contextlib.contextmanager
    def _record_problem(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            self._result["problems"].append(f"{type(error).__name__}: {error}")

    def _get_barrier_timeout(self) -> float:
        remaining_seconds = max(0.0, self._deadline - time.monotonic())
        return remaining_seconds + self._options.analytic_timeout + RESULT_GRACE_SECONDS

    def _wait_for_all_hosts(self) -> None:
        self._barrier.exchange_values(None, self._get_barrier_timeout())

    def _agree_on_plan(self) -> StepPlan | None:
        """Returns None if the collector cannot read the cluster's status."""
        options, core_share = self._options, 0.0
        if (
            options.spare_drivers
            and options.step in WORKLOADS
            and options.own_host in options.drivers
        ):
            core_share = counters.measure_free_core_share(CONTENTION_PROBE_SECONDS)
        core_shares = self._barrier.exchange_values(core_share, options.step_timeout)
        fields = None
        if self._barrier.is_collector:
            with self._record_problem():
                fields = dataclasses.asdict(self._create_plan(core_shares))
        fields = self._barrier.broadcast_value(fields, options.step_timeout)
        if not fields:
            return None
        return StepPlan(
            fields["victims"], fields["drivers"], fields["load"] and LoadPlan(**fields["load"])
        )

    def _create_plan(self, core_shares: dict[str, float]) -> StepPlan:
        options, workload = self._options, WORKLOADS.get(self._options.step)
        drivers = sorted(options.drivers, key=lambda host: -core_shares.get(host, 0))
        drivers = drivers[: max(1, len(drivers) - options.spare_drivers)]
        has_load = options.step == "load" or (workload and workload.has_load)
        if not has_load and not (workload and workload.select_victims):
            return StepPlan([], drivers, None)
        status = self._client.fetch_status(options.list_nodes())
        victims = workload.select_victims(status) if workload and workload.select_victims else []
        if not has_load:
            return StepPlan(victims, drivers, None)
        usable_nodes = {
            node["address"] for node in status["nodes"] if node["reachable"] and node["rangeCount"]
        } - set(victims)
        loaders = list(
            {node.host: node for node in options.list_nodes() if str(node) in usable_nodes}.values()
        )
        night = self._client.fetch_last_night(loaders[0]) + 1 if workload else 0
        addresses = [str(node) for node in loaders[: options.night_loaders if night else None]]
        # A new name lets a failed step be repeated.
        return StepPlan(
            victims, drivers, LoadPlan(f"load-{time.time_ns()}", night, addresses, bool(victims))
        )

    def _start_nodes(self) -> None:
        options = self._options
        for node in self._nodes:
            node.start_process()
        marker_file = options.directory / "initialized"
        if self._barrier.is_collector and not marker_file.exists():
            self._client.run_command(workloads.create_init_command(options), "init", self._deadline)
            marker_file.touch()
        for node in self._nodes:
            node.wait_until_ready(self._client, self._deadline)
        if self._barrier.is_collector:
            wait_until(self._is_settled, self._deadline, "all nodes have joined and settled")

    def _is_settled(self) -> bool:
        nodes = self._options.list_nodes()
        return self._client.is_successful(nodes[0], "/health?settled") and len(
            self._client.fetch_status(nodes)["nodes"]
        ) >= len(nodes)

    def _stop_nodes(self) -> None:
        for node in self._nodes:
            node.send_signal(signal.SIGTERM)
        try:
            wait_until(
                lambda: not any(node.find_process_id() for node in self._nodes),
                self._deadline,
                "the nodes have stopped",
            )
        finally:
            for node in self._nodes:
                node.send_signal(signal.SIGKILL)

    def _wait_for_background_work(self) -> None:
        def has_indexed_all_terms() -> bool:
            samples = (counters.fetch_metrics(self._client, node) for node in self._nodes)
            return all(
                sample and not sample.values.get("text_unindexed_terms") for sample in samples
            )

        with self._record_problem():
            wait_until(has_indexed_all_terms, self._deadline, "the text index is complete", 1)
            if self._barrier.is_collector:
                wait_until(self._is_settled, self._deadline, "the cluster is settled", 1)
        self._wait_for_all_hosts()

    @contextlib.contextmanager
    def _measure_interval(self, plan: StepPlan) -> Iterator[None]:
        options, result, start = self._options, self._result, time.time()
        interval = (
            ANALYTIC_SAMPLE_INTERVAL_SECONDS
            if options.step == "analytic"
            else SAMPLE_INTERVAL_SECONDS
        )
        with (
            counters.record_metrics(self._client, self._nodes, result),
            counters.record_samples(
                options.directory, options.own_host, self._nodes, interval, bool(plan.load), result
            ),
        ):
            yield
        result["probes"] = read_probes(options.get_probe_file(), start)

    def _run_load(self, plan: LoadPlan) -> None:
        """Returns when all loaders have ended."""
        options, start = self._options, time.time()
        for node in self._nodes:
            if str(node.address) in plan.loaders:
                with self._record_problem():
                    command = workloads.create_load_command(options, plan, node.address)
                    self._client.run_command(command, "load", self._deadline)
        is_successful = all(
            self._barrier.exchange_values(
                not self._result["problems"], self._get_barrier_timeout()
            ).values()
        )
        self._result["load"] = {
            "start": start,
            "end": time.time(),
            "triples": workloads.get_triple_count(options, plan.night) if is_successful else 0,
        }

    def _run_workload(self, plan: StepPlan) -> None:
        options, workload = self._options, WORKLOADS[self._options.step]
        drivers = Drivers(options, self._client, self._result)
        faults = Faults(options, self._client, self._nodes, plan.victims, self._result)
        is_analytic_alone = workload.has_analytic and not workload.streams
        with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
            stack.enter_context(pause_nodes(options, self._nodes))
            with self._record_problem():
                stack.enter_context(drivers.start_drivers(plan.drivers, plan.victims))
            if workload.streams:
                time.sleep(DRIVER_START_SECONDS + options.warmup)
            with self._measure_interval(plan):
                end = time.monotonic() + (
                    options.duration if options.step not in ("night", "analytic") else 0
                )
                tasks = [
                    executor.submit(faults.kill_victims, self._deadline),
                    executor.submit(self._run_profiler),
                ]
                if options.step == "repair" and self._barrier.is_collector:
                    tasks.append(executor.submit(faults.measure_repair, self._deadline))
                if plan.load:
                    self._run_load(plan.load)
                    end = max(end, min(self._deadline, time.monotonic() + options.after_load))
                time.sleep(max(0.0, end - time.monotonic()))
                if is_analytic_alone:
                    drivers.wait_for_exit(self._deadline)
                    self._wait_for_all_hosts()
                drivers.request_stop()
            with self._record_problem():
                drivers.collect_reports(
                    time.monotonic() + self._get_barrier_timeout() - RESULT_GRACE_SECONDS / 2
                )
            for task in tasks:
                with self._record_problem():
                    task.result()

    def _run_profiler(self) -> None:
        options = self._options
        if options.profiler and self._nodes and (process_id := self._nodes[0].find_process_id()):
            command = f"{options.profiler} {options.step} {process_id}"
            self._client.run_command(command, "profiler", self._deadline)
