"""Turns the results of all hosts into a table with one column per step."""

import json
import re
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from statistics import median
from typing import Any

Row = tuple[str, str]
Column = dict[Row, float]
SECTIONS = [
    "Step",
    "Queries",
    "Commits",
    "Analytic",
    "Load",
    "Elections",
    "Network floor",
    "Machines",
    "Per query",
    "Read rounds per query",
    "Read calls per query",
    "Commit phase, mean ms",
    "Messages/s",
    "Request MB/s",
    "Cores",
    "Analytic p50, ms",
]
STREAM_SECTIONS = {"interactive": "Queries", "commits": "Commits", "analytic": "Analytic"}
MINIMUM_SHARE = 0.02
PROBLEM_LIMIT = 8


def summarize_drivers(reports: list[Any]) -> Column:
    """Rates and counts are sums. Latencies are those of the worst driver."""
    column: Column = {}
    for name, section in STREAM_SECTIONS.items():
        streams = [report["streams"][name] for report in reports if name in report["streams"]]
        if not streams:
            continue
        column[section, "per second"] = sum(stream["requestsPerSecond"] for stream in streams)
        if name == "analytic":
            column[section, "geometric mean, ms"] = streams[0]["geometricMeanP50"]
            column[section, "maximum, ms"] = streams[0]["latency"]["max"]
            for shape, latency in streams[0]["shapes"].items():
                column["Analytic p50, ms", shape] = latency["p50"]
        else:
            for key in ("p50", "p99"):
                column[section, f"{key}, ms"] = max(stream["latency"][key] for stream in streams)
            for label, key in [
                ("p99 of the worst 10 s, ms", "worstWindowP99"),
                ("longest gap, ms", "longestStall"),
            ]:
                column[section, label] = max(stream[key] for stream in streams)
        column[section, "failed"] = sum(stream["errorCount"] for stream in streams)
        column[section, "unsent"] = sum(stream["unsentCount"] for stream in streams)
    if reports:
        for kind in ("wrong", "unchecked"):
            column["Step", f"{kind} answers"] = sum(
                report[f"{kind}AnswerCount"] for report in reports
            )
        column["Machines", "cores of the busiest driver"] = max(
            report["driverCoreCount"] for report in reports
        )
    return column


def sum_by_key(items: Iterable[tuple[str, float]]) -> defaultdict[str, float]:
    sums: defaultdict[str, float] = defaultdict(float)
    for key, value in items:
        sums[key] += value
    return sums


def select_metric(values: dict[str, float], metric: str) -> defaultdict[str, float]:
    """Returns the values of `metric` by the value of its first label."""
    pattern = re.compile(metric + r'\{\w+="([^"]*)"')
    return sum_by_key(
        (match[1], value) for name, value in values.items() if (match := pattern.match(name))
    )


def add_shares(column: Column, section: str, values: dict[str, float], divisor: float = 1) -> None:
    total = sum(values.values())
    column[section, "all"] = total / divisor
    for name, value in sorted(values.items(), key=lambda item: -item[1]):
        if value >= MINIMUM_SHARE * total > 0:
            column[section, name] = value / divisor


