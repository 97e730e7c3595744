"""The node processes and client commands of one host."""

import contextlib
import json
import os
import signal
import ssl
import subprocess
import sys
import time
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from options import NodeAddress, Options

JOIN_LIST_LENGTH = 3
POLL_INTERVAL_SECONDS = 0.25
NIGHT_QUERY = (
    "SELECT (MAX(?night) AS ?last) { ?release <http://example.org/life/schema#night> ?night }"
)

Status = dict[str, Any]


def wait_until(
    condition: Callable[[], bool],
    deadline: float,
    description: str,
    interval_seconds: float = POLL_INTERVAL_SECONDS,
) -> None:
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting until {description}")
        time.sleep(interval_seconds)


class Client:
    """Sends an administrator's requests."""

    def __init__(self, options: Options) -> None:
        self._options = options
        self._environment = dict(os.environ)
        self._headers = {"Accept": "application/sparql-results+json, */*;q=0.1"}
        self._tls_context = None
        if credentials := options.credentials:
            token_file = credentials / "admin.token"
            self._environment["NUNATAK_TOKEN_FILE"] = str(token_file)
            self._environment["NUNATAK_CA_FILE"] = str(credentials / "ca.pem")
            self._headers["Authorization"] = "Bearer " + token_file.read_text().strip()
            self._tls_context = ssl.create_default_context(cafile=credentials / "ca.pem")

    def fetch_text(self, node: NodeAddress, path: str) -> str:
        request = urllib.request.Request(self._options.get_url(node) + path, headers=self._headers)
        with urllib.request.urlopen(request, timeout=10, context=self._tls_context) as response:
            return str(response.read(), "utf-8")

    def is_successful(self, node: NodeAddress, path: str) -> bool:
        try:
            self.fetch_text(node, path)
        except OSError:
            return False
        return True

    def fetch_status(self, nodes: list[NodeAddress]) -> Status:
        """Returns the status from the first of `nodes` that answers."""
        for node in nodes[:-1]:
            with contextlib.suppress(OSError):
                return dict(json.loads(self.fetch_text(node, "/status")))
        return dict(json.loads(self.fetch_text(nodes[-1], "/status")))

    def fetch_last_night(self, node: NodeAddress) -> int:
        result = self.fetch_text(node, "/sparql?" + urllib.parse.urlencode({"query": NIGHT_QUERY}))
        return int(json.loads(result)["results"]["bindings"][0]["last"]["value"])

    @contextlib.contextmanager
    def start_command(self, command: str, log_name: str) -> Iterator["subprocess.Popen[bytes]"]:
        """Runs a shell command, and kills all its processes at the end of the block."""
        with self._options.get_log_file(log_name).open("a") as log:
            process = subprocess.Popen(
                ["bash", "-o", "pipefail", "-c", command],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=self._environment,
                start_new_session=True,
            )
        try:
            yield process
        finally:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()

    def wait_for_command(
        self, process: "subprocess.Popen[bytes]", log_name: str, deadline: float
    ) -> None:
        try:
            exit_status = process.wait(deadline - time.monotonic())
        except subprocess.TimeoutExpired:
            raise TimeoutError(f"{log_name} exceeded the step's deadline") from None
        if exit_status != 0:
            output = self._options.get_log_file(log_name).read_text(errors="replace")[-300:].strip()
            raise ChildProcessError(f"{log_name} exited with status {exit_status}: {output}")

    def run_command(self, command: str, log_name: str, deadline: float) -> None:
        with self.start_command(command, log_name) as process:
            self.wait_for_command(process, log_name, deadline)


@contextlib.contextmanager
def start_script(name: str, *arguments: object) -> Iterator[None]:
    """Runs a script of this directory, which ends when its standard input is closed."""
    command = [sys.executable, str(Path(__file__).with_name(name)), *map(str, arguments)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, start_new_session=True):
        yield


class LocalNode:
    """A node that outlives this script. Later invocations find it by its process ID file."""

    def __init__(self, options: Options, address: NodeAddress) -> None:
        self.address = address
        self._options = options
        self._data_directory = options.directory / f"node-{address.index}"
        self._process_id_file = self._data_directory.with_suffix(".pid")
        self._process: subprocess.Popen[bytes] | None = None
        self.log_file = options.get_log_file(f"node-{address.index}")

    def find_process_id(self) -> int | None:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            process_id = int(self._process_id_file.read_text())
            arguments = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")
            if str(self._data_directory) in arguments:
                return process_id
        return None

    def start_process(self) -> None:
        if self.find_process_id():
            return
        options = self._options
        command = [
            str(options.get_server_program()),
            "server",
            "--data-dir",
            str(self._data_directory),
        ]
        command += ["--port", str(self.address.port), "--zone", self.address.zone]
        command += ["--join", ",".join(map(str, options.list_nodes()[:JOIN_LIST_LENGTH]))]
        command += ["--host", self.address.host]
        if options.credentials:
            command += ["--credentials", str(options.credentials / "node")]
        if options.own_cores:
            first_core = (self.address.port - options.port) * options.own_cores
            cores = sorted(os.sched_getaffinity(0))[first_core : first_core + options.own_cores]
            command = ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]
        with self.log_file.open("a") as log:
            self._process = subprocess.Popen(
                command
                + [
                    option.replace("{node}", str(self.address.index))
                    for option in options.server_options
                ],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self._process_id_file.write_text(f"{self._process.pid}\n")

    def wait_until_ready(self, client: Client, deadline: float) -> None:
        def is_ready() -> bool:
            if self._process and self._process.poll() is not None:
                raise ChildProcessError(
                    f"{self.address} has exited: {self.log_file.read_text()[-300:]}"
                )
            return client.is_successful(self.address, "/health")

        wait_until(is_ready, deadline, f"{self.address} is ready")

    def send_signal(self, signal_number: signal.Signals) -> None:
        if process_id := self.find_process_id():
            os.kill(process_id, signal_number)
