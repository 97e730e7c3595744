"""The measured steps, and the commands that generate their load."""

import math
import shlex
import sys
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

from nodes import Status
from options import NodeAddress, Options

QUERY_CLIENT_COUNT = 400
COMMIT_CLIENT_COUNT = 150
DELTA_DIVISOR = 20
REPLACED_GRAPH = "http://example.org/life/source"
# A night that no run reaches, so that the named graph has terms of its own.
REPLACED_NIGHT = 20


def select_leader(status: Status) -> list[str]:
    return [status["leader"]]


def select_leader_zone(status: Status) -> list[str]:
    zones = {node["address"]: node["zone"] for node in status["nodes"]}
    return [address for address, zone in zones.items() if zone == zones[status["leader"]]]


def select_storage_node(status: Status) -> list[str]:
    followers = [node for node in status["nodes"] if node["address"] != status["leader"]]
    return [max(followers, key=lambda node: int(node["storedBytes"]))["address"]]


@dataclass(frozen=True)
class Workload:
    """`select_victims` returns the nodes that are killed a third into --duration."""

    streams: str = ""
    is_closed_loop: bool = False
    has_analytic: bool = False
    has_load: bool = False
    has_pauses: bool = False
    select_victims: Callable[[Status], list[str]] | None = None


MIXED = Workload("interactive,commits")
DAY = replace(MIXED, has_analytic=True, has_load=True)
WORKLOADS = {
    "idle": Workload(),
    "queries": Workload("interactive"),
    "commits": Workload("commits"),
    "mixed": MIXED,
    "paused": replace(MIXED, has_pauses=True),
    "analytic": Workload(has_analytic=True),
    "joins": replace(MIXED, has_analytic=True),
    "night": Workload(has_load=True),
    "day": DAY,
    "peak": Workload("interactive", is_closed_loop=True),
    "commit-peak": Workload("commits", is_closed_loop=True),
    "kill-node": Workload("interactive", select_victims=select_storage_node),
    "outage": replace(MIXED, select_victims=select_leader_zone),
    "repair": replace(DAY, select_victims=select_storage_node),
    "kill-leader": replace(DAY, select_victims=select_leader),
    "kill-zone": replace(DAY, select_victims=select_leader_zone),
}


def format_command(*arguments: object) -> str:
    return shlex.join(map(str, arguments))


def create_init_command(options: Options) -> str:
    """A build before 0.4.0, with which a run may compare, creates its cluster by itself."""
    cluster = format_command(options.get_server_program(), "cluster")
    endpoint = options.get_url(options.list_nodes()[0])
    return f"[[ $({cluster} --help) != *' init '* ]] || {cluster} init --endpoint={endpoint}"


@dataclass(frozen=True)
class LoadPlan:
    """One atomic load, of which each of `loaders` generates a shard. Night 0 is the base graph."""

    name: str
    night: int
    loaders: list[str]
    is_spooled: bool


def get_triple_count(options: Options, night: int) -> int:
    if night == 0:
        return options.triples * len(options.parts.indexes) // options.parts.count
    return (
        options.delta_triples
        or options.load_rate * options.duration
        or options.triples // DELTA_DIVISOR
    )


def create_load_command(options: Options, plan: LoadPlan, node: NodeAddress) -> str:
    index, count = plan.loaders.index(str(node)), len(plan.loaders)
    generate = [
        options.program,
        "generate",
        f"--triples={options.triples}",
        *options.generate_options,
    ]
    if plan.night == 0:
        generators = [
            format_command(
                *generate, f"--shard={part * count + index}/{options.parts.count * count}"
            )
            for part in options.parts.indexes
        ]
        source = f"({' && '.join(generators)})"
    else:
        delta = [
            f"--night={REPLACED_NIGHT if options.revision else plan.night}",
            *([f"--revision={options.revision}"] if options.revision else []),
            f"--delta-triples={get_triple_count(options, plan.night)}",
        ]
        source = format_command(*generate, *delta, f"--shard={index}/{count}")
        if options.load_rate:
            pacer = Path(__file__).with_name("pace_lines.py")
            source += " | " + format_command(sys.executable, pacer, options.load_rate / count)
    load = format_command(
        *[options.get_server_program(), "load", f"--endpoint={options.get_url(node)}"],
        *[f"--join={plan.name}", f"--shard={index}/{count}", "--format=ntriples"],
        *([f"--graph={REPLACED_GRAPH}", "--replace"] if plan.night and options.revision else []),
        f"--spool-dir={options.directory}" if plan.is_spooled else "--no-spool",
        "-",
    )
    return f"{source} | {load}"


def create_balancer_command(options: Options) -> str:
    nodes = " ".join(map(str, options.list_nodes()))
    variables = format_command(f"NODES={nodes}", f"BALANCER_PORT={options.get_balancer_port()}")
    return f"export {variables}; {options.balancer}"


def create_bench_command(
    options: Options, urls: list[str], settings: dict[str, object], json_file: Path
) -> str:
    """The driver runs until the file `stop` exists."""
    settings = {
        "query-url": ",".join(url + "/sparql" for url in urls),
        "update-url": ",".join(url + "/update" for url in urls),
        "warmup": options.warmup,
        "duration": options.duration + options.step_timeout,
        "stop-file": options.directory / "stop",
        "json": json_file,
        **settings,
    }
    if WORKLOADS[options.step].has_load:
        settings |= {"external-loads": 1, "delta-triples": get_triple_count(options, 1)}
    arguments = [f"--{name}={value}" for name, value in settings.items()] + ["--allow-errors"]
    if len(urls) > 1:
        arguments.append("--random-routing")
    return format_command(options.program, "bench", *arguments, *options.bench_options)


def create_request_settings(options: Options, drivers: list[str]) -> dict[str, object]:
    """Returns this driver's part of the short queries and commits."""
    workload = WORKLOADS[options.step]
    settings: dict[str, object] = {
        "streams": workload.streams,
        "shard": f"{drivers.index(options.own_host)}/{len(drivers)}",
        "timeout": options.timeout,
    }
    for stream, rate, client_count in [
        ("query", options.query_rate, QUERY_CLIENT_COUNT),
        ("commit", options.commit_rate, COMMIT_CLIENT_COUNT),
    ]:
        if workload.is_closed_loop:
            rate, client_count = 0, options.peak_clients
        settings[f"{stream}-rate"] = rate / len(drivers)
        settings[f"{stream}-clients"] = math.ceil(client_count / len(drivers))
    return settings


def create_analytic_settings(options: Options) -> dict[str, object]:
    settings: dict[str, object] = {
        "streams": "analytic",
        "shapes": options.analytic_shapes,
        "timeout": options.analytic_timeout,
        "analytic-clients": options.analytic_clients,
    }
    if not WORKLOADS[options.step].streams:
        settings |= {"analytic-clients": 1, "analytic-rounds": options.analytic_rounds, "warmup": 0}
    if options.answers:
        settings["answers"] = options.answers
    return settings
