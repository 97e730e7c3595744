"""Runs one command of the test suite, with a log, a timeout and a temporary directory."""

import contextlib
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
SKIP_EXIT_STATUS = 77
THREAD_DUMP_TIMEOUT_SECONDS = 20


@dataclass(frozen=True)
class Job:
    """The group is a module's name, "process" or "checks".

    In the command, {output} stands for the job's output directory and {tmp} for its temporary
    directory. After its timeout, the job has cleanup_seconds to exit before it is killed.
    """

    group: str
    name: str
    command: Sequence[str]
    working_directory: Path = PROJECT_DIRECTORY
    core_count: float = 1
    memory_gibibytes: int = 2
    niceness: int = 7
    timeout_seconds: float = 1200
    cleanup_seconds: float = 0
    prerequisite_name: str | None = None

    @property
    def full_name(self) -> str:
        return f"{self.group}/{self.name}"


@dataclass(frozen=True)
class Result:
    """The status is PASS, SKIP, FAIL or TIMEOUT. The counts are those of JUnit's reports."""

    job: Job
    status: str
    elapsed_seconds: float
    log_path: Path
    test_count: int
    skipped_count: int

    @property
    def is_failure(self) -> bool:
        return self.status not in ("PASS", "SKIP")


def run_job(job: Job, output_root: Path) -> Result:
    output_directory = output_root / job.full_name
    output_directory.mkdir(parents=True)
    log_path = output_directory / "output.log"
    start_time = time.monotonic()
    with (
        tempfile.TemporaryDirectory(prefix="nunatak-", ignore_cleanup_errors=True) as tmp,
        log_path.open("a") as log_file,
    ):
        command = [
            word.replace("{output}", str(output_directory)).replace("{tmp}", tmp)
            for word in job.command
        ]
        process = subprocess.Popen(
            ["nice", "-n", str(job.niceness), *command],
            cwd=job.working_directory,
            env=os.environ | {"TMPDIR": tmp},
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
        )
        try:
            exit_status = process.wait(job.timeout_seconds)
            status = {0: "PASS", SKIP_EXIT_STATUS: "SKIP"}.get(exit_status, "FAIL")
        except subprocess.TimeoutExpired:
            dump_threads(find_process_ids(tmp), output_directory)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(job.cleanup_seconds)
            status = "PASS" if process.returncode == 0 else "TIMEOUT"
        finally:
            process.kill()
            for process_id in find_process_ids(tmp):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process_id, signal.SIGKILL)
            process.wait()
    suites = [ElementTree.parse(path).getroot() for path in output_directory.glob("TEST-*.xml")]
    test_count = sum(int(suite.attrib["tests"]) for suite in suites)
    skipped_count = sum(int(suite.attrib["skipped"]) for suite in suites)
    return Result(job, status, time.monotonic() - start_time, log_path, test_count, skipped_count)


def find_process_ids(temporary_directory: str) -> list[int]:
    """Finds a job's processes by their TMPDIR, since nodes leave its process group and session."""
    prefix = f"\0TMPDIR={temporary_directory}\0".encode()
    process_ids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if prefix in b"\0" + (path / "environ").read_bytes():
                process_ids.append(int(path.name))
    return process_ids


def dump_threads(process_ids: Sequence[int], output_directory: Path) -> None:
    """Writes threads-PID.txt for each JVM. Unlike Thread.print, this includes virtual threads."""
    jcmd = Path(os.environ["JAVA_HOME"], "bin/jcmd")
    for process_id in process_ids:
        with contextlib.suppress(OSError, subprocess.TimeoutExpired):
            if Path(f"/proc/{process_id}/exe").readlink().name == "java":
                dump_path = output_directory / f"threads-{process_id}.txt"
                subprocess.run(
                    [jcmd, str(process_id), "Thread.dump_to_file", f'"{dump_path}"'],
                    capture_output=True,
                    timeout=THREAD_DUMP_TIMEOUT_SECONDS,
                )
