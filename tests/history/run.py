#!/usr/bin/env python3
"""Runs a cluster under load and faults, and checks the record of its clients. See README.md."""

import argparse
import gzip
import json
import multiprocessing
import os
import pickle
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import fields
from pathlib import Path
from threading import Event, Thread
from typing import Any

import model
from admin_client import ARCHIVE_LOCATION, get_initial_backup_location
from check import check_and_print
from client import UPDATE_TYPE, format_graph_parameter
from cluster import Cluster, require_success
from data_client import SMALL_GRAPH
from faults import FaultInjector, list_fault_kinds
from http_client import HttpClient
from large_joins import check_large_joins
from preconditions import require_condition, run_command, wait_until
from record import Dump, FeedPage, Job, Record, Settings, Write
from standby import Standby
from workload import run_clients

DEFAULT_FEATURES = (
    "large,new-terms,joined-loads,held,shapes,bindings,roles,jobs,inference,search,undo,names,time"
)
DEFAULT_FAULTS = (
    "kill,terminate,pause,kill-and-pause,kill-all,power-loss,power-loss-all,isolate,reset,split,"
    "bridge,one-way,one-way-calls,packet-loss,flap"
)
UNSHARE_COMMAND = ["unshare", "--net", "--mount-proc", "--pid", "--kill-child"]


def split_list(text: str) -> list[str]:
    return [item for item in text.split(",") if item]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    launcher = Path(__file__).resolve().parents[2] / "dist/bin/nunatak"
    fault_help = f"of {', '.join(list_fault_kinds())}; long-KIND outlasts --retention"
    options: list[tuple[str, Any, Any, str]] = [
        ("--launcher", lambda text: Path(text).resolve(), launcher, "the program to test"),
        ("--output-directory", Path, None, "receives record.pickle and the logs of the nodes"),
        ("--node-count", int, 3, "at least 3"),
        ("--zone-count", int, 0, "the fault zone needs 3"),
        ("--memory", str, "800m", "of each node"),
        ("--server-options", str, "", "further options of each node"),
        ("--retention", int, 30, "in seconds"),
        ("--preload", int, 30000, "statements that no client changes"),
        ("--duration", int, 150, "of the load, in seconds"),
        ("--seed", int, 1, "of the workload and the faults; timing still varies"),
        ("--process-count", int, 2, "client processes"),
        ("--thread-count", int, 5, "ordinary clients in each process"),
        ("--think-time", float, 0.02, "mean seconds between the requests of a client"),
        ("--large-interval", float, 20, "mean seconds between the large writes of a client"),
        (
            "--features",
            split_list,
            DEFAULT_FEATURES,
            "hot-bulk adds writes that contend with large; edited adds replacements beside editors",
        ),
        ("--weights", json.loads, "{}", 'of actions and kinds of jobs, such as {"write_data": 50}'),
        ("--faults", split_list, DEFAULT_FAULTS, fault_help),
        ("--late-interval", float, 1.0, "mean seconds between message faults; 0 omits the proxy"),
        ("--late-methods", split_list, "", "whose messages get those faults; else all in use"),
        ("--s3-fault-probability", float, None, "per request; stores the jobs on an S3 server"),
        ("--restore-faults", split_list, "", "of the 3 or 4 nodes that restore the archive"),
        ("--standby-faults", split_list, "", "adds a standby of 3 nodes, which is promoted last"),
        ("--work-directory", Path, None, argparse.SUPPRESS),
    ]
    for name, parse_value, default, description in options:
        parser.add_argument(name, type=parse_value, default=default, help=description)
    parser.add_argument("--large-joins", action="store_true", help="runs large_joins.py instead")
    arguments = parser.parse_args()
    for kind in [*arguments.faults, *arguments.restore_faults, *arguments.standby_faults]:
        if kind.removeprefix("long-") not in list_fault_kinds():
            parser.error(f"a list of faults has the unknown kind {kind}")
    return arguments


def create_preloaded_quad(index: int) -> model.Quad:
    """These statements fill the ranges, and make the planner choose lookups and the text index."""
    subject, value = f"<urn:cold:{index // 6}x>", index * 2654435761 % 2**32
    if index % 6 < 2:
        return subject, model.LABEL, f'"cold {value:x}"', ""
    graph = "<urn:g:a>" if index // 6 % 3 == 0 else ""
    return subject, f"<urn:p:{'abcd'[index % 6 - 2]}>", f"<urn:cold:{value % 9973}x>", graph


