"""The measured steps, and the commands that generate their load."""

import math
import shlex
import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from options import NodeAddress, Options

QUERY_CLIENT_COUNT = 400
COMMIT_CLIENT_COUNT = 150
WORKING_DAY = "interactive,analytic,commits"

Status = dict[str, Any]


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
    """`select_victims` returns the nodes that are killed a third into the measured time."""

    streams: str
    is_closed_loop: bool = False
    has_load: bool = False
    select_victims: Callable[[Status], list[str]] | None = None


WORKLOADS = {
    "idle": Workload(""),
    "queries": Workload("interactive"),
    "commits": Workload("commits"),
    "mixed": Workload("interactive,commits"),
    "analytic": Workload("analytic"),
    "day": Workload(WORKING_DAY, has_load=True),
    "peak": Workload("interactive", is_closed_loop=True),
    "commit-peak": Workload("commits", is_closed_loop=True),
    "kill-node": Workload("interactive", select_victims=select_storage_node),
    "repair": Workload(WORKING_DAY, has_load=True, select_victims=select_storage_node),
    "kill-leader": Workload(WORKING_DAY, has_load=True, select_victims=select_leader),
    "kill-zone": Workload(WORKING_DAY, has_load=True, select_victims=select_leader_zone),
}


def format_command(*arguments: object) -> str:
    return shlex.join(map(str, arguments))


def create_init_command(options: Options) -> str:
    """A build before 0.4.0, with which a run may compare, creates its cluster by itself."""
    cluster = format_command(options.get_server_program(), "cluster")
    endpoint = options.get_url(options.list_nodes()[0])
    return f"[[ $({cluster} --help) != *' init '* ]] || {cluster} init --endpoint={endpoint}"


def create_base_load_command(
    options: Options, node: NodeAddress, hosts: list[str], load_name: str
) -> str:
    """Each of `hosts` generates and loads one shard of each of --parts."""
    host_index, host_count = hosts.index(node.host), len(hosts)
    generators = [
        format_command(
            *[options.program, "generate", f"--triples={options.triples}"],
            f"--shard={part * host_count + host_index}/{options.parts.count * host_count}",
            *options.generate_options,
        )
        for part in options.parts.indexes
    ]
    load = format_command(
        *[options.get_server_program(), "load", f"--endpoint={options.get_url(node)}"],
        *[f"--join={load_name}", f"--shard={host_index}/{host_count}"],
        *["--no-spool", "--format=ntriples", "-"],
    )
    return f"({' && '.join(generators)}) | {load}"


def create_nightly_load_command(options: Options, node: NodeAddress, json_file: Path) -> str:
    """One load at --load-rate, which by default lasts as long as the workload beside it."""
    url = options.get_url(node)
    pacer = Path(__file__).with_name("pace_lines.py")
    load = [
        options.get_server_program(),
        "load",
        f"--endpoint={url}",
        f"--spool-dir={options.directory}",
    ]
    pipeline = " | ".join(
        [
            format_command(options.program, "generate") + " $GENERATE_OPTIONS",
            format_command(sys.executable, pacer, options.load_rate),
            format_command(*load, "--format=ntriples", "-"),
        ]
    )
    return format_command(
        *[options.program, "bench", f"--query-url={url}/sparql", f"--json={json_file}"],
        *["--streams=load", "--warmup=0", "--duration=1", "--load-rate=0"],
        f"--delta-triples={get_delta_triple_count(options)}",
        f"--load-command={pipeline}",
    )


def get_delta_triple_count(options: Options) -> int:
    return options.delta_triples or options.load_rate * (options.warmup + options.duration)


def create_driver_command(
    options: Options, workload: Workload, nodes: list[NodeAddress], json_file: Path
) -> str | None:
    """Returns this driver's part of `workload`, if any. The first runs all analytic clients."""
    index, count = options.drivers.index(options.own_host), len(options.drivers)
    streams = [name for name in workload.streams.split(",") if name != "analytic" or index == 0]
    if not any(streams):
        return None
    urls = [options.get_url(node) for node in nodes[index::count] or nodes]
    settings = {
        "query-url": ",".join(url + "/sparql" for url in urls),
        "update-url": ",".join(url + "/update" for url in urls),
        "streams": ",".join(streams),
        "shard": f"{index}/{count}",
        "warmup": options.warmup,
        "duration": options.duration,
        "timeout": options.timeout,
        "analytic-clients": 1 if workload.streams == "analytic" else options.analytic_clients,
        "json": json_file,
    }
    for stream, rate, client_count in [
        ("query", options.query_rate, QUERY_CLIENT_COUNT),
        ("commit", options.commit_rate, COMMIT_CLIENT_COUNT),
    ]:
        if workload.is_closed_loop:
            rate, client_count = 0, options.peak_clients
        settings[f"{stream}-rate"] = rate / count
        settings[f"{stream}-clients"] = math.ceil(client_count / count)
    arguments = [f"--{name}={value}" for name, value in settings.items()] + ["--allow-errors"]
    if workload.has_load:
        arguments += ["--external-loads", f"--delta-triples={get_delta_triple_count(options)}"]
    return format_command(options.program, "bench", *arguments, *options.bench_options)
