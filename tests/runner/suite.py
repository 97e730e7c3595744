"""Lists the jobs that run tests. journal/test-time.md has the measurements behind them."""

import dataclasses
import functools
import os
import re
import subprocess
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path

from build import JAVA_HOME, read_classpath
from job import PROJECT_DIRECTORY, Job

JVM_OPTIONS = """
    -ea -Xms256m -Xmx3g -XX:+UseParallelGC -XX:ActiveProcessorCount=4 -Djava.io.tmpdir={tmp}
    --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
    -Djunit.jupiter.execution.timeout.threaddump.enabled=true
""".split()
# The optimizing compiler takes half of the CPU time of a typical test class and gains it nothing.
SHORT_RUN_OPTIONS = ["-XX:TieredStopAtLevel=1", "-XX:ReservedCodeCacheSize=240m"]
LONG_RUN_OPTIONS = """
    -XX:InlineSmallCode=600 -XX:FreqInlineSize=120 -XX:MaxInlineLevel=4
    -XX:Tier4InvocationThreshold=50000 -XX:Tier4MinInvocationThreshold=6000
    -XX:Tier4CompileThreshold=150000 -XX:Tier4BackEdgeThreshold=400000
""".split()
# The classes that compute for long enough to gain from it.
LONG_RUNNING_CLASSES = """
    ClusterSimulationTest DifferentialTest FailoverLatencyTest InferenceDifferentialTest
    RandomRecoveryTest RangeMoveTest ReplicaRepairTest UncertainOutcomeTest
    BalancerTest DedicatedVoterPolicyTest
""".split()
# Each test method of these classes is a job, so that no class determines the end of the run.
SPLIT_CLASSES = """
    AbandonedHistoryTest AdminCommandsTest ClusterSimulationTest CommandLineTest DifferentialTest
    SmallHeapTest UpgradeTest
""".split()
# Parameterized methods of those classes, with their parameter types and their number of jobs.
SHARDED_METHODS = {
    "ClusterSimulationTest#keepsAllPromisesUnderFaults": ("long", 2),
    "DifferentialTest#agreesWithJenaOnSmallGraphs": (
        "org.nunatak.query.distributed.DistributionMode",
        2,
    ),
    "UpgradeTest#opensTheDataDirectory": ("java.nio.file.Path", 3),
    "UpgradeTest#restoresAChainThatTheUpgradedClusterHasVerified": ("java.nio.file.Path", 3),
}
MAX_SHARDED_INVOCATION_COUNT = 1000
TEST_METHOD_PATTERN = re.compile(r"\n  @(?:Parameterized)?Test\b.*?\n  void (\w+)\(", re.DOTALL)
# The tests of this module start nodes as processes, which lose their leader if they are starved.
PROCESS_MODULE = "cli"
# The tests of this module run in parallel.
PARALLEL_MODULE = "placement"
# These process tests assert latencies of a second or less, so they get idle cores and memory.
LATENCY_TESTS = ["test_long_list_timeout", "test_saturated_link_election", "test_stalled_reads"]