def list_jobs(http: HttpClient) -> list[dict[str, Any]]:
    return list(json.loads(require_success(http.retry_request("GET", "/jobs")).body))


def run_job(http: HttpClient, kind: str, location: str, parameters: str = "") -> dict[str, Any]:
    """Returns the ended job, or a substitute with the status "refused"."""
    exchange = http.retry_request("POST", f"/jobs/{kind}?location={location}{parameters}")
    if not exchange.is_successful():
        return {"status": "refused", "problem": exchange.body}
    job: dict[str, Any] = json.loads(exchange.body)

    def has_ended() -> bool:
        job.update(next(each for each in list_jobs(http) if each["id"] == job["id"]))
        return bool(job["status"] != "running")

    wait_until(has_ended, 180)
    return job


def prepare_data(cluster: Cluster) -> int:
    """Returns the snapshot after the last commit."""
    settings, http = cluster.settings, cluster.http
    quads = [create_preloaded_quad(index) for index in range(settings.preload)]
    quads += [(f"<urn:counter:{index}x>", model.COUNT, "0", "") for index in range(3)]
    graph_indexes = range(model.RESTORED_GRAPH_COUNT if "jobs" in settings.features else 0)
    quads += [quad for index in graph_indexes for quad in model.list_backup_quads(index)]
    for path, body, media_type in [
        ("/data", "".join(map(model.format_nquad, quads)), "application/n-quads"),
        ("/update", model.SHAPES_UPDATE, UPDATE_TYPE),
    ]:
        headers = {"Content-Type": media_type, "Idempotency-Key": path}
        timestamp = require_success(http.retry_request("POST", path, body, headers)).timestamp
    if "shapes" in settings.features:
        graphs = [model.SHAPED_GRAPH, model.BULK_GRAPHS[0], model.EDITED_GRAPHS[0]]
        graphs += map(model.get_restored_graph, graph_indexes[::3])
        selection = "&".join(map(format_graph_parameter, graphs))
        path = f"/shapes?shapes={model.PERMANENT_SHAPES}&{selection}"
        require_success(http.retry_request("PUT", path))
    if "jobs" in settings.features:
        for index in range(settings.process_count):
            location = settings.get_location(get_initial_backup_location(index))
            job = run_job(http, "backup", location)
            require_condition(job["status"] == "succeeded", f"the first backup failed: {job}")
        path = f"/jobs/archive?location={settings.get_location(ARCHIVE_LOCATION)}"
        require_success(http.retry_request("POST", path))
    return timestamp


def follow_feed(record: Record, after: int, is_net: bool, stop_event: Event) -> None:
    http = HttpClient(record.settings)
    pages = record.net_feed if is_net else record.raw_feed
    while True:
        is_last = stop_event.is_set()
        path = f"/changes?after={after}&net={str(is_net).lower()}"
        exchange = http.send_request("GET", path, timeout_seconds=8)
        if exchange.status == 200:
            pages.append(FeedPage(after, exchange))
            after = exchange.timestamp
            if is_last:
                return
        elif not exchange.is_transient():
            print("the feed ended:", exchange, flush=True)
            return
        time.sleep(0.7 if exchange.status == 200 else 0.05)


def run_workload(cluster: Cluster, record: Record) -> None:
    settings = cluster.settings
    deadline = time.monotonic() + settings.duration
    injector = FaultInjector(cluster, record)
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(settings.process_count, context) as executor:
        futures = [
            executor.submit(run_clients, settings, index, record.setup_timestamp, deadline)
            for index in range(settings.process_count)
        ]
        time.sleep(8)
        cluster.collect_request_counts()
        cluster.set_injecting(True)
        injector.run_faults(deadline - 10)
        time.sleep(max(0, deadline - 10 - time.monotonic()))
        cluster.set_injecting(False)
        if cluster.proxy:
            record.message_faults = cluster.proxy.injected_faults
        record.requests = [request for future in futures for request in future.result()]
    injector.restart_exited_nodes()
    if not cluster.wait_until_settled():
        record.violations.append("the cluster did not settle after the last fault")

    def list_open_work() -> list[Any]:
        status = json.loads(cluster.http.retry_request("GET", "/status").body)
        jobs = [job for job in list_jobs(cluster.http) if job["kind"] != "archive"]
        running_jobs = [job for job in jobs if job["status"] == "running"]
        return [*status["queries"], *status["loads"], *running_jobs]

    if not wait_until(lambda: not list_open_work(), 120):
        record.violations.append(f"work remains after the last fault: {list_open_work()[:3]}")


