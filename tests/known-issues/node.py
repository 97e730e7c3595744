"""One server process and its HTTP interface."""

import csv
import http.client
import io
import json
import os
import re
import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

from preconditions import SetupError, require_condition, run_command, wait_until

NO_RESPONSE = 0


class Response(NamedTuple):
    """The status is NO_RESPONSE if the connection failed or timed out."""

    status: int
    body: str
    snapshot: str | None = None

    def is_successful(self) -> bool:
        return self.status // 100 == 2


class Node:
    PORT = 7070
    PEER_PORT = 8070

    def __init__(
        self, launcher: Path, data_directory: Path, host: str, join: str, options: Sequence[str]
    ) -> None:
        self.data_directory = data_directory
        self.host = host
        self.address = f"{host}:{self.PORT}"
        self.url = f"http://{self.address}"
        self.environment: dict[str, str] = {}
        self._launcher = launcher
        self._log_path = data_directory.parent.with_name(f"{host}.log")
        self._command = [str(launcher), "server", "--data-dir", str(data_directory)]
        self._command += ["--host", host, "--port", str(self.PORT), "--join", join]
        self._command += options
        if "--cores" not in options:
            self._command += ["--cores", "2"]
        if "--memory" not in options:
            self._command += ["--memory", "800m"]
        self._process: subprocess.Popen[bytes] | None = None

    def add_options(self, *options: str) -> None:
        self._command += options

    def start_process(self) -> None:
        with self._log_path.open("a") as log_file:
            self._process = subprocess.Popen(
                self._command, stdout=log_file, stderr=log_file, env=os.environ | self.environment
            )

    def initialize_cluster(self) -> None:
        run_command(self._launcher, "cluster", "init", "--endpoint", self.url)

    def send_signal(self, signal_number: signal.Signals) -> None:
        self._get_process().send_signal(signal_number)

    def stop_process(self, signal_number: signal.Signals = signal.SIGKILL) -> None:
        self.send_signal(signal_number)
        self._get_process().wait()

    def get_exit_status(self) -> int | None:
        """Returns None while the process runs."""
        return self._get_process().poll()

    def get_process_id(self) -> int:
        return self._get_process().pid

    def read_log(self) -> str:
        return self._log_path.read_text(errors="replace")

    def read_last_log_line(self) -> str:
        """Omits the frames of stack traces."""
        return [line for line in self.read_log().splitlines() if line[:1].strip()][-1]

    def wait_for_start(self, timeout_seconds: float = 60) -> bool:
        """Returns whether the node became ready, and returns early if its process exits."""
        return (
            wait_until(
                lambda: self.is_ready() or self.get_exit_status() is not None, timeout_seconds
            )
            and self.get_exit_status() is None
        )

    def send_request(
        self,
        method: str,
        path: str,
        body: str | None = None,
        headers: dict[str, str] | None = None,
        timeout_seconds: float = 10,
    ) -> Response:
        connection = http.client.HTTPConnection(self.host, self.PORT, timeout=timeout_seconds)
        try:
            connection.request(method, path, body and body.encode(), headers or {})
            response = connection.getresponse()
            snapshot = response.getheader("Nunatak-Snapshot")
            return Response(response.status, response.read().decode(), snapshot)
        except (OSError, http.client.HTTPException) as failure:
            return Response(NO_RESPONSE, repr(failure))
        finally:
            connection.close()

    def send_update(self, update: str, timeout_seconds: float = 10) -> Response:
        headers = {"Content-Type": "application/sparql-update"}
        return self.send_request("POST", "/update", update, headers, timeout_seconds)

    def commit_update(self, update: str) -> Response:
        response = self.send_update(update, timeout_seconds=30)
        require_condition(response.status == 204, f"the update failed: {response}")
        return response

    def send_upload(self, turtle: str, target: str = "default") -> Response:
        """The target is "default" or "graph=IRI"."""
        headers = {"Content-Type": "text/turtle"}
        return self.send_request("POST", f"/data?{target}", turtle, headers, timeout_seconds=60)

    def commit_upload(self, turtle: str, target: str = "default") -> None:
        response = self.send_upload(turtle, target)
        require_condition(response.is_successful(), f"the upload failed: {response}")

    def send_query(
        self,
        query: str,
        media_type: str = "text/csv",
        timeout_seconds: float = 10,
        query_string: str = "",
    ) -> Response:
        headers = {"Content-Type": "application/sparql-query", "Accept": media_type}
        return self.send_request("POST", f"/sparql?{query_string}", query, headers, timeout_seconds)

    def select_rows(self, query: str) -> list[list[str]] | None:
        """Returns None if the node does not answer with status 200."""
        response = self.send_query(query)
        return list(csv.reader(io.StringIO(response.body)))[1:] if response.status == 200 else None

    def require_rows(self, query: str) -> list[list[str]]:
        rows = self.select_rows(query)
        if rows is None:
            raise SetupError(f"the query failed: {query!r}")
        return rows

    def get_status(self) -> Any:
        response = self.send_request("GET", "/status")
        require_condition(response.status == 200, f"GET /status failed: {response}")
        return json.loads(response.body)

    def read_metric(self, name: str) -> float | None:
        """Returns the sum over all labels, or None if the node does not report the metric."""
        metrics = self.send_request("GET", "/metrics").body
        values = re.findall(rf"^{name}(?:{{.*}})? (\S+)$", metrics, re.MULTILINE)
        return sum(map(float, values)) if values else None

    def is_ready(self) -> bool:
        return self.send_request("GET", "/health", timeout_seconds=2).status == 200

    def is_settled(self) -> bool:
        return self.send_request("GET", "/health?settled", timeout_seconds=2).status == 200

    def _get_process(self) -> subprocess.Popen[bytes]:
        if self._process is None:
            raise SetupError(f"node {self.address} has not been started")
        return self._process