@functools.cache
def find_isolation_prefix() -> list[str]:
    """Returns the words that give a command its own ports, or none if the system refuses."""
    start_loopback = ["sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    if os.geteuid() == 0:
        prefix = ["unshare", "--net", *start_loopback]
    else:
        prefix = ["unshare", "--net", "--map-current-user", "--keep-caps", *start_loopback]
        prefix += ["setpriv", "--inh-caps=-all", "--ambient-caps=-all"]
    probe = subprocess.run(["env", *prefix, "true"], capture_output=True)
    return prefix if probe.returncode == 0 else []


def list_test_sources() -> list[Path]:
    return sorted(PROJECT_DIRECTORY.glob("modules/*/*/src/test/java/**/*Test.java"))


def get_class_name(source_path: Path) -> str:
    return str(source_path.with_suffix("")).rpartition("/src/test/java/")[2].replace("/", ".")


def create_junit_job(
    source_path: Path, name: str, selectors: Sequence[str], properties: Sequence[str]
) -> Job:
    module_directory = Path(str(source_path).rpartition("/src/test/java/")[0])
    command = [*find_isolation_prefix(), f"{JAVA_HOME}/bin/java", *JVM_OPTIONS]
    command += LONG_RUN_OPTIONS if source_path.stem in LONG_RUNNING_CLASSES else SHORT_RUN_OPTIONS
    command += ["-cp", read_classpath(module_directory), *properties]
    command += ["org.junit.platform.console.ConsoleLauncher", "execute", *selectors]
    command += ["--reports-dir={output}", "--details=summary", "--disable-ansi-colors"]
    job = Job(module_directory.name, name, command, module_directory)
    if job.group == PROCESS_MODULE:
        return dataclasses.replace(job, core_count=1.5, memory_gibibytes=3, niceness=2)
    return dataclasses.replace(job, core_count=3) if job.group == PARALLEL_MODULE else job


def list_method_jobs(
    source_path: Path, method_name: str, properties: Sequence[str]
) -> Iterator[Job]:
    name = f"{source_path.stem}#{method_name}"
    class_name = get_class_name(source_path)
    if name not in SHARDED_METHODS:
        selectors = [f"--select-class={class_name}", f"--include-methodname=.*#{method_name}"]
        yield create_junit_job(source_path, name, [*selectors, "--fail-if-no-tests"], properties)
        return
    parameter_types, shard_count = SHARDED_METHODS[name]
    method = f"method:{class_name}#{method_name}({parameter_types})"
    for shard in range(shard_count):
        indexes = ",".join(map(str, range(shard, MAX_SHARDED_INVOCATION_COUNT, shard_count)))
        selectors = [f"--select-iteration={method}[{indexes}]", "--fail-if-no-tests"]
        yield create_junit_job(source_path, f"{name}#{shard}", selectors, properties)


def list_junit_jobs(properties: Sequence[str]) -> Iterator[Job]:
    for path in list_test_sources():
        selectors = [f"--select-class={get_class_name(path)}"]
        if path.stem not in SPLIT_CLASSES:
            yield create_junit_job(path, path.stem, [*selectors, "--fail-if-no-tests"], properties)
            continue
        for method_name in sorted(set(TEST_METHOD_PATTERN.findall(path.read_text()))):
            yield from list_method_jobs(path, method_name, properties)
            selectors.append(f"--exclude-methodname=.*#{method_name}")
        # This job runs any test method that the regular expression has missed.
        yield create_junit_job(path, f"{path.stem}#others", selectors, properties)


def list_process_jobs() -> Iterator[Job]:
    """These jobs run at a higher priority than the others, since they assert real timeouts."""
    yield Job("process", "distribution", ["bin/build"], core_count=2, niceness=0)
    fault_command = """
        dist/bin/nunatak verify --data-dir {output}/cluster --nodes 3 --duration 1 --seed 1
        --port 7850 --faults kill,pause,wipe,rollback,damage_paused --server-option=--memory=512m
    """.split()
    yield Job(
        "process",
        "faults",
        [*find_isolation_prefix(), *fault_command],
        core_count=6,
        memory_gibibytes=6,
        niceness=0,
        prerequisite_name="distribution",
    )
    for path in sorted(PROJECT_DIRECTORY.glob("tests/known-issues/fixed/test_*.py")):
        yield create_process_test_job(path.stem)


def list_expected_failure_jobs() -> Iterator[Job]:
    for path in sorted(PROJECT_DIRECTORY.glob("tests/known-issues/test_*.py")):
        yield create_process_test_job(path.stem, group="known-issues")


def create_process_test_job(name: str, group: str = "process") -> Job:
    # The test ends itself after 300 s, and with it its disk stalls, which a kill would not.
    return Job(
        group,
        name,
        [sys.executable, "-B", "tests/known-issues/run.py", name],
        core_count=6 if name in LATENCY_TESTS else 1.5,
        memory_gibibytes=10 if name in LATENCY_TESTS else 3,
        niceness=0,
        timeout_seconds=290,
        cleanup_seconds=120,
        prerequisite_name="distribution",
    )


def list_python_test_jobs() -> list[Job]:
    command = [sys.executable, "-B", "-m", "unittest"]
    return [
        Job("runner", "test_runner", command, Path(__file__).parent),
        Job("stand_in", "test_report", command, PROJECT_DIRECTORY / "benchmarks/stand_in"),
    ]