def save_metrics(cluster: Cluster) -> None:
    """The counters show which paths have run."""
    cluster.collect_request_counts()
    print("calls:", dict(sorted(cluster.sum_request_counts().items())), flush=True)
    for node in cluster.nodes:
        exchange = HttpClient(cluster.settings, node.address).send_request("GET", "/metrics")
        (cluster.settings.work_directory / f"{node.host}.metrics.log").write_text(exchange.body)


def fetch_timestamps_by_name(http: HttpClient) -> dict[str, int]:
    listing = json.loads(require_success(http.retry_request("GET", "/snapshots")).body)
    return {entry["name"]: entry["snapshot"] for entry in listing["snapshots"]}


def collect_snapshots(cluster: Cluster, record: Record) -> None:
    """Adds the exports of the current and of named snapshots, and checks their consistency."""
    http = cluster.http
    names = list(fetch_timestamps_by_name(http))
    for snapshot in [record.raw_feed[-1].exchange.timestamp, *names[:1], *names[-1:]]:
        export = http.retry_request("GET", f"/export?snapshot={snapshot}")
        problem = cluster.find_inconsistency(f"?snapshot={snapshot}")
        if export.status != 200 or problem:
            record.violations.append(f"the export or the check failed: {export} {problem}")
        else:
            record.dumps.append(Dump(f"the export of {snapshot}", export.timestamp, export.body))


def collect_job_outputs(cluster: Cluster, record: Record) -> None:
    states = {state["id"]: state for state in list_jobs(cluster.http)}
    for job in record.requests:
        if not isinstance(job, Job):
            continue
        if job.states and job.states[0]["id"] in states:
            job.states.append(states[job.states[0]["id"]])
        location = cluster.settings.get_storage_path(job.location)
        if job.kind == "backup" and job.location != ARCHIVE_LOCATION:
            query = f"location={cluster.settings.get_location(job.location)}"
            listing = cluster.http.retry_request("GET", f"/backups?{query}")
            job.is_output_complete = listing.status == 200 and bool(json.loads(listing.body))
        elif job.kind == "export":
            job.is_output_complete = (location / "_SUCCESS").exists()
            if result := job.get_last_state().get("result"):
                parts = [gzip.decompress(path.read_bytes()) for path in location.glob("*.nq.gz")]
                text = b"".join(parts).decode()
                record.dumps.append(Dump(job.location, result["timestamp"], text, SMALL_GRAPH))


def restore_archive(cluster: Cluster, record: Record, standby: Standby | None) -> None:
    """Restores a random commit and the last one, each into a new cluster."""
    timestamps = [
        attempt.timestamp
        for write in record.requests
        if isinstance(write, Write)
        for attempt in write.attempts
        if attempt.is_successful()
    ]

    def get_archive() -> dict[str, Any]:
        return next(job for job in list_jobs(cluster.http) if job["kind"] == "archive")

    if not wait_until(lambda: (get_archive()["archivedTimestamp"] or 0) >= max(timestamps), 90):
        record.violations.append(f"the archive has not caught up: {get_archive()}")
        return
    location = cluster.settings.get_location(ARCHIVE_LOCATION)
    if (job := run_job(cluster.http, "verify", location))["status"] != "succeeded":
        record.violations.append(f"the verification of the archive failed: {job}")
    timestamps_by_name = fetch_timestamps_by_name(cluster.http)
    if standby:
        standby.promote_cluster(max(timestamps))
    for timestamp in random.choice(timestamps), max(timestamps):
        restore_point(cluster, record, location, timestamp, timestamps_by_name)


