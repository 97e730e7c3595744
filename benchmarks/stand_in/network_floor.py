"""Measures round trips of bare TCP messages to random peers, until standard input is closed.

Usage: network_floor.py OUTPUT_FILE HOST PORT PEER...
It runs as a process of its own, so that no other work of the harness delays a message.
"""

import asyncio
import contextlib
import random
import sys
import time
from collections import deque
from pathlib import Path
from typing import TextIO

PEER_COUNT = 48
REQUEST_BYTES = 200
REPLY_BYTES = 800
PROBES_PER_SECOND = 20
RECONNECT_DELAY_SECONDS = 0.5
CONNECTION_ERRORS = (OSError, asyncio.IncompleteReadError)

# The start in epoch seconds, and the milliseconds until the first and the second reply.
Probe = list[float]


class Peer:
    """One connection, on which requests do not wait for earlier replies."""

    def __init__(self) -> None:
        self.writer: asyncio.StreamWriter | None = None
        self._replies: deque[asyncio.Future[None]] = deque()

    async def maintain_connection(self, host: str, port: int) -> None:
        while True:
            with contextlib.suppress(*CONNECTION_ERRORS):
                reader, self.writer = await asyncio.open_connection(host, port)
                while await reader.readexactly(REPLY_BYTES):
                    self._replies.popleft().set_result(None)
            self.writer = None
            while self._replies:
                self._replies.pop().cancel()
            await asyncio.sleep(RECONNECT_DELAY_SECONDS)

    async def send_request(self) -> None:
        assert self.writer
        self._replies.append(asyncio.get_running_loop().create_future())
        self.writer.write(bytes(REQUEST_BYTES))
        await asyncio.shield(self._replies[-1])


async def send_replies(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(asyncio.CancelledError, *CONNECTION_ERRORS):
        while await reader.readexactly(REQUEST_BYTES):
            writer.write(bytes(REPLY_BYTES))
    writer.close()


async def run_probe(peers: list[Peer], output: TextIO) -> None:
    probe, start = [time.time()], time.monotonic()
    for _ in range(2):
        if not (connected_peers := [peer for peer in peers if peer.writer]):
            return
        await random.choice(connected_peers).send_request()
        probe.append(1000 * (time.monotonic() - start))
    print(*(f"{value:.2f}" for value in probe), file=output, flush=True)


async def run_probes(output: TextIO, host: str, port: int, peer_hosts: list[str]) -> None:
    """Probes start at random times, whether or not the earlier ones have ended."""
    server = await asyncio.start_server(send_replies, host, port, backlog=1024)
    peers = {name: Peer() for name in random.sample(peer_hosts, min(PEER_COUNT, len(peer_hosts)))}
    tasks = {
        asyncio.create_task(peer.maintain_connection(name, port)) for name, peer in peers.items()
    }
    input_end = asyncio.create_task(asyncio.to_thread(sys.stdin.read))
    while not input_end.done():
        task = asyncio.create_task(run_probe(list(peers.values()), output))
        tasks.add(task)
        task.add_done_callback(tasks.discard)
        await asyncio.sleep(random.expovariate(PROBES_PER_SECOND))
    server.close()


def read_probes(file: Path, start: float) -> list[Probe]:
    """Returns the complete probes that began after `start`, in epoch seconds."""
    lines = file.read_text().split("\n")[:-1] if file.exists() else []
    probes = ([float(field) for field in line.split()] for line in lines)
    return [probe for probe in probes if probe[0] >= start]


if __name__ == "__main__":
    with open(sys.argv[1], "w") as output_file:
        asyncio.run(run_probes(output_file, sys.argv[2], int(sys.argv[3]), sys.argv[4:]))
