"""Compiles the project, then runs its tests and static checks from one queue, longest first."""

import argparse
import dataclasses
import os
import shutil
import sys
import time
from collections.abc import Mapping, Sequence

import suite
from build import compile_project
from durations import DEFAULT_SECONDS, read_durations, write_durations
from job import PROJECT_DIRECTORY, Job, Result, run_job
from scheduler import Capacity, measure_capacity, run_jobs
from static_checks import list_check_jobs

OUTPUT_DIRECTORY = PROJECT_DIRECTORY / "target/test-output"
MIN_PROCESS_TEST_CORE_COUNT = 8
MAX_QUICK_JOB_SECONDS = 30
# Longer jobs that --quick runs too: answers against references, faults, and three real nodes.
QUICK_JOB_NAMES = {
    "ClusterSimulationTest#keepsAllPromisesUnderFaults#0",
    "CommandLineTest#followsTheQuickStart",
    "DifferentialTest#agreesWithJenaOnDenseGraph",
    "DifferentialTest#agreesWithJenaOnLargeGraph",
    "GraphPermissionsTest",
    "ShaclConformanceTest",
    "SparqlConformanceTest",
}
EXCERPT_LINE_COUNT = 60
MAX_LINE_LENGTH = 300


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bin/test", description=__doc__)
    add_argument = parser.add_argument
    add_argument(
        "names",
        nargs="*",
        metavar="NAME",
        help="a class (SegmentTest), a method (SegmentTest#METHOD), a module (storage), a process"
        " test (test_second_cluster), 'process', 'checks' or 'known-issues'; by default all except"
        " the known issues",
    )
    add_argument("--quick", action="store_true", help="omit process tests and the longest classes")
    add_argument("--cores", type=int, help="the number of cores to occupy (all)")
    add_argument("-D", dest="properties", action="append", default=[], metavar="KEY=VALUE")
    add_argument("--record-durations", action="store_true", help="update durations.txt")
    return parser.parse_intermixed_args()


def find_named_jobs(name: str, jobs: Sequence[Job], properties: Sequence[str]) -> list[Job]:
    class_name, _, method_name = name.rpartition("/")[2].partition("#")
    if matching_jobs := [
        job
        for job in jobs
        if name in (job.group, job.full_name) or f"{job.name}#".startswith(f"{name}#")
    ]:
        return matching_jobs
    paths = [path for path in suite.list_test_sources() if path.stem == class_name]
    if not (paths and method_name):
        sys.exit(f"bin/test: no class, module or process test is named {name!r}")
    return [job for path in paths for job in suite.list_method_jobs(path, method_name, properties)]


def select_jobs(
    arguments: argparse.Namespace, capacity: Capacity, durations: Mapping[str, int]
) -> list[Job]:
    properties = [f"-D{definition}" for definition in arguments.properties]
    jobs = [*list_check_jobs(), *suite.list_python_test_jobs(), *suite.list_junit_jobs(properties)]
    process_jobs = list(suite.list_process_jobs())
    if arguments.names:
        candidates = [*jobs, *process_jobs, *suite.list_expected_failure_jobs()]
        jobs = [
            j for name in arguments.names for j in find_named_jobs(name, candidates, properties)
        ]
        jobs += [job for job in process_jobs if job.name in {j.prerequisite_name for j in jobs}]
    elif capacity.core_count >= MIN_PROCESS_TEST_CORE_COUNT or os.environ.get(
        "NUNATAK_TEST_REQUIRE_PROCESS_TESTS"
    ):
        jobs += process_jobs
    elif not arguments.quick:
        print(f"Skipping the process tests: they need {MIN_PROCESS_TEST_CORE_COUNT} cores.")
    if arguments.quick:
        jobs = [
            job
            for job in jobs
            if job.name in QUICK_JOB_NAMES
            or job.group == "checks"
            or (job.group != "process" and durations.get(job.full_name, 0) <= MAX_QUICK_JOB_SECONDS)
        ]
    unique_jobs = {job.full_name: job for job in jobs}.values()
    prerequisite_names = {job.prerequisite_name for job in jobs}
    return sorted(
        unique_jobs,
        key=lambda job: (
            job.name not in prerequisite_names,
            -durations.get(job.full_name, DEFAULT_SECONDS),
        ),
    )


def read_log_lines(result: Result) -> list[str]:
    return result.log_path.read_text(errors="replace").splitlines()


def print_progress(result: Result, finished_count: int, job_count: int) -> None:
    line = f"[{finished_count}/{job_count}] {result.status} {result.job.full_name}"
    line += f" ({result.elapsed_seconds:.0f} s)"
    if result.status == "SKIP" or result.job.group == "known-issues":
        line += ": " + "".join(read_log_lines(result)[-1:])
    print(line, flush=True)


def print_failure(result: Result) -> None:
    lines = read_log_lines(result)
    junit_indexes = [index for index, line in enumerate(lines) if line.startswith("Failures (")]
    start_index = junit_indexes[-1] if junit_indexes else max(0, len(lines) - EXCERPT_LINE_COUNT)
    print(f"\n===== {result.status} {result.job.full_name} =====")
    for line in lines[start_index : start_index + EXCERPT_LINE_COUNT]:
        print(line[:MAX_LINE_LENGTH])
    for dump_path in sorted(result.log_path.parent.glob("threads-*.txt")):
        print(f"Thread dump: {dump_path}\n{dump_path.read_text(errors='replace')}")
    print(f"Log: {result.log_path}")


def print_summary(results: Sequence[Result], elapsed_seconds: float) -> None:
    failures = [result for result in results if result.is_failure]
    for failure in failures:
        print_failure(failure)
    skipped_job_count = sum(result.status == "SKIP" for result in results)
    print(
        f"\n{len(results)} jobs in {elapsed_seconds:.0f} s: {len(failures)} failed,"
        f" {skipped_job_count} skipped. Tests run: {sum(r.test_count for r in results)},"
        f" of which skipped: {sum(r.skipped_count for r in results)}."
    )
    if failures:
        print("FAILED. To repeat: bin/test", *(failure.job.full_name for failure in failures))


def main() -> int:
    arguments = parse_arguments()
    start_time = time.monotonic()
    print("Compiling", flush=True)
    if not compile_project():
        return 1
    print(f"Compiled in {time.monotonic() - start_time:.0f} s", flush=True)

    capacity = measure_capacity()
    if arguments.cores:
        capacity = dataclasses.replace(capacity, core_count=max(1, arguments.cores))
    durations = read_durations()
    jobs = select_jobs(arguments, capacity, durations)
    shutil.rmtree(OUTPUT_DIRECTORY, ignore_errors=True)
    results: list[Result] = []
    for result in run_jobs(jobs, capacity, lambda job: run_job(job, OUTPUT_DIRECTORY)):
        results.append(result)
        print_progress(result, len(results), len(jobs))
    if arguments.record_durations:
        passed_results = [result for result in results if result.status == "PASS"]
        write_durations(
            durations | {r.job.full_name: round(r.elapsed_seconds) for r in passed_results}
        )
    print_summary(results, time.monotonic() - start_time)
    return 1 if any(result.is_failure for result in results) else 0


if __name__ == "__main__":
    sys.exit(main())
