"""The column of one step in the report's first table."""

import re
from collections import defaultdict

from results import (
    Step,
    compute_increases,
    compute_withheld_share,
    divide,
    get_percentile,
    sum_by_key,
)

Row = tuple[str, str]
Column = dict[Row, float]
SECTIONS = [
    "Step",
    "Queries",
    "Commits",
    "Analytic",
    "Load",
    "Bare network, median host",
    "Cores, %",
    "Withheld share of demand, %",
    "Drivers",
    "Per request",
    "Calls per request",
    "Read rounds per query",
    "Read calls per query",
    "Commit phase, mean ms",
    "Call, mean ms",
    "Its handler, mean ms",
    "Calls over 20 ms, %",
    "Handlers over 20 ms, %",
    "Elections",
    "Machines",
    "Calls/s",
    "Request MB/s",
    "Cores by thread",
    "Threads waiting for a core",
]
MINIMUM_SHARE = 0.02
TIMED_METHOD_COUNT = 7


def summarize_requests(step: Step, name: str, section: str) -> Column:
    """Rates and counts are sums. Latencies are those of the worst driver."""
    if not (streams := step.list_streams(name)):
        return {}
    figures = {
        "per second": sum(stream["requestsPerSecond"] for stream in streams),
        "p50, ms": max(stream["latency"]["p50"] for stream in streams),
        "p99, ms": max(stream["latency"]["p99"] for stream in streams),
        "p99 of the worst 10 s, ms": max(stream["worstWindowP99"] for stream in streams),
        "longest gap, ms": max(stream["longestStall"] for stream in streams),
        "failed or unsent": sum(stream["errorCount"] + stream["unsentCount"] for stream in streams),
    }
    if hubs := [
        stream["shapes"]["join-hub"] for stream in streams if "join-hub" in stream["shapes"]
    ]:
        figures["p99 of hubs, ms"] = max(latency["p99"] for latency in hubs)
    return {(section, label): value for label, value in figures.items()}


def summarize_drivers(step: Step) -> Column:
    column = summarize_requests(step, "interactive", "Queries") | summarize_requests(
        step, "commits", "Commits"
    )
    for stream in step.list_streams("analytic"):
        column["Analytic", "queries"] = stream["latency"]["count"]
        column["Analytic", "geometric mean, ms"] = stream["geometricMeanP50"]
        column["Analytic", "maximum, ms"] = stream["latency"]["max"]
        column["Analytic", "failed"] = stream["errorCount"]
    if step.reports:
        for kind in ("wrong", "unchecked"):
            column["Step", f"{kind} answers"] = sum(
                report[f"{kind}AnswerCount"] for report in step.reports
            )
        contention = measure_driver_contention(step).values()
        column["Drivers", "cores of the busiest"] = max(
            report["driverCoreCount"] for report in step.reports
        )
        column["Drivers", "most withheld, % of demand"] = 100 * max(
            share for share, _ in contention
        )
        column["Drivers", "p99 of their own delay, ms"] = max(delay for _, delay in contention)
    return column


def measure_driver_contention(step: Step) -> dict[str, tuple[float, float]]:
    """Returns each driver's withheld share, and the p99 of how late it sent requests in ms."""
    return {
        host: (
            compute_withheld_share(step.compute_host_increases(host)),
            max(
                stream["sendDelayP99"]
                for report in result["reports"]
                for stream in report["streams"].values()
            ),
        )
        for host, result in step.results.items()
        if result.get("reports")
    }


def summarize_hosts(step: Step) -> Column:
    column: Column = {("Cores, %", use): share for use, share in step.compute_core_shares().items()}
    increases = [step.compute_host_increases(host) for host in step.servers]
    shares = [100 * compute_withheld_share(host) for host in increases]
    column["Withheld share of demand, %", "median host"] = get_percentile(shares, 0.5)
    column["Withheld share of demand, %", "worst host"] = max(shares)
    column["Withheld share of demand, %", "hosts over 50"] = sum(share > 50 for share in shares)
    for label, key, unit in [
        ("packets/s sent by all", "sent_packets", 1),
        ("TCP retransmissions/s", "retransmitted_packets", 1),
        ("TCP timeouts/s", "tcp_timeouts", 1),
        ("MB/s sent by all", "sent_bytes", 1e6),
        ("MB/s read from all disks", "read_bytes", 1e6),
        ("MB/s written to all disks", "written_bytes", 1e6),
    ]:
        column["Machines", label] = (
            sum(divide(host.get(key, 0), host["time"]) for host in increases) / unit
        )
    samples = (sample for host in step.servers for sample in step.results[host]["samples"])
    column["Machines", "least free disk space, GB"] = (
        min(sample["free_bytes"] for sample in samples) / 1e9
    )
    if probes := [probes for probes in map(step.list_probes, step.servers) if probes]:
        for index, label in [(1, "one round trip"), (2, "two round trips")]:
            for percent in (50, 99):
                values = (
                    get_percentile((probe[index] for probe in host), percent / 100)
                    for host in probes
                )
                column["Bare network, median host", f"{label}, p{percent}, ms"] = get_percentile(
                    values, 0.5
                )
    return column


def select_metric(values: dict[str, float], metric: str) -> defaultdict[str, float]:
    """Returns the values of `metric` by the value of its first label."""
    pattern = re.compile(metric + r'\{\w+="([^"]*)"')
    return sum_by_key(
        (match[1], value) for name, value in values.items() if (match := pattern.match(name))
    )


def add_shares(column: Column, section: str, values: dict[str, float], divisor: float = 1) -> None:
    if total := sum(values.values()):
        column[section, "all"] = total / divisor
    for name, value in sorted(values.items(), key=lambda item: -item[1]):
        if value >= MINIMUM_SHARE * total > 0:
            column[section, name] = value / divisor


