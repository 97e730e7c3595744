#!/usr/bin/env python3
"""Runs the process tests of open and fixed issues, and prints each result.

Each test_*.py defines run_test(harness), which raises AssertionError while its bug exists. It runs
in its own network, mount and PID namespaces, so its faults reach only its own nodes. The exit
status is 1 unless every test in fixed/ passes. The others are expected failures, each of which
needs a row in one of the tables that issue_list.py names.
"""

import argparse
import importlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Harness
from preconditions import SetupError

TEST_DIRECTORY = Path(__file__).resolve().parent
FIXED_DIRECTORY = TEST_DIRECTORY / "fixed"
CORES_PER_TEST = 4
CLEANUP_TIMEOUT_SECONDS = 90
ASSERTION_FAILURE_STATUS = 3
SKIP_STATUS = 77
LOG_TAIL_LINE_COUNT = 8
IS_REQUIRED = bool(os.environ.get("NUNATAK_TEST_REQUIRE_PROCESS_TESTS"))
REQUIRED_PROGRAMS = ["unshare", "ip"]
UNSHARE_COMMAND = ["unshare", "--net", "--mount-proc", "--pid", "--kill-child"]


def count_cores() -> int:
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="such as test_second_cluster (the open issues)")
    parser.add_argument("--launcher", default=TEST_DIRECTORY.parents[1] / "dist/bin/nunatak")
    parser.add_argument("--control", action="store_true", help="omit each trigger; expect PASS")
    parser.add_argument("--jobs", type=int, default=count_cores() // CORES_PER_TEST or 1)
    parser.add_argument("--timeout", type=int, default=300, help="seconds for each test (300)")
    parser.add_argument("--work-directory", type=Path, help=argparse.SUPPRESS)
    return parser.parse_args()


def find_skip_reason() -> str | None:
    if sys.platform != "linux" or os.geteuid() != 0:
        return "they need root on Linux"
    for program in REQUIRED_PROGRAMS:
        if shutil.which(program) is None:
            return f"{program} is not installed"
    if subprocess.run([*UNSHARE_COMMAND, "true"], capture_output=True).returncode != 0:
        return "unshare cannot create namespaces"
    return None


def list_tests(directory: Path) -> list[str]:
    return sorted(path.stem for path in directory.glob("test_*.py"))


def run_in_namespaces(name: str, arguments: argparse.Namespace) -> int:
    """Runs as PID 1, whose exit ends all nodes and releases all mounts."""
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    harness = Harness(Path(arguments.launcher), arguments.work_directory, arguments.control)
    sys.path.append(str(FIXED_DIRECTORY))

    def raise_timeout(*_: object) -> None:
        raise SetupError(f"not finished within --timeout {arguments.timeout}")

    # An exception lets the test end its disk stalls, during which SIGKILL cannot end a node.
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(arguments.timeout)
    try:
        importlib.import_module(name).run_test(harness)
    except AssertionError as failure:
        print(failure)
        return ASSERTION_FAILURE_STATUS
    return 0


def read_log_tails(directory: Path) -> list[str]:
    """Returns the last lines of each node's log, without the frames of stack traces."""
    tail_lines = []
    for path in sorted(directory.glob("*.log")):
        lines = [line for line in path.read_text(errors="replace").splitlines() if line[:1].strip()]
        tail_lines += [f"  {path.stem}: {line}" for line in lines[-LOG_TAIL_LINE_COUNT:]]
    return tail_lines


def run_isolated_test(name: str, arguments: argparse.Namespace) -> str:
    """Returns the line that reports the result, and the ends of the logs if it is unexpected."""
    start_time = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="nunatak-", ignore_cleanup_errors=True) as directory:
        command = [*UNSHARE_COMMAND, sys.executable, "-B", __file__, name]
        command += ["--launcher", os.path.abspath(arguments.launcher)]
        command += ["--timeout", str(arguments.timeout)]
        command += ["--work-directory", directory] + ["--control"] * arguments.control
        try:
            process = subprocess.run(
                command,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                errors="replace",
                timeout=arguments.timeout + CLEANUP_TIMEOUT_SECONDS,
            )
        except subprocess.TimeoutExpired:
            return f"ERROR {name}: not finished within --timeout {arguments.timeout}"
        log_tails = read_log_tails(Path(directory))
    label = f"{name} ({time.monotonic() - start_time:.0f} s)"
    must_pass = arguments.control or name in list_tests(FIXED_DIRECTORY)
    if process.returncode == 0:
        return f"PASS  {label}" if must_pass else f"XPASS {label}: the bug did not show"
    result = "ERROR"
    if process.returncode == ASSERTION_FAILURE_STATUS:
        result = "FAIL " if must_pass else "XFAIL"
    last_line = process.stdout.strip().rpartition("\n")[2]
    return "\n".join([f"{result} {label}: {last_line[:400]}", *(log_tails if must_pass else [])])


def main() -> int:
    arguments = parse_arguments()
    if arguments.work_directory:
        return run_in_namespaces(arguments.names[0], arguments)
    if skip_reason := find_skip_reason():
        print(f"{'Cannot run' if IS_REQUIRED else 'Skipped'} the process tests: {skip_reason}.")
        return 1 if IS_REQUIRED else SKIP_STATUS
    fixed_names = list_tests(FIXED_DIRECTORY)
    names = arguments.names or list_tests(TEST_DIRECTORY)
    if len(names) > 1:
        print("Process tests (XFAIL: an open bug shows; ERROR: the setup failed):", flush=True)
    failed_names = []
    with ThreadPoolExecutor(arguments.jobs) as executor:
        lines = executor.map(lambda name: run_isolated_test(name, arguments), names)
        for name, line in zip(names, lines):
            print(line, flush=True)
            if name in fixed_names and not line.startswith("PASS"):
                failed_names.append(name)
    if failed_names:
        print(f"Tests of fixed issues did not pass: {', '.join(failed_names)}")
    return 1 if failed_names else 0


if __name__ == "__main__":
    sys.exit(main())
