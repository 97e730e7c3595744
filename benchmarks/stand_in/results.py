"""The results of one step, and the computations on their samples."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterable
from typing import Any

from counters import Sample
from network_floor import Probe

CORE_USES = ("computing", "kernel", "disk", "withheld", "idle")


def sum_by_key(items: Iterable[tuple[str, float]]) -> defaultdict[str, float]:
    sums: defaultdict[str, float] = defaultdict(float)
    for key, value in items:
        sums[key] += value
    return sums


def get_percentile(values: Iterable[float], fraction: float) -> float:
    """Returns NaN for no values."""
    ordered = sorted(values)
    return ordered[max(0, math.ceil(fraction * len(ordered)) - 1)] if ordered else math.nan


def divide(dividend: float, divisor: float) -> float:
    return dividend / divisor if divisor else math.nan


def interpolate_sample(samples: list[Sample], time: float) -> Sample:
    """Returns the first or the last sample for a time outside their interval."""
    index = bisect.bisect(samples, time, key=lambda sample: sample["time"])
    if index in (0, len(samples)):
        return samples[min(index, len(samples) - 1)]
    before, after = samples[index - 1], samples[index]
    weight = (time - before["time"]) / (after["time"] - before["time"])
    return {key: (1 - weight) * before.get(key, 0) + weight * value for key, value in after.items()}


def compute_increases(samples: list[Sample], start: float = 0, end: float = math.inf) -> Sample:
    first, last = interpolate_sample(samples, start), interpolate_sample(samples, end)
    return {key: value - first.get(key, 0) for key, value in last.items()}


def compute_withheld_share(increases: Sample) -> float:
    """Returns the fraction of a machine's demand for CPU time that its host withheld."""
    demand = increases["computing"] + increases["kernel"] + increases["withheld"]
    return increases["withheld"] / demand if demand else 0


class Step:
    """All times are in epoch seconds. A host that failed early lacks some of the results."""

    def __init__(self, fields: dict[str, Any]) -> None:
        self.name: str = fields["name"]
        self.seconds: float = fields["seconds"]
        self.slow_nodes: list[str] = fields["slow_nodes"]
        self.results: dict[str, Any] = fields["results"]
        self.problems = [f"no result from {host}" for host in fields["missing_hosts"]]
        for host, result in self.results.items():
            self.problems += [f"{host}: {problem}" for problem in result["problems"]]
        results = self.results.values()
        self.reports: list[Any] = [
            report for result in results for report in result.get("reports", [])
        ]
        self.metrics: dict[str, Any] = dict(
            item for result in results for item in result.get("metrics", {}).items()
        )
        self.node_samples: dict[str, dict[str, list[Sample]]] = dict(
            item for result in results for item in result.get("node_samples", {}).items()
        )
        self.servers = [host for host, result in self.results.items() if result.get("node_samples")]
        # Only the collector knows whether all loaders succeeded.
        self.load: dict[str, float] | None = self.results[fields["collector"]].get("load")

    def list_streams(self, name: str) -> list[Any]:
        """Returns each driver's figures of one stream."""
        return [report["streams"][name] for report in self.reports if name in report["streams"]]

    def compute_host_increases(self, host: str, start: float = 0, end: float = math.inf) -> Sample:
        return compute_increases(self.results[host]["samples"], start, end)

    def compute_node_withheld_share(
        self, node: str, start: float = 0, end: float = math.inf
    ) -> float:
        host = node.rpartition(":")[0]
        return (
            compute_withheld_share(self.compute_host_increases(host, start, end))
            if host in self.servers
            else math.nan
        )

    def compute_core_shares(self, start: float = 0, end: float = math.inf) -> dict[str, float]:
        """Returns the percentage of the cores of all servers by their use."""
        totals = sum_by_key(
            item
            for host in self.servers
            for item in self.compute_host_increases(host, start, end).items()
        )
        return {
            use: divide(100 * totals[use], sum(totals[use] for use in CORE_USES))
            for use in CORE_USES
        }

    def compute_node_cpu_seconds(self, start: float = 0, end: float = math.inf) -> dict[str, float]:
        return {
            node: compute_increases(samples["process"], start, end)["cpu"]
            for node, samples in self.node_samples.items()
        }

    def list_probes(self, host: str) -> list[Probe]:
        return list(self.results[host].get("probes", []))
