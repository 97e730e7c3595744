"""Sends requests to random nodes, and avoids those that have just failed."""

import http.client
import os
import random
import subprocess
import time
from collections.abc import Sequence

from record import ADMIN_USER, CONNECTION_BROKEN, Exchange, Settings


class HttpClient:
    """Not thread-safe."""

    def __init__(self, settings: Settings, address: str | None = None) -> None:
        self._settings = settings
        self._fixed_address = address
        self._connections: dict[str, http.client.HTTPConnection] = {}
        self._avoidance_deadlines: dict[str, float] = {}

    def choose_address(self) -> str:
        if self._fixed_address:
            return self._fixed_address
        addresses = self._settings.get_address_list_path().read_text().split()
        now = time.monotonic()
        usable = [each for each in addresses if self._avoidance_deadlines.get(each, 0) < now]
        if not usable:
            # Leaves the cores to the nodes while none of them serves.
            time.sleep(0.2)
        return random.choice(usable or addresses)

    def send_request(
        self,
        method: str,
        path: str,
        body: str | None = None,
        headers: dict[str, str] | None = None,
        timeout_seconds: float = 5,
        user: str = ADMIN_USER,
    ) -> Exchange:
        token = self._settings.get_secret_path(f"{user}.token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", **(headers or {})}
        address = self.choose_address()
        exchange = Exchange(address, path, time.monotonic())
        connection = self._connections.pop(address, None)
        try:
            if connection is None:
                connection = http.client.HTTPConnection(address, timeout=2)
                connection.connect()
            exchange.status = CONNECTION_BROKEN
            connection.sock.settimeout(timeout_seconds)
            connection.request(method, path, body and body.encode(), headers)
            response = connection.getresponse()
            exchange.body = response.read().decode()
            exchange.status = response.status
            exchange.timestamp = int(response.getheader("Nunatak-Snapshot") or 0)
            if not response.will_close:
                self._connections[address] = connection
        except (OSError, http.client.HTTPException) as failure:
            exchange.body = repr(failure)
            if connection:
                connection.close()
        exchange.end = time.monotonic()
        if exchange.is_transient():
            avoidance_seconds = 0.3 if exchange.status > 0 else 1.5
            self._avoidance_deadlines[address] = exchange.end + avoidance_seconds
        return exchange

    def retry_request(
        self,
        method: str,
        path: str,
        body: str | None = None,
        headers: dict[str, str] | None = None,
        timeout_seconds: float = 120,
    ) -> Exchange:
        """Repeats the request after each transient failure, for timeout_seconds."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            exchange = self.send_request(method, path, body, headers, timeout_seconds)
            if not exchange.is_transient() or exchange.end > deadline:
                return exchange
            time.sleep(0.2)


def start_command(settings: Settings, arguments: Sequence[str]) -> subprocess.Popen[str]:
    environment = {
        "NUNATAK_JAVA_OPTIONS": "-Xmx400m -XX:TieredStopAtLevel=1",
        "NUNATAK_TOKEN_FILE": str(settings.get_secret_path(f"{ADMIN_USER}.token")),
    }
    return subprocess.Popen(
        [settings.launcher, *arguments],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env=os.environ | environment,
    )
