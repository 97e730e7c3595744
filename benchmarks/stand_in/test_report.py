"""Checks the report on constructed samples of three servers and a driver."""

import unittest
from typing import Any

import details
from report import format_report, list_warnings
from results import Step
from summary import summarize_step

STEP_SECONDS = 100


def create_host_samples(withheld_cores: float) -> list[dict[str, float]]:
    """The host has 8 cores, of which 2 are busy."""
    rates = {"computing": 1.5, "kernel": 0.5, "disk": 0, "withheld": withheld_cores}
    rates |= {"idle": 6 - withheld_cores, "time": 1, "sent_packets": 1000}
    rates |= dict.fromkeys(["sent_bytes", "read_bytes", "written_bytes", "free_bytes"], 0)
    return [
        {key: rate * second for key, rate in rates.items()} for second in range(STEP_SECONDS + 1)
    ]


def create_server(name: str, parse_seconds: int, parse_cores: float, withheld_cores: float) -> Any:
    seconds = range(STEP_SECONDS + 1)
    threads = [
        {"time": second, "load-parse": parse_cores * min(second, parse_seconds)}
        for second in seconds
    ]
    process = [{"time": second, "cpu": 2 * second} for second in seconds]
    return {
        "problems": [],
        "samples": create_host_samples(withheld_cores),
        "node_samples": {f"{name}:1": {"threads": threads, "process": process}},
    }


def create_step(last_server: Any, **driver_result: Any) -> Step:
    results = {
        "a": create_server("a", 50, 1, 0),
        "b": create_server("b", 50, 1, 0),
        "c": last_server,
        "driver": {"problems": [], **driver_result},
    }
    fields = {"name": "day", "seconds": STEP_SECONDS, "collector": "driver", "results": results}
    return Step(fields | {"slow_nodes": [], "missing_hosts": []})


def create_driver_report() -> Any:
    latency = {"p50": 5, "p99": 20}
    stream = dict.fromkeys(
        ["worstWindowP99", "longestStall", "errorCount", "unsentCount", "sendDelayP99"], 0
    )
    figures = {
        "requestsPerSecond": 100,
        "latency": latency,
        "shapes": {},
        "endpoints": {},
        "windows": [],
    }
    report = dict.fromkeys(["wrongAnswerCount", "uncheckedAnswerCount", "driverCoreCount"], 0)
    return {**report, "problems": [], "streams": {"interactive": {**stream, **figures}}}


class ReportTest(unittest.TestCase):
    def get_parse_row(self, last_server: Any) -> dict[str | float, str | float]:
        step = create_step(last_server, load={"start": 0, "end": STEP_SECONDS, "triples": 1})
        titles, row, _ = details.tabulate_load_phases(step)
        return dict(zip(titles, row))

    def test_last_node_of_a_phase_is_slower_or_has_more_work(self) -> None:
        slower = self.get_parse_row(create_server("c", 100, 0.5, 3))
        self.assertEqual((slower["half"], slower["last"]), (49, 98))
        self.assertEqual(
            slower["why the last was last"], "a slower machine: c:1, 1.0 x median CPU, 60% withheld"
        )
        self.assertEqual((slower["computing"], slower["withheld"]), (18.75, 12.5))
        busier = self.get_parse_row(create_server("c", 100, 1, 0))
        self.assertEqual(
            busier["why the last was last"], "more work: c:1, 2.0 x median CPU, 0% withheld"
        )

    def test_counts_are_divided_by_the_requests_that_the_nodes_report(self) -> None:
        server = create_server("c", 50, 1, 0)
        increases = {
            'requests_total{operation="query"}': 10_000,
            'rpc_requests_total{method="read"}': 25_000,
        }
        server["metrics"] = {"c:1": {"seconds": STEP_SECONDS, "increases": increases, "gauges": {}}}
        column = summarize_step(
            create_step(server, reports=[create_driver_report()], samples=create_host_samples(0))
        )
        self.assertEqual(column["Calls per request", "read"], 2.5)
        self.assertEqual(column["Per request", "packets"], 30)
        self.assertEqual(column["Per request", "CPU of the nodes, ms"], 60)

    def test_missing_metrics_and_a_failed_host_leave_the_other_rows(self) -> None:
        step = create_step(
            {"problems": ["disk full"]},
            reports=[create_driver_report()],
            samples=create_host_samples(0),
        )
        text = format_report([step])
        self.assertRegex(text, r"Queries: p99, ms +20\n")
        self.assertIn("c: disk full", text)
        self.assertNotIn("Per request", text)

    def test_only_a_contended_driver_is_flagged(self) -> None:
        for withheld_cores, warning_count in [(0.5, 0), (2, 1)]:
            samples = create_host_samples(withheld_cores)
            step = create_step(
                create_server("c", 50, 1, 0), reports=[create_driver_report()], samples=samples
            )
            self.assertEqual(len(list_warnings(step)), warning_count)
