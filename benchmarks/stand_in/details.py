"""The tables that explain one step. Each has a row of titles first, or is empty."""

import math
from collections import defaultdict
from dataclasses import dataclass

from counters import PHASE_METRIC, PHASE_SAMPLE_INTERVAL_SECONDS, Sample
from results import CORE_USES, Step, compute_increases, divide, get_percentile, sum_by_key

Table = list[list[str | float]]

WINDOW_SECONDS = 10
SLOWEST_NODE_COUNT = 3
TABULATED_PHASES = (
    "lookup",
    "submission",
    "replication",
    "delivery",
    "delivery_copies",
    "delivery_markers",
    "member_report",
    "apply_queue",
    "wal_sync",
)

# A node's part in a phase lasts from the first to the last 2% of its CPU time in it.
PHASE_MARGIN = 0.02

# A thread group or a node with less than this share of the largest one's CPU time is left out.
MINIMUM_SHARE = 0.05

# Threads whose names begin like these do the work of loads.
LOAD_THREAD_PREFIXES = ("load-", "background", "text")

# The last node of a phase counts as slower or busier above these values.
SLOW_WITHHELD_SHARE = 0.4
BUSY_CPU_RATIO = 1.3


@dataclass(frozen=True)
class PhasePart:
    node: str
    start: float
    end: float
    cpu_seconds: float


def find_phase_part(node: str, samples: list[Sample], group: str, load_end: float) -> PhasePart:
    total = compute_increases(samples, 0, load_end).get(group, 0)

    def find_time(fraction: float) -> float:
        threshold = samples[0].get(group, 0) + fraction * total
        return min(
            [load_end] + [sample["time"] for sample in samples if sample.get(group, 0) >= threshold]
        )

    return PhasePart(node, find_time(PHASE_MARGIN), find_time(1 - PHASE_MARGIN), total)


def explain_last_node(step: Step, last: PhasePart, parts: list[PhasePart]) -> str:
    cpu_ratio = last.cpu_seconds / get_percentile((part.cpu_seconds for part in parts), 0.5)
    withheld_share = step.compute_node_withheld_share(last.node, last.start, last.end)
    if withheld_share > SLOW_WITHHELD_SHARE or last.node in step.slow_nodes:
        cause = "a slower machine"
    else:
        cause = "more work" if cpu_ratio > BUSY_CPU_RATIO else "waiting"
    return f"{cause}: {last.node}, {cpu_ratio:.1f} x median CPU, {withheld_share:.0%} withheld"


def tabulate_load_phases(step: Step) -> Table:
    """A phase is the work of one group of threads, so this needs no metric of the build."""
    if not step.load:
        return []
    load_start, load_end = step.load["start"], step.load["end"]
    threads = {node: samples["threads"] for node, samples in step.node_samples.items()}
    cpu_seconds = sum_by_key(
        (group, seconds)
        for samples in threads.values()
        for group, seconds in compute_increases(samples, 0, load_end).items()
        if group.startswith(LOAD_THREAD_PREFIXES)
    )
    rows: Table = []
    for group, total in cpu_seconds.items():
        if total <= MINIMUM_SHARE * max(cpu_seconds.values()):
            continue
        parts = [
            find_phase_part(node, samples, group, load_end) for node, samples in threads.items()
        ]
        largest = max(part.cpu_seconds for part in parts)
        parts = [part for part in parts if part.cpu_seconds > MINIMUM_SHARE * largest]
        start = get_percentile((part.start for part in parts), 0.5)
        ends = [
            get_percentile((part.end for part in parts), fraction) for fraction in (0.5, 0.9, 1)
        ]
        last = max(parts, key=lambda part: (part.end, part.cpu_seconds))
        times = [time - load_start for time in [start, *ends]]
        shares = step.compute_core_shares(start, ends[1]).values()
        rows.append(
            [group, len(parts), total, *times, *shares, explain_last_node(step, last, parts)]
        )
    titles: Table = [
        [
            "Load phase, in s",
            "nodes",
            "CPU s",
            "start",
            "half",
            "90%",
            "last",
            *CORE_USES,
            "why the last was last",
        ]
    ]
    whole: list[str | float] = [
        "whole load",
        len(threads),
        sum(step.compute_node_cpu_seconds(0, load_end).values()),
        0,
        "",
        "",
    ]
    whole += [load_end - load_start, *step.compute_core_shares(load_start, load_end).values(), ""]
    return titles + sorted(rows, key=lambda row: row[5]) + [whole]


