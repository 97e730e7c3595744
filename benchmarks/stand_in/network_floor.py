"""Measures what the network and the machines alone cost a request of two rounds."""

import contextlib
import random
import socket
import socketserver
import threading
import time

ROUND_COUNT = 2
FAN_OUT = 3
PEER_COUNT = 24
REQUEST_BYTES = 200
REPLY_BYTES = 800
PROBE_INTERVAL_SECONDS = 0.05
SOCKET_TIMEOUT_SECONDS = 5


class ReplyHandler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):
            while self.rfile.read(REQUEST_BYTES):
                self.wfile.write(bytes(REPLY_BYTES))


class ReplyServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 1024


def start_reply_server(host: str, port: int) -> None:
    server = ReplyServer((host, port), ReplyHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def measure_floor(peers: list[str], port: int, seconds: float) -> list[float]:
    """Returns the p50 and p99 in milliseconds, or nothing with fewer than `FAN_OUT` peers."""
    if len(peers) < FAN_OUT:
        return []
    end = time.monotonic() + seconds
    latencies: list[float] = []
    with contextlib.ExitStack() as stack:
        streams = []
        for peer in random.sample(peers, min(PEER_COUNT, len(peers))):
            connection = socket.create_connection((peer, port), SOCKET_TIMEOUT_SECONDS)
            stack.enter_context(connection).setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            streams.append(stack.enter_context(connection.makefile("rwb")))
        while (start := time.monotonic()) < end or not latencies:
            for _ in range(ROUND_COUNT):
                selected_streams = random.sample(streams, FAN_OUT)
                for stream in selected_streams:
                    stream.write(bytes(REQUEST_BYTES))
                    stream.flush()
                for stream in selected_streams:
                    if not stream.read(REPLY_BYTES):
                        raise ConnectionError("a peer closed the connection of the network probe")
            latencies.append(1000 * (time.monotonic() - start))
            time.sleep(random.expovariate(1 / PROBE_INTERVAL_SECONDS))
    latencies.sort()
    return [latencies[len(latencies) * percentile // 100] for percentile in (50, 99)]