def restore_point(
    cluster: Cluster,
    record: Record,
    location: str,
    timestamp: int,
    timestamps_by_name: dict[str, int],
) -> None:
    """Restores a new cluster under faults, adds the exports of its snapshots, and checks it."""
    http, fault_kinds = cluster.http, cluster.settings.restore_faults
    cluster.replace_cluster(random.choice([3, 4]) if fault_kinds else 1)
    start = http.retry_request("POST", f"/jobs/restore?location={location}&until={timestamp}")
    if not start.is_successful():
        record.violations.append(f"the restore to {timestamp} was refused: {start}")
        return

    def is_running() -> bool:
        return bool(list_jobs(http)[0]["status"] == "running")

    injector, deadline = FaultInjector(cluster, record), time.monotonic() + 100
    cluster.set_injecting(bool(fault_kinds))
    while fault_kinds and time.monotonic() < deadline and is_running():
        time.sleep(random.uniform(0, 1.5))
        injector.run_fault_and_recover(random.choice(fault_kinds))
    cluster.set_injecting(False)
    wait_until(lambda: not is_running(), 180)
    print("restore:", job := list_jobs(http)[0], flush=True)
    if job["status"] != "succeeded":
        record.violations.append(f"the restore to {timestamp} failed: {job}")
        return
    text = require_success(http.retry_request("GET", "/export")).body
    record.dumps.append(Dump("the restored archive", timestamp, text))
    names = [name for name in fetch_timestamps_by_name(http) if name in timestamps_by_name]
    for name in random.sample(names, min(2, len(names))):
        text = require_success(http.retry_request("GET", f"/export?snapshot={name}")).body
        record.dumps.append(Dump(f"the restored {name}", timestamps_by_name[name], text))
    cluster.wait_until_settled()
    if problem := cluster.find_inconsistency():
        record.violations.append(f"the check of the restored cluster failed: {problem}")


def print_log_errors(cluster: Cluster) -> None:
    errors = Counter(
        re.sub(r"\d+", "N", line.partition(" ")[2][:250])
        for node in cluster.created_nodes
        for line in node.read_log().splitlines()
        if "level=ERROR" in line
    )
    for message, count in errors.most_common(20):
        print("log:", count, message)


def record_history(cluster: Cluster, record: Record) -> None:
    stop_event = Event()
    empty_snapshot = require_success(cluster.http.retry_request("GET", "/export")).timestamp
    followers = [
        Thread(target=follow_feed, args=[record, empty_snapshot, is_net, stop_event], daemon=True)
        for is_net in (False, True)
    ]
    for follower in followers:
        follower.start()
    record.setup_timestamp = prepare_data(cluster)
    standby = Standby(cluster, record) if cluster.settings.standby_faults else None
    if standby:
        standby.start_following()
    run_workload(cluster, record)
    save_metrics(cluster)
    stop_event.set()
    for follower in followers:
        follower.join(60)
    collect_snapshots(cluster, record)
    if "jobs" in cluster.settings.features:
        collect_job_outputs(cluster, record)
        restore_archive(cluster, record, standby)


def run_in_namespaces(arguments: argparse.Namespace) -> int:
    """Runs as PID 1, whose exit ends all nodes and releases all mounts."""
    run_command("ip", "link", "set", "lo", "up")
    settings = Settings(**{each.name: getattr(arguments, each.name) for each in fields(Settings)})
    record = Record(settings, 0, time.time() - time.monotonic())
    cluster = Cluster(settings)
    try:
        cluster.start_cluster()
        (check_large_joins if arguments.large_joins else record_history)(cluster, record)
    finally:
        for node in cluster.created_nodes:
            node.stop_process()
        if arguments.output_directory:
            arguments.output_directory.mkdir(parents=True, exist_ok=True)
            (arguments.output_directory / "record.pickle").write_bytes(pickle.dumps(record))
            for path in settings.work_directory.glob("*.log"):
                shutil.copy(path, arguments.output_directory)
    print_log_errors(cluster)
    if arguments.large_joins:
        print(*record.violations, f"{len(record.violations)} violations", sep="\n")
        return int(bool(record.violations))
    return int(bool(check_and_print(record)))


def main() -> int:
    arguments = parse_arguments()
    if arguments.work_directory:
        return run_in_namespaces(arguments)
    require_condition(os.geteuid() == 0, "namespaces and loop devices need root")
    with tempfile.TemporaryDirectory(prefix="nunatak-", ignore_cleanup_errors=True) as directory:
        command = [*UNSHARE_COMMAND, sys.executable, "-B", *sys.argv, "--work-directory", directory]
        return subprocess.run(command, stdin=subprocess.DEVNULL).returncode


if __name__ == "__main__":
    sys.exit(main())