def tabulate_receiving_nodes(step: Step) -> Table:
    """Latencies are those of the worst driver."""
    latencies: defaultdict[str, dict[str, float]] = defaultdict(dict)
    columns = [
        (name, key)
        for name in ("interactive", "commits")
        for key in ("p50", "p99")
        if step.list_streams(name)
    ]
    for name, key in columns:
        for stream in step.list_streams(name):
            for node, latency in stream["endpoints"].items():
                latencies[node][name + key] = max(latencies[node].get(name + key, 0), latency[key])
    if len(latencies) < 2:
        return []
    nodes = sorted(latencies, key=lambda node: latencies[node].get(columns[1][0] + "p99", 0))
    ranks = [("fastest", nodes[0]), ("median", nodes[len(nodes) // 2])]
    ranks += [("slow", node) for node in nodes[len(nodes) // 2 + 1 :][-SLOWEST_NODE_COUNT:]]
    table: Table = [["By receiving node, in ms", *map(" ".join, columns), "withheld %"]]
    for rank, node in ranks:
        label = f"{rank}: {node}" + (" (paused)" if node in step.slow_nodes else "")
        values = [latencies[node].get(name + key, math.nan) for name, key in columns]
        table.append([label, *values, 100 * step.compute_node_withheld_share(node)])
    return table


def tabulate_windows(step: Step) -> Table:
    """The bare network's figures are of all servers' probes together."""
    names = [name for name in ("interactive", "commits") if step.list_streams(name)]
    window_count = max(
        (len(stream["windows"]) for name in names for stream in step.list_streams(name)), default=0
    )
    if window_count < 3:
        return []
    origin = min(
        report["startEpochSeconds"] for report in step.reports if names[0] in report["streams"]
    )
    probes = defaultdict(list)
    for start, _, two_round_trips in (
        probe for host in step.servers for probe in step.list_probes(host)
    ):
        probes[(start - origin) // WINDOW_SECONDS].append(two_round_trips)
    columns = [(name, key) for name in names for key in ("p50", "p99")]
    table: Table = [
        [
            "From second, in ms",
            *map(" ".join, columns),
            "2 bare trips p50",
            "p99",
            "withheld %",
            "idle %",
            "load",
        ]
    ]
    for index in range(window_count):
        start, end = origin + index * WINDOW_SECONDS, origin + (index + 1) * WINDOW_SECONDS
        row: list[str | float] = [str(index * WINDOW_SECONDS)]
        for name, key in columns:
            windows = [
                window
                for stream in step.list_streams(name)
                for window in stream["windows"][index : index + 1]
            ]
            row.append(max((window[key] for window in windows), default=math.nan))
        shares = step.compute_core_shares(start, end)
        row += [
            get_percentile(probes[index], 0.5),
            get_percentile(probes[index], 0.99),
            shares["withheld"],
            shares["idle"],
        ]
        table.append(
            row
            + ["yes" if step.load and step.load["start"] < end and start < step.load["end"] else ""]
        )
    return table


def tabulate_commit_phases(step: Step) -> Table:
    """The hosts' intervals begin at almost the same time, so each row has one of each node."""
    samples = [
        sample for result in step.results.values() for sample in result.get("phase_samples", [])
    ]
    origin = min((sample["time"] for sample in samples), default=0)
    windows: defaultdict[int, list[Sample]] = defaultdict(list)
    for sample in samples:
        windows[round((sample["time"] - origin) / PHASE_SAMPLE_INTERVAL_SECONDS)].append(sample)
    if len(windows) < 3 or not step.list_streams("commits"):
        return []
    table: Table = [["Commit phase from second, mean ms", *TABULATED_PHASES]]
    for index, window in sorted(windows.items()):
        totals = sum_by_key(item for sample in window for item in sample.items())
        row: list[str | float] = [str(index * PHASE_SAMPLE_INTERVAL_SECONDS)]
        for phase in TABULATED_PHASES:
            seconds, count = (
                totals[f'{PHASE_METRIC}_{kind}{{phase="{phase}"}}'] for kind in ("sum", "count")
            )
            row.append(divide(1000 * seconds, count))
        table.append(row)
    return table


def tabulate_analytic_queries(step: Step) -> Table:
    """The use of the cores is attributed to a query only if nothing else ran."""
    if not (streams := step.list_streams("analytic")):
        return []
    if step.name != "analytic":
        titles: Table = [["Analytic shape", "queries", "p50, s", "maximum, s"]]
        return titles + [
            [shape, latency["count"], latency["p50"] / 1000, latency["max"] / 1000]
            for shape, latency in streams[0]["shapes"].items()
        ]
    hosts = [step.compute_host_increases(host) for host in step.servers]
    core_count = sum(host[use] / host["time"] for host in hosts for use in CORE_USES)
    table: Table = [["Analytic query", "seconds", "CPU s", "CPU s / cores", "busiest node / mean"]]
    for request in streams[0]["requests"]:
        start, seconds = request["startEpochSeconds"], request["latency"] / 1000
        cpu_seconds = step.compute_node_cpu_seconds(start, start + seconds).values()
        total = sum(cpu_seconds)
        imbalance = divide(max(cpu_seconds, default=0) * len(cpu_seconds), total)
        table.append([request["shape"], seconds, total, divide(total, core_count), imbalance])
    return table
