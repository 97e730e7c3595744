"""The node processes and client commands of one host."""

import contextlib
import os
import signal
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

from options import NodeAddress, Options

JOIN_LIST_LENGTH = 3
POLL_INTERVAL_SECONDS = 0.5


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
        self._headers = {}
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

    def run_command(self, command: str, log_name: str, deadline: float) -> None:
        """Runs a shell command, and kills all its processes at `deadline`."""
        log_file = self._options.directory / "logs" / f"{log_name}.log"
        with log_file.open("a") as log:
            process = subprocess.Popen(
                ["bash", "-o", "pipefail", "-c", command],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=self._environment,
                start_new_session=True,
            )
        try:
            exit_status = process.wait(deadline - time.monotonic())
        except subprocess.TimeoutExpired:
            raise TimeoutError(f"{log_name} exceeded the step's deadline") from None
        finally:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        if exit_status != 0:
            output = log_file.read_text(errors="replace")[-300:].strip()
            raise ChildProcessError(f"{log_name} exited with status {exit_status}: {output}")


class LocalNode:
    """A node that outlives this script. Later invocations find it by its process ID file."""

    def __init__(self, options: Options, address: NodeAddress) -> None:
        self.address = address
        self._options = options
        self._data_directory = options.directory / f"node-{address.index}"
        self._process_id_file = self._data_directory.with_suffix(".pid")
        self.log_file = options.directory / "logs" / f"node-{address.index}.log"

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
        with self.log_file.open("a") as log:
            process = subprocess.Popen(
                command + options.server_options,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self._process_id_file.write_text(f"{process.pid}\n")

    def send_signal(self, signal_number: signal.Signals) -> None:
        if process_id := self.find_process_id():
            os.kill(process_id, signal_number)