def summarize_nodes(nodes: list[Any], has_queries: bool) -> Column:
    column: Column = {("Step", "nodes measured"): len(nodes)}
    increases = sum_by_key(item for node in nodes for item in node["increases"].items())
    gauges = sum_by_key(item for node in nodes for item in node["gauges"].items())
    cores = sum_by_key(item for node in nodes for item in node["cores"].items())
    rates = sum_by_key(
        (name, increase / node["seconds"])
        for node in nodes
        for name, increase in node["increases"].items()
    )
    for cause, count in select_metric(increases, "elections_total").items():
        column["Elections", cause] = count
    for node in nodes:
        if node["gauges"].get("leader"):
            column["Machines", "cores of the leader"] = sum(node["cores"].values())
    column["Machines", "cores of the busiest node"] = max(
        sum(node["cores"].values()) for node in nodes
    )
    column["Machines", "replicas per node, MB"] = gauges["stored_bytes"] / len(nodes) / 1e6
    copy_bytes = gauges["copies_statement_bytes"] + gauges["copies_term_bytes"]
    column["Machines", "copies per node, MB"] = copy_bytes / len(nodes) / 1e6
    column["Machines", "nodes filling copies"] = gauges["copies_filling"]
    messages = select_metric(rates, "rpc_requests_total")
    if has_queries and (query_rate := select_metric(rates, "requests_total")["query"]):
        column["Per query", "CPU of all nodes, ms"] = 1000 * sum(cores.values()) / query_rate
        column["Per query", "messages of all kinds"] = sum(messages.values()) / query_rate
        for unit in ("rounds", "calls"):
            values = select_metric(rates, f"query_read_{unit}_total")
            add_shares(column, f"Read {unit} per query", values, query_rate)
    phase_rates = select_metric(rates, "commit_phase_seconds_count")
    for phase, seconds in select_metric(rates, "commit_phase_seconds_sum").items():
        if phase_rates[phase]:
            column["Commit phase, mean ms", phase] = 1000 * seconds / phase_rates[phase]
    add_shares(column, "Messages/s", messages)
    add_shares(column, "Request MB/s", select_metric(rates, "rpc_request_bytes_total"), 1e6)
    add_shares(column, "Cores", cores)
    return column


def summarize_step(step: Any) -> Column:
    results = list(step["results"].values())
    column: Column = {("Step", "seconds"): step["seconds"]}
    for result in step["results"].values():
        if "repair_seconds" in result:
            column["Step", "seconds until repaired"] = result["repair_seconds"]
    column |= summarize_drivers([result["driver"] for result in results if "driver" in result])
    for result in results:
        if "loader" in result:
            column["Load", "triples/s"] = result["loader"]["load"]["triplesPerSecond"]
    if floors := [result["floor"] for result in results if result.get("floor")]:
        column["Network floor", "p50 of the median host, ms"] = median(p50 for p50, _ in floors)
        column["Network floor", "p99 of the median host, ms"] = median(p99 for _, p99 in floors)
    if hosts := [result["host"] for result in results if "host" in result]:
        for label, key in [
            ("busy cores", "busy_cores"),
            ("stolen cores", "stolen_cores"),
            ("TCP segments/s", "segments"),
        ]:
            column["Machines", f"{label}, median"] = median(host[key] for host in hosts)
            column["Machines", f"{label}, maximum"] = max(host[key] for host in hosts)
        column["Machines", "MB/s sent by all"] = sum(host["sent_bytes"] for host in hosts) / 1e6
    if nodes := [node for result in results for node in result.get("nodes", {}).values()]:
        has_queries = any(section in ("Queries", "Analytic") for section, _ in column)
        column |= summarize_nodes(nodes, has_queries)
    return column


def list_problems(step: Any) -> list[str]:
    problems = [f"no result from {host}" for host in step["missing_hosts"]]
    for host, result in step["results"].items():
        problems += [f"{host}: {problem}" for problem in result["problems"]]
    return problems


def format_number(value: float | None) -> str:
    if value is None:
        return ""
    return f"{value:,.0f}" if value >= 100 else f"{round(value, 3):.3g}"


def format_report(result_files: list[Path]) -> str:
    steps = [json.loads(file.read_text()) for file in result_files]
    columns = [summarize_step(step) for step in steps]
    rows = dict.fromkeys(row for column in columns for row in column)
    table = [[""] + [step["name"] for step in steps]]
    for row in sorted(rows, key=lambda row: SECTIONS.index(row[0])):
        table.append([": ".join(row)] + [format_number(column.get(row)) for column in columns])
    widths = [max(map(len, cells)) for cells in zip(*table)]
    lines = [
        "  ".join([label.ljust(widths[0]), *map(str.rjust, cells, widths[1:])])
        for label, *cells in table
    ]
    for step in steps:
        drivers = [result["driver"] for result in step["results"].values() if "driver" in result]
        examples = [problem for driver in drivers for problem in driver["problems"]]
        examples.sort(key=lambda problem: not problem.startswith("WRONG"))
        for problem in list_problems(step)[:PROBLEM_LIMIT] + examples[:PROBLEM_LIMIT]:
            lines.append(f"{step['name']}: {problem[:500]}")
    return "\n".join(lines)
