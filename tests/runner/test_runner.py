"""Checks that the runner reports failures, ends hung jobs and keeps to the capacity."""

import os
import subprocess
import tempfile
import threading
import unittest
from pathlib import Path

from job import Job, Result, run_job
from scheduler import Capacity, run_jobs

HUNG_PROGRAM = """
void main() throws InterruptedException {
  Runnable task = new Semaphore(0)::acquireUninterruptibly;
  Thread.ofVirtual().name("hung-thread").start(task).join();
}
"""


class RunnerTest(unittest.TestCase):
    def setUp(self) -> None:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.directory = Path(directory.name)

    def run_script(self, name: str, script: str) -> Result:
        return run_job(Job("group", name, ["sh", "-c", script]), self.directory)

    def test_reports_exit_status(self) -> None:
        results = [self.run_script(code, f"exit {code}") for code in ("0", "77", "1", "137")]
        self.assertEqual([result.status for result in results], ["PASS", "SKIP", "FAIL", "FAIL"])
        self.assertEqual([result.is_failure for result in results], [False, False, True, True])

    def test_kills_process_that_outlives_job(self) -> None:
        fifo_path = self.directory / "fifo"
        os.mkfifo(fifo_path)
        reader = threading.Thread(target=fifo_path.read_bytes, daemon=True)
        reader.start()
        self.run_script("daemon", f"exec >'{fifo_path}'; setsid -f sleep 600; sleep 1")
        reader.join(60)
        self.assertFalse(reader.is_alive())

    def test_dumps_threads_at_timeout(self) -> None:
        source_path = self.directory / "Hung.java"
        source_path.write_text(HUNG_PROGRAM)
        java_home = os.environ["JAVA_HOME"]
        subprocess.run([f"{java_home}/bin/javac", source_path], check=True)
        command = [f"{java_home}/bin/java", "-cp", str(self.directory), "Hung"]
        result = run_job(Job("group", "hung", command, timeout_seconds=10), self.directory)
        self.assertEqual(result.status, "TIMEOUT")
        (dump_path,) = result.log_path.parent.glob("threads-*.txt")
        self.assertIn("hung-thread", dump_path.read_text())

    def test_keeps_to_capacity_and_prerequisites(self) -> None:
        jobs = [
            Job("group", "dependent", [], prerequisite_name="oversized"),
            Job("group", "large", [], memory_gibibytes=7),
            Job("group", "oversized", [], core_count=9),
            Job("group", "wide", [], core_count=4),
        ]
        events = []

        def record_start(job: Job) -> Result:
            events.append(f"start {job.name}")
            return Result(job, "PASS", 0, self.directory, 0, 0)

        for result in run_jobs(jobs, Capacity(core_count=4, memory_gibibytes=8), record_start):
            events.append(f"end {result.job.name}")
        names = ["large", "oversized", "dependent", "wide"]
        self.assertEqual(events, [f"{verb} {name}" for name in names for verb in ("start", "end")])
