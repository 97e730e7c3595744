"""The command line, which is the same on every host apart from --self."""

import argparse
import copy
import re
import shlex
from dataclasses import dataclass
from pathlib import Path

LOOPBACK = "127.0.0.1"
ZONE_COUNT = 3


@dataclass(frozen=True)
class NodeAddress:
    index: int
    host: str
    port: int

    @property
    def zone(self) -> str:
        return f"zone-{self.index % ZONE_COUNT}"

    def __str__(self) -> str:
        return f"{self.host}:{self.port}"


@dataclass(frozen=True)
class GraphParts:
    indexes: range
    count: int


@dataclass(frozen=True)
class Options:
    step: str
    directory: Path
    results_directory: Path | None
    program: Path
    server_program: Path | None
    hosts: list[str]
    drivers: list[str]
    spare_drivers: int
    own_host: str
    nodes_per_host: int
    own_cores: int | None
    port: int
    credentials: Path | None
    server_options: list[str]
    generate_options: list[str]
    bench_options: list[str]
    profiler: str | None
    balancer: str | None
    answers: Path | None
    analytic_shapes: str
    pauses: bool
    slow_nodes: list[int] | None
    triples: int
    parts: GraphParts
    warmup: int
    duration: int
    query_rate: int
    commit_rate: int
    load_rate: int
    delta_triples: int | None
    night_loaders: int
    revision: int
    after_load: int
    down_time: int | None
    analytic_clients: int
    analytic_rounds: int
    analytic_timeout: int
    peak_clients: int
    timeout: int
    step_timeout: int

    def list_nodes(self) -> list[NodeAddress]:
        host_count = len(self.hosts)
        return [
            NodeAddress(index, self.hosts[index % host_count], self.port + index // host_count)
            for index in range(host_count * self.nodes_per_host)
        ]

    def list_participants(self) -> list[str]:
        """Returns every host once. The first one collects the results."""
        return list(dict.fromkeys(self.drivers + self.hosts))

    def get_server_program(self) -> Path:
        return self.server_program or self.program

    def get_floor_port(self) -> int:
        return self.port - 2

    def get_balancer_port(self) -> int:
        return self.port - 3

    def get_results_directory(self) -> Path:
        return self.results_directory or self.directory / "results"

    def get_log_file(self, name: str) -> Path:
        return self.get_results_directory() / "logs" / f"{name}.log"

    def get_probe_file(self) -> Path:
        return self.directory / "probes.txt"

    def get_url(self, node: NodeAddress) -> str:
        return f"{'https' if self.credentials else 'http'}://{node}"


def split_names(text: str) -> list[str]:
    return text.split(",")


def split_numbers(text: str) -> list[int]:
    return [int(number) for number in text.split(",")]


def parse_parts(text: str) -> GraphParts:
    first, last, count = map(int, re.split("[-/]", text))
    if not first <= last < count:
        raise argparse.ArgumentTypeError(f"{text} must have FIRST <= LAST < COUNT")
    return GraphParts(range(first, last + 1), count)


def resolve_path(text: str) -> Path:
    return Path(text).resolve()


def parse_steps(description: str, step_names: list[str], default_steps: list[str]) -> list[Options]:
    """Returns the options of each step."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    program = Path(__file__).resolve().parents[2] / "dist/bin/nunatak"
    step_help = f"any of {', '.join(step_names)}; with options of its own as in 'day --warmup 90'"
    add("steps", nargs="*", default=default_steps, help=step_help)
    add("--directory", type=resolve_path, required=True, help="for the nodes' data")
    add(
        "--results-directory",
        type=resolve_path,
        help="for results and logs, instead of DIRECTORY/results",
    )
    add("--program", type=resolve_path, default=program, help="the launcher of a build")
    add("--server-program", type=resolve_path, help="another build for the nodes and loaders")
    add("--hosts", type=split_names, default=LOOPBACK, help="the hosts of the nodes, with commas")
    add("--drivers", type=split_names, default=LOOPBACK, help="the hosts of the clients")
    add("--spare-drivers", type=int, default=0, help="the most contended ones, which a step omits")
    add("--self", dest="own_host", default=LOOPBACK, help="this host's name in those lists")
    add("--nodes-per-host", type=int, default=1, help="nodes on each of --hosts")
    add("--own-cores", type=int, help="pins each node of a host to this many cores of its own")
    add("--port", type=int, default=7070, help="the first node's; this script uses the three below")
    add("--credentials", type=resolve_path, help="output of 'nunatak credentials create'")
    add(
        "--server-options",
        type=shlex.split,
        default="",
        help="passed to 'nunatak server'; {node} is its index",
    )
    add("--generate-options", type=shlex.split, default="", help="passed to 'nunatak generate'")
    add("--bench-options", type=shlex.split, default="", help="passed to 'nunatak bench'")
    add("--profiler", help="a command that gets each measured step and a node's process ID")
    add(
        "--balancer",
        help="a load balancer's command, which each driver runs and sends its requests to. "
        "It gets NODES, BALANCER_PORT and, with credentials, NUNATAK_CA_FILE",
    )
    add("--answers", type=resolve_path, help="output of 'nunatak generate --answers'")
    add("--pauses", action="store_true", help="pause the nodes at random, as contended hosts do")
    add(
        "--slow-nodes",
        type=split_numbers,
        help="indexes of those paused half of the time, not 3,10,17,...",
    )
    add("--triples", type=int, default=2_000_000_000, help="size of the graph")
    add(
        "--parts", type=parse_parts, default="0-0/1", help="FIRST-LAST/COUNT: those that are loaded"
    )
    add("--warmup", type=int, default=20, help="unmeasured seconds of each workload")
    add("--duration", type=int, default=60, help="measured seconds of each workload, at least")
    add("--query-rate", type=int, default=4000, help="queries/s of all drivers")
    add("--commit-rate", type=int, default=2000, help="commits/s of all drivers")
    add("--load-rate", type=int, default=0, help="triples/s of the nightly load; 0 is no limit")
    add(
        "--delta-triples",
        type=int,
        help="its size, instead of 5%% of the graph or --duration at --load-rate",
    )
    add("--revision", type=int, default=0, help="replaces a named graph by this revision of it")
    add("--night-loaders", type=int, default=20, help="hosts that load it, at most")
    add("--after-load", type=int, default=0, help="seconds that a workload outlasts it, at least")
    add("--down-time", type=int, help="seconds after which killed nodes are restarted")
    add("--analytic-clients", type=int, default=4, help="in the working day")
    add("--analytic-shapes", default="large-.*", help="a regular expression of their names")
    add("--analytic-rounds", type=int, default=1, help="runs of each shape in the step 'analytic'")
    add("--analytic-timeout", type=int, default=60, help="seconds after which one has failed")
    add("--peak-clients", type=int, default=2400, help="closed-loop clients of the peaks")
    add("--timeout", type=int, default=15, help="seconds after which a request has failed")
    add("--step-timeout", type=int, default=300, help="seconds of a step, beyond its workload")
    common_arguments = parser.parse_args()
    steps = []
    for text in common_arguments.steps:
        words = [*shlex.split(text), f"--directory={common_arguments.directory}"]
        arguments = vars(parser.parse_args(words, copy.copy(common_arguments)))
        name = " ".join(arguments.pop("steps"))
        if name not in step_names:
            parser.error(f"unknown step: {name}")
        steps.append(Options(step=name, **arguments))
    if steps[0].own_host not in steps[0].list_participants():
        parser.error(f"--self={steps[0].own_host} is in neither --hosts nor --drivers")
    return steps
