"""Runs jobs in the given order, as many at once as the machine's cores and memory permit."""

import os
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

from job import Job, Result


@dataclass(frozen=True)
class Capacity:
    core_count: int
    memory_gibibytes: int

    def can_run(self, jobs: Sequence[Job]) -> bool:
        """A job that exceeds the capacity runs alone."""
        return len(jobs) == 1 or (
            sum(job.core_count for job in jobs) <= self.core_count
            and sum(job.memory_gibibytes for job in jobs) <= self.memory_gibibytes
        )


def measure_capacity() -> Capacity:
    available_kibibytes = Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0]
    return Capacity(len(os.sched_getaffinity(0)), int(available_kibibytes) >> 20)


def run_jobs(
    jobs: Sequence[Job], capacity: Capacity, run_job: Callable[[Job], Result]
) -> Iterator[Result]:
    """Yields each result when its job ends.

    A job passes an earlier one only if that waits for its prerequisite, so small jobs cannot
    starve a large one.
    """
    queued_jobs = list(jobs)
    running_jobs: dict[Future[Result], Job] = {}
    unfinished_names = {job.name for job in jobs}
    with ThreadPoolExecutor(capacity.core_count) as executor:
        while queued_jobs or running_jobs:
            for job in [j for j in queued_jobs if j.prerequisite_name not in unfinished_names]:
                if not capacity.can_run([*running_jobs.values(), job]):
                    break
                queued_jobs.remove(job)
                running_jobs[executor.submit(run_job, job)] = job
            for future in wait(running_jobs, return_when=FIRST_COMPLETED).done:
                unfinished_names.discard(running_jobs.pop(future).name)
                yield future.result()
