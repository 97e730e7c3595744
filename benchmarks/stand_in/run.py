#!/usr/bin/env python3
"""Runs the working day on a list of hosts, checks the answers, and shows where the time goes.

Start the same command on every host, each with its own --self. The first of --drivers prints the
results, and rewrites report.txt in the results directory after each step. Nodes keep running until
the step 'stop', so later invocations can run further steps.
"""

import contextlib
import gzip
import json
import signal
import sys
import time
from pathlib import Path

from barrier import Barrier
from nodes import start_script
from options import Options, parse_steps
from report import format_report
from results import Step
from steps import RESULT_GRACE_SECONDS, Host
from workloads import WORKLOADS

STEP_NAMES = ["start", "load", "settle", *WORKLOADS, "stop", "report"]
DEFAULT_STEPS = (
    "start load idle queries mixed analytic day peak commit-peak kill-leader start kill-zone stop"
).split()

# No further step runs after a problem in one of these, apart from 'stop'.
REQUIRED_STEPS = ("start", "load")


def read_steps(directory: Path) -> list[Step]:
    files = sorted(directory.glob("*.json.gz"))
    return [Step(json.loads(gzip.decompress(file.read_bytes()))) for file in files]


def run_step(options: Options, barrier: Barrier) -> Step | None:
    """Returns the results of all hosts, on the host that collects them."""
    fields = Host(options, barrier).run_step()
    if not fields:
        return None
    fields["arguments"] = sys.argv[1:]
    result_file = options.get_results_directory() / f"{time.time_ns()}-{options.step}.json.gz"
    result_file.write_bytes(gzip.compress(json.dumps(fields).encode(), compresslevel=3))
    step = Step(fields)
    print(f"{step.name}: {step.seconds:.0f} s, {len(step.problems)} problems", flush=True)
    return step


def start_network_probes(options: Options) -> contextlib.AbstractContextManager[None]:
    if len(options.list_participants()) == 1:
        return contextlib.nullcontext()
    peers = [host for host in options.hosts if host != options.own_host]
    address = options.own_host, options.get_floor_port()
    return start_script("network_floor.py", options.get_probe_file(), *address, *peers)


def run_steps(step_options: list[Options]) -> list[Step]:
    options = step_options[0]
    directory = options.get_results_directory()
    barrier = Barrier(options.list_participants(), options.own_host, options.port - 1)
    earlier_steps, steps, has_failed = read_steps(directory), [], False
    try:
        with start_network_probes(options):
            for options in step_options:
                if has_failed and options.step != "stop":
                    continue
                if step := run_step(options, barrier):
                    steps.append(step)
                if options.step in REQUIRED_STEPS:
                    has_failed = barrier.broadcast_value(
                        bool(step and step.problems), RESULT_GRACE_SECONDS
                    )
                if step:
                    (directory / "report.txt").write_text(format_report(earlier_steps + steps))
    finally:
        barrier.wait_for_replies()
    return steps


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    all_options = parse_steps(__doc__, STEP_NAMES, DEFAULT_STEPS)
    directory = all_options[0].get_results_directory()
    all_options[0].directory.mkdir(parents=True, exist_ok=True)
    (directory / "logs").mkdir(parents=True, exist_ok=True)
    step_options = [options for options in all_options if options.step != "report"]
    steps = run_steps(step_options) if step_options else []
    if len(step_options) < len(all_options):
        steps = read_steps(directory)
    if steps:
        print(format_report(steps), end="")
    return 1 if any(step.problems for step in steps) else 0


if __name__ == "__main__":
    sys.exit(main())
