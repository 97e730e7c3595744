#!/usr/bin/env python3
"""Runs the process tests of open and fixed issues, and prints each result.

Each test_*.py defines run_test(harness), which raises AssertionError while its bug exists. It runs
in its own network, mount and PID namespaces, so its faults reach only its own nodes. The exit
status is 1 unless every test in fixed/ passes. The others are expected failures.
"""

import argparse
import importlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Harness

TEST_DIRECTORY = Path(__file__).resolve().parent
FIXED_DIRECTORY = TEST_DIRECTORY / "fixed"
CORES_PER_TEST = 4
ASSERTION_FAILURE_STATUS = 3
REQUIRED_PROGRAMS = ["unshare", "ip"]
UNSHARE_COMMAND = ["unshare", "--net", "--mount-proc", "--pid", "--kill-child"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="tests such as test_second_cluster (all)")
    parser.add_argument("--launcher", default=TEST_DIRECTORY.parents[1] / "dist/bin/nunatak")
    parser.add_argument("--control", action="store_true", help="omit each trigger; expect PASS")
    parser.add_argument("--jobs", type=int, default=(os.cpu_count() or 1) // CORES_PER_TEST or 1)
    parser.add_argument("--timeout", type=float, default=240, help="seconds for all tests (240)")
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
    try:
        importlib.import_module(name).run_test(harness)
    except AssertionError as failure:
        print(failure)
        return ASSERTION_FAILURE_STATUS
    return 0


def run_isolated_test(name: str, arguments: argparse.Namespace, deadline: float) -> str:
    """Returns the line that reports the result."""
    start_time = time.monotonic()
    if start_time >= deadline:
        return f"SKIP  {name}: not started within --timeout"
    with tempfile.TemporaryDirectory(prefix="nunatak-", ignore_cleanup_errors=True) as directory:
        command = [*UNSHARE_COMMAND, sys.executable, "-B", __file__, name]
        command += ["--launcher", os.path.abspath(arguments.launcher)]
        command += ["--work-directory", directory] + ["--control"] * arguments.control
        try:
            process = subprocess.run(
                command,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                errors="replace",
                timeout=deadline - start_time,
            )
        except subprocess.TimeoutExpired:
            return f"ERROR {name}: not finished within --timeout"
    label = f"{name} ({time.monotonic() - start_time:.0f} s)"
    must_pass = arguments.control or name in list_tests(FIXED_DIRECTORY)
    if process.returncode == 0:
        return f"PASS  {label}" if must_pass else f"XPASS {label}: the bug did not show"
    result = "ERROR"
    if process.returncode == ASSERTION_FAILURE_STATUS:
        result = "FAIL " if must_pass else "XFAIL"
    last_line = process.stdout.strip().rpartition("\n")[2]
    return f"{result} {label}: {last_line[:400]}"


def main() -> int:
    arguments = parse_arguments()
    if arguments.work_directory:
        return run_in_namespaces(arguments.names[0], arguments)
    if skip_reason := find_skip_reason():
        print(f"Skipped the tests of known issues: {skip_reason}.")
        return 0
    fixed_names = list_tests(FIXED_DIRECTORY)
    names = arguments.names or fixed_names + list_tests(TEST_DIRECTORY)
    deadline = time.monotonic() + arguments.timeout
    print("Process tests (XFAIL: an open bug shows; ERROR: the setup failed):", flush=True)
    exit_status = 0
    with ThreadPoolExecutor(arguments.jobs) as executor:
        lines = executor.map(lambda name: run_isolated_test(name, arguments, deadline), names)
        for name, line in zip(names, lines):
            print(line, flush=True)
            if name in fixed_names and not line.startswith("PASS"):
                exit_status = 1
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
