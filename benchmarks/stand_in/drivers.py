"""The `nunatak bench` processes of one host, and their load balancer."""

import contextlib
import json
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import workloads
from nodes import Client, wait_until
from options import LOOPBACK, Options
from workloads import WORKLOADS

BALANCER_START_SECONDS = 15


class Drivers:
    """Analytic clients have their own process, so that large results delay no other request."""

    def __init__(self, options: Options, client: Client, result: dict[str, Any]) -> None:
        self._options = options
        self._client = client
        self._result = result
        self._stop_file = options.directory / "stop"
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    @contextlib.contextmanager
    def start_drivers(self, hosts: list[str], victims: list[str]) -> Iterator[None]:
        """Without a load balancer, each request goes to a random node that is not in `victims`."""
        options, workload = self._options, WORKLOADS[self._options.step]
        settings_by_name = {}
        if workload.streams and options.own_host in hosts:
            settings_by_name["requests"] = workloads.create_request_settings(options, hosts)
        if workload.has_analytic and options.own_host == hosts[-1]:
            settings_by_name["analytic"] = workloads.create_analytic_settings(options)
        self._stop_file.unlink(missing_ok=True)
        with contextlib.ExitStack() as stack:
            urls = [
                options.get_url(node) for node in options.list_nodes() if str(node) not in victims
            ]
            if options.balancer and settings_by_name:
                urls = [stack.enter_context(self._start_balancer())]
            for name, settings in settings_by_name.items():
                self._get_report_file(name).unlink(missing_ok=True)
                command = workloads.create_bench_command(
                    options, urls, settings, self._get_report_file(name)
                )
                self._processes[name] = stack.enter_context(
                    self._client.start_command(command, f"{options.step}-{name}")
                )
            yield

    @contextlib.contextmanager
    def _start_balancer(self) -> Iterator[str]:
        url = f"http://{LOOPBACK}:{self._options.get_balancer_port()}"
        deadline = time.monotonic() + BALANCER_START_SECONDS
        command = workloads.create_balancer_command(self._options)
        with self._client.start_command(command, "balancer") as process:

            def is_ready() -> bool:
                if process.poll():
                    self._client.wait_for_command(process, "balancer", deadline)
                with contextlib.suppress(OSError), urllib.request.urlopen(
                    url + "/health", timeout=5
                ):
                    return True
                return False

            wait_until(is_ready, deadline, "the load balancer forwards requests")
            yield url

    def wait_for_exit(self, deadline: float) -> None:
        with contextlib.suppress(subprocess.TimeoutExpired):
            for process in self._processes.values():
                process.wait(deadline - time.monotonic())

    def request_stop(self) -> None:
        if self._processes:
            self._stop_file.touch()

    def collect_reports(self, deadline: float) -> None:
        """Keeps the reports of all drivers, also if one has failed."""
        self.wait_for_exit(deadline)
        self._result["reports"] = [
            json.loads(file.read_text())
            for file in map(self._get_report_file, self._processes)
            if file.exists()
        ]
        for name, process in self._processes.items():
            self._client.wait_for_command(process, f"{self._options.step}-{name}", deadline)

    def _get_report_file(self, name: str) -> Path:
        return self._options.directory / f"{name}.json"
