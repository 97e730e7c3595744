#!/usr/bin/env python3
"""Starts a local cluster and records client histories while its nodes fail.

Unknown options, written as --name=value, are passed to `nunatak server`.
"""

import argparse
import multiprocessing
import random
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from multiprocessing.synchronize import Event
from pathlib import Path

from clients import HOST, Client, Workload
from faults import FAULT_KINDS, SCRUB_SECONDS, Cluster, wait_until
from history import MARKER_GROUP, Failure, HistoryWriter, is_success

# The operation and the number of clients of each client process.
CLIENT_PROCESSES = [
    *[(Client.run_update, 16)] * 3,
    *[(Client.run_read, 8)] * 3,
    (Client.run_load, 2),
    (Client.read_changes, 1),
]


def run_clients(
    workload: Workload, operation: Callable[[Client], object], client_count: int, stop_event: Event
) -> None:
    def run_client(client: Client) -> None:
        while not stop_event.is_set():
            operation(client)
        if operation is Client.read_changes and not wait_until(client.read_changes):
            raise TimeoutError("the change feed is unavailable")

    name = multiprocessing.current_process().name
    with (
        closing(HistoryWriter(workload.directory, name)) as history,
        ThreadPoolExecutor(client_count) as pool,
    ):
        list(pool.map(run_client, [Client(workload, history) for _ in range(client_count)]))


def inject_faults(cluster: Cluster, kinds: list[str], duration_seconds: float) -> None:
    deadline = time.monotonic() + duration_seconds
    time.sleep(15)
    remaining_kinds: list[str] = []
    while time.monotonic() < deadline:
        remaining_kinds = remaining_kinds or random.sample(kinds, len(kinds))
        cluster.inject_fault(remaining_kinds.pop())
        time.sleep(random.uniform(1, 5))


def read_final_state(cluster: Cluster) -> None:
    workload = cluster.workload
    groups = [MARKER_GROUP]
    groups += [f"group{index}" for index in range(workload.get_group_index())]
    groups += [f"load{index + 1}" for index in range(workload.load_count.value)]
    cluster.wait_for_health("/health?settled")

    def read_group(group: str) -> None:
        client = cluster.create_client()
        if not wait_until(lambda: is_success(client.read_group(group, "predicate", []).status)):
            raise TimeoutError(f"{group} is unreadable after the last fault")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(read_group, groups))
    command = [workload.launcher, "check", "--endpoint", f"http://{HOST}:{workload.ports[0]}"]
    if subprocess.run(command, check=False).returncode != 0:
        cluster.history.append(Failure("nunatak check failed"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("directory", type=Path, help="new directory for data, logs and histories")
    parser.add_argument("--launcher", type=Path, default=Path(__file__).parents[2] / "bin/nunatak")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--base-port", type=int, default=7870)
    parser.add_argument("--duration", type=float, default=300, help="seconds")
    parser.add_argument("--faults", default=",".join(FAULT_KINDS), help="default: %(default)s")
    arguments, server_options = parser.parse_known_args()
    # In other runs, queries rather than the scrub have to detect the damage to read copies.
    if "damage:" in arguments.faults:
        server_options.append(f"--scrub-interval={SCRUB_SECONDS}s")
    arguments.directory.mkdir(parents=True)
    context = multiprocessing.get_context("spawn")
    workload = Workload(
        launcher=arguments.launcher.resolve(),
        directory=arguments.directory.resolve(),
        ports=[arguments.base_port + index for index in range(arguments.nodes)],
        start_time=0,
        last_written_index=context.Value("i", 0),
        load_count=context.Value("i", 0),
    )
    history = HistoryWriter(workload.directory, "faults")
    cluster = Cluster(workload, history, server_options)
    processes = []
    try:
        cluster.start_nodes(cluster.indexes)
        cluster.initialize_cluster()
        cluster.wait_for_health("/health?settled")
        workload.start_time = time.monotonic()
        for operation, client_count in CLIENT_PROCESSES:
            stop_event = context.Event()
            process = context.Process(
                target=run_clients, args=(workload, operation, client_count, stop_event)
            )
            process.start()
            processes.append((process, stop_event))
        inject_faults(cluster, arguments.faults.split(","), arguments.duration)
        # The last process reads the change feed, which must cover the snapshots of all reads.
        for _, stop_event in processes[:-1]:
            stop_event.set()
        for process, _ in processes[:-1]:
            process.join()
        read_final_state(cluster)
    except TimeoutError as error:
        history.append(Failure(str(error)))
    finally:
        for process, stop_event in processes:
            stop_event.set()
            process.join()
            if process.exitcode != 0:
                history.append(Failure(f"client {process.name} exited: {process.exitcode}"))
        cluster.kill_nodes(list(cluster.processes))
        history.close()


if __name__ == "__main__":
    main()
