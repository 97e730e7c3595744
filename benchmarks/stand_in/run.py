#!/usr/bin/env python3
"""Runs the working day on a list of hosts, checks the answers, and prints one table.

Start the same command on every host, each with its own --self. The first of --drivers prints the
results and keeps them in DIRECTORY/results. Nodes keep running until the step 'stop'.
"""

import json
import sys
import time
from pathlib import Path

from barrier import Barrier
from network_floor import start_reply_server
from options import Options, parse_steps
from report import format_report, list_problems
from steps import RESULT_GRACE_SECONDS, Host
from workloads import WORKLOADS

STEP_NAMES = ["start", "load", *WORKLOADS, "stop", "report"]
DEFAULT_STEPS = (
    "start load idle queries mixed analytic day peak commit-peak kill-leader start kill-zone stop"
).split()


def run_step(options: Options, barrier: Barrier) -> Path | None:
    """Returns the file with the results of all hosts, on the host that collects them."""
    name, host = options.step, Host(options, barrier)
    timeout = options.step_timeout + (options.warmup + options.duration if name in WORKLOADS else 0)
    victims = barrier.exchange_values(host.select_victims(name), timeout)[barrier.collector]
    start = time.monotonic()
    result = host.run_step(name, victims, start + timeout)
    remaining_seconds = max(0.0, start + timeout - time.monotonic())
    results = barrier.exchange_values(result, remaining_seconds + RESULT_GRACE_SECONDS)
    if not barrier.is_collector:
        return None
    seconds = time.monotonic() - start
    step = {
        "name": name,
        "seconds": seconds,
        "arguments": sys.argv[1:],
        "victims": victims,
        "missing_hosts": sorted(set(options.list_participants()) - set(results)),
        "results": results,
    }
    result_file = options.directory / "results" / f"{time.time_ns()}-{name}.json"
    result_file.write_text(json.dumps(step))
    print(f"{name}: {seconds:.0f} s, {len(list_problems(step))} problems", flush=True)
    return result_file


def has_problems(result_file: Path) -> bool:
    return bool(list_problems(json.loads(result_file.read_text())))


def main() -> int:
    steps = parse_steps(__doc__, STEP_NAMES, DEFAULT_STEPS)
    options = steps[0]
    for name in ("logs", "results"):
        (options.directory / name).mkdir(parents=True, exist_ok=True)
    start_reply_server(options.own_host, options.get_floor_port())
    barrier = Barrier(options.list_participants(), options.own_host, options.port - 1)
    result_files: list[Path] = []
    try:
        for step_options in steps:
            if step_options.step == "report":
                result_files = sorted((options.directory / "results").glob("*.json"))
            elif result_file := run_step(step_options, barrier):
                result_files.append(result_file)
            if step_options.step == "load":
                has_failed = bool(result_files) and has_problems(result_files[-1])
                if barrier.exchange_values(has_failed, RESULT_GRACE_SECONDS)[barrier.collector]:
                    return 1
    finally:
        barrier.wait_for_replies()
        if result_files:
            print(format_report(result_files))
    return 1 if any(map(has_problems, result_files)) else 0


if __name__ == "__main__":
    sys.exit(main())
