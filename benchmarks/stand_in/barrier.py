"""Keeps the hosts in step, and carries their figures to the host that collects them."""

import json
import threading
import time
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

RETRY_DELAY_SECONDS = 0.2


class BarrierServer(ThreadingHTTPServer):
    request_queue_size = 1024


class Barrier:
    """All hosts make the same sequence of calls. The first of `hosts` is the collector."""

    def __init__(self, hosts: list[str], own_host: str, port: int) -> None:
        self.collector = hosts[0]
        self.is_collector = own_host == self.collector
        self._own_host = own_host
        self._port = port
        self._expected_hosts = set(hosts)
        self._call_count = 0
        self._values: dict[int, dict[str, Any]] = {}
        self._released_count = 0
        self._pending_reply_count = 0
        self._condition = threading.Condition()
        if self.is_collector and len(hosts) > 1:
            self._start_server()

    def exchange_values(self, value: Any, timeout_seconds: float) -> dict[str, Any]:
        """Returns the collector's value and, on the collector, those of all hosts.

        Later calls do not wait for a host that has missed `timeout_seconds`.
        """
        self._call_count += 1
        if not self.is_collector:
            return {self.collector: self._send_value(value, timeout_seconds)}
        with self._condition:
            values = self._values.setdefault(self._call_count, {})
            values[self._own_host] = value
            self._condition.wait_for(lambda: self._expected_hosts <= set(values), timeout_seconds)
            self._expected_hosts = set(values)
            self._released_count = self._call_count
            self._condition.notify_all()
            return dict(values)

    def broadcast_value(self, value: Any, timeout_seconds: float) -> Any:
        """Returns the collector's value on every host."""
        return self.exchange_values(value, timeout_seconds)[self.collector]

    def wait_for_replies(self) -> None:
        """Lets the other hosts leave their last call before the collector exits."""
        with self._condition:
            self._condition.wait_for(lambda: self._pending_reply_count == 0, 10)

    def _send_value(self, value: Any, timeout_seconds: float) -> Any:
        body = json.dumps([self._call_count, self._own_host, value]).encode()
        # The collector may itself arrive a whole timeout later.
        deadline = time.monotonic() + 2 * timeout_seconds
        while True:
            try:
                url = f"http://{self.collector}:{self._port}"
                with urllib.request.urlopen(url, body, 2 * timeout_seconds) as response:
                    return json.load(response)
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(RETRY_DELAY_SECONDS)

    def _handle_request(self, request: BaseHTTPRequestHandler) -> None:
        body = request.rfile.read(int(request.headers["Content-Length"]))
        call_number, host, value = json.loads(body)
        with self._condition:
            if host in self._values.get(call_number + 1, {}):
                request.send_error(503, "The host has begun another run")
                return
            values = self._values.setdefault(call_number, {})
            values[host] = value
            self._pending_reply_count += 1
            self._condition.notify_all()
            self._condition.wait_for(lambda: self._released_count >= int(call_number))
        try:
            request.send_response_only(200)
            request.end_headers()
            request.wfile.write(json.dumps(values[self.collector]).encode())
        finally:
            with self._condition:
                self._pending_reply_count -= 1
                self._condition.notify_all()

    def _start_server(self) -> None:
        handle_request = self._handle_request

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                handle_request(self)

        server = BarrierServer((self._own_host, self._port), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