def compute_node_cores(step: Step) -> dict[str, float]:
    increases = {
        node: compute_increases(samples["process"]) for node, samples in step.node_samples.items()
    }
    return {node: divide(values["cpu"], values["time"]) for node, values in increases.items()}


def summarize_cpu(step: Step) -> Column:
    node_cores = compute_node_cores(step)
    column = {("Machines", "cores of the busiest node"): max(node_cores.values())}
    for node, metrics in step.metrics.items():
        if metrics["gauges"].get("leader"):
            column["Machines", "cores of the leader"] = node_cores[node]
    cores = sum_thread_rates(step, "threads")
    cores["ended threads"] = max(0.0, sum(node_cores.values()) - sum(cores.values()))
    add_shares(column, "Cores by thread", cores)
    add_shares(column, "Threads waiting for a core", sum_thread_rates(step, "waits"))
    return column


def sum_thread_rates(step: Step, kind: str) -> dict[str, float]:
    """Returns the seconds per second of each group of threads, on all nodes together."""
    increases = [
        compute_increases(samples[kind])
        for samples in step.node_samples.values()
        if kind in samples
    ]
    return sum_by_key(
        (group, divide(seconds, node["time"]))
        for node in increases
        for group, seconds in node.items()
        if group != "time"
    )


def summarize_metrics(step: Step) -> Column:
    """A metric that a build lacks leaves its rows empty."""
    nodes = step.metrics.values()
    column: Column = {("Step", "nodes measured"): len(nodes)}
    increases = sum_by_key(item for node in nodes for item in node["increases"].items())
    gauges = sum_by_key(item for node in nodes for item in node["gauges"].items())
    rates = sum_by_key(
        (name, increase / node["seconds"])
        for node in nodes
        for name, increase in node["increases"].items()
    )
    for cause, count in select_metric(increases, "elections_total").items():
        column["Elections", cause] = count
    for label, names in [
        ("replicas", ["stored_bytes"]),
        ("read copies", ["copies_statement_bytes", "copies_term_bytes"]),
        ("text index", ["text_index_bytes"]),
    ]:
        if any(name in gauges for name in names):
            column["Machines", f"GB of {label}"] = sum(gauges.get(name, 0) for name in names) / 1e9
    calls = select_metric(rates, "rpc_requests_total")
    operations = select_metric(rates, "requests_total")
    if step.reports and (request_rate := operations["query"] + operations["update"]):
        hosts = [step.compute_host_increases(host) for host in step.servers]
        for label, value in [
            ("CPU of the nodes, ms", 1000 * sum(compute_node_cores(step).values())),
            (
                "CPU of the machines, ms",
                1000 * sum((host["computing"] + host["kernel"]) / host["time"] for host in hosts),
            ),
            ("packets", sum(host["sent_packets"] / host["time"] for host in hosts)),
        ]:
            column["Per request", label] = value / request_rate
        add_shares(column, "Calls per request", calls, request_rate)
    else:
        add_shares(column, "Calls/s", calls)
    if step.list_streams("interactive") and operations["query"]:
        for unit in ("rounds", "calls"):
            values = select_metric(rates, f"query_read_{unit}_total")
            add_shares(column, f"Read {unit} per query", values, operations["query"])
    phase_rates = select_metric(rates, "commit_phase_seconds_count")
    for phase, seconds in select_metric(rates, "commit_phase_seconds_sum").items():
        if phase_rates[phase]:
            column["Commit phase, mean ms", phase] = 1000 * seconds / phase_rates[phase]
    add_shares(column, "Request MB/s", select_metric(rates, "rpc_request_bytes_total"), 1e6)
    return column | summarize_calls(rates)


def summarize_calls(rates: dict[str, float]) -> Column:
    """Covers the methods with the most calls."""
    column: Column = {}
    call_rates = select_metric(rates, "rpc_call_seconds_count")
    methods = sorted(call_rates, key=lambda method: -call_rates[method])[:TIMED_METHOD_COUNT]
    for section, side, suffix, factor in [
        ("Call, mean ms", "call", "seconds_sum", 1000),
        ("Its handler, mean ms", "handler", "seconds_sum", 1000),
        ("Calls over 20 ms, %", "call", "slow_total", 100),
        ("Handlers over 20 ms, %", "handler", "slow_total", 100),
    ]:
        counts = select_metric(rates, f"rpc_{side}_seconds_count")
        values = select_metric(rates, f"rpc_{side}_{suffix}")
        for method in methods:
            column[section, method] = divide(factor * values[method], counts[method])
    return column


def summarize_load(step: Step, load: dict[str, float]) -> Column:
    seconds = load["end"] - load["start"]
    column = {("Load", "seconds"): seconds, ("Load", "triples/s"): load["triples"] / seconds}
    if not step.reports:
        cpu_seconds = sum(step.compute_node_cpu_seconds().values())
        column["Load", "CPU of the nodes per triple, µs"] = divide(
            1e6 * cpu_seconds, load["triples"]
        )
    return column


def summarize_step(step: Step) -> Column:
    column: Column = {("Step", "seconds"): step.seconds}
    for label, key in [
        ("seconds until repaired", "repair_seconds"),
        ("seconds of the longest restart", "restart_seconds"),
    ]:
        if values := [result[key] for result in step.results.values() if key in result]:
            column["Step", label] = max(values)
    column |= summarize_drivers(step)
    if step.load:
        column |= summarize_load(step, step.load)
    if step.servers:
        column |= summarize_hosts(step) | summarize_cpu(step) | summarize_metrics(step)
    return column
