#!/usr/bin/env python3
"""Measures how one user's flood of requests delays the short queries and commits of others.

Usage: fairness.py BASE_PORT NODE_COUNT [SECONDS [SCENARIO...]]

The nodes must be your own, listen on 127.0.0.1 without credentials, and hold a graph from `generate`.
Users differ in their loopback address. Latency counts from the scheduled time of a request.
FLOOD_CORES lists the cores of the flooding process, such as 4,5.
"""

import asyncio
import collections
import itertools
import multiprocessing
import os
import random
import sys
import time
from collections.abc import Callable, Coroutine
from typing import Any

HOST = "127.0.0.1"
FLOOD_ADDRESS = "127.0.0.2"
USER_ADDRESSES = [f"127.0.0.{index}" for index in range(10, 18)]
QUERIES_PER_SECOND = 100
COMMITS_PER_SECOND = 50
HEAVY_QUERY = "SELECT * { ?s ?p ?o } ORDER BY ?o ?s OFFSET 2500000 LIMIT 10"
SLOW_READ_BYTES = 16 << 10
SLOW_READ_INTERVAL_SECONDS = 0.1
LONG_TEXT = f"ASK {{ VALUES ?v {{ {' '.join(map(str, range(50_000)))} }} FILTER(?v < 0) }}"
CONNECTION_COUNTS = {
    "nothing": 0,
    "heavy-queries": 40,
    "slow-readers": 100,
    "short-queries": 500,
    "long-texts": 8,
}


class Connection:
    """One HTTP connection from the address of a user, which opens on demand."""

    def __init__(self, address: str, port: int) -> None:
        self.address, self.port = address, port
        self.streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def send_request(self, kind: str, text: str, is_slow: bool = False) -> tuple[int, bytes]:
        """Returns the status and the body; status 0 is a failed connection."""
        try:
            self.streams = self.streams or await asyncio.open_connection(
                HOST, self.port, local_addr=(self.address, 0)
            )
            reader, writer = self.streams
            writer.write(
                f"POST /sparql HTTP/1.1\r\nHost: localhost\r\nAccept: text/csv\r\n"
                f"Content-Type: application/sparql-{kind}\r\n"
                f"Content-Length: {len(text.encode())}\r\n\r\n{text}".encode()
            )
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            return int(head.split()[1]), await read_body(reader, head, is_slow)
        except (OSError, asyncio.IncompleteReadError):
            self.streams = None
            return 0, b""


async def read_body(reader: asyncio.StreamReader, head: bytes, is_slow: bool) -> bytes:
    if b"content-length:" in head:
        return await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
    body = b""
    while b"chunked" in head:
        chunk_bytes = int(await reader.readuntil(b"\r\n"), 16)
        chunk = await reader.readexactly(chunk_bytes + 2)
        if chunk_bytes == 0:
            break
        if is_slow:
            await asyncio.sleep(chunk_bytes / SLOW_READ_BYTES * SLOW_READ_INTERVAL_SECONDS)
        else:
            body += chunk[:-2]
    return body


def create_query(subjects: list[str]) -> str:
    return f"SELECT * {{ <{random.choice(subjects)}> ?p ?o OPTIONAL {{ ?o a ?type }} }} LIMIT 50"


def create_update() -> str:
    return f"INSERT DATA {{ GRAPH <urn:fairness> {{ <urn:s{random.getrandbits(40)}> <urn:p> 1 }} }}"


async def send_flood(scenario: str, ports: list[int], subjects: list[str], seconds: float) -> None:
    statuses: collections.Counter[int] = collections.Counter()

    async def run_client(port: int) -> None:
        connection = Connection(FLOOD_ADDRESS, port)
        queries = {
            "heavy-queries": HEAVY_QUERY,
            "slow-readers": "SELECT * { ?s ?p ?o }",
            "long-texts": LONG_TEXT,
        }
        while True:
            query = queries.get(scenario) or create_query(subjects)
            status, _ = await connection.send_request("query", query, scenario == "slow-readers")
            statuses[status] += 1
            if status != 200:
                await asyncio.sleep(1)

    client_ports = itertools.islice(itertools.cycle(ports), CONNECTION_COUNTS[scenario])
    clients = [asyncio.create_task(run_client(port)) for port in client_ports]
    await asyncio.sleep(seconds)
    print(f"{scenario}: {len(clients)} connections got {dict(statuses)}", flush=True)


def run_flood(scenario: str, ports: list[int], subjects: list[str], seconds: float) -> None:
    if "FLOOD_CORES" in os.environ:
        os.sched_setaffinity(0, map(int, os.environ["FLOOD_CORES"].split(",")))
    asyncio.run(send_flood(scenario, ports, subjects, seconds))


async def measure_stream(
    kind: str, create_text: Callable[[], str], rate: int, ports: list[int], seconds: float
) -> None:
    """Sends `rate` requests per second in an open loop, and prints their latencies and errors."""
    idle_connections = collections.deque(
        Connection(address, port) for address in USER_ADDRESSES for port in ports
    )
    latencies: list[float] = []
    errors: collections.Counter[tuple[int, bytes]] = collections.Counter()

    async def time_request(scheduled_time: float) -> None:
        if not idle_connections:
            idle_connections.append(Connection(random.choice(USER_ADDRESSES), random.choice(ports)))
        connection = idle_connections.popleft()
        status, body = await connection.send_request(kind, create_text())
        latencies.append(1000 * (time.monotonic() - scheduled_time))
        if status not in (200, 204):
            errors[status, body[:80]] += 1
        idle_connections.append(connection)

    start_time = time.monotonic()
    async with asyncio.TaskGroup() as requests:
        for index in range(int(rate * seconds)):
            await asyncio.sleep(start_time + index / rate - time.monotonic())
            requests.create_task(time_request(start_time + index / rate))
    latencies.sort()
    p50, p99 = latencies[len(latencies) // 2], latencies[len(latencies) * 99 // 100]
    print(f"  {kind}: p50 {p50:.1f} ms, p99 {p99:.1f} ms, errors {dict(errors)}", flush=True)


async def run_together(*coroutines: Coroutine[Any, Any, None]) -> None:
    await asyncio.gather(*coroutines)


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    ports = [int(sys.argv[1]) + index for index in range(int(sys.argv[2]))]
    seconds = float(sys.argv[3]) if len(sys.argv) > 3 else 30
    subject_query = "SELECT ?s { ?s a ?type FILTER(RAND() < 0.01) } LIMIT 5000"
    status, table = asyncio.run(Connection(HOST, ports[0]).send_request("query", subject_query))
    subjects = [line for line in table.decode().split()[1:] if line.startswith("http")]
    if not subjects:
        sys.exit(f"the query for subjects returned status {status} and no IRI")
    for scenario in sys.argv[4:] or CONNECTION_COUNTS:
        flood = multiprocessing.Process(
            target=run_flood, args=(scenario, ports, subjects, seconds - 0.1)
        )
        flood.start()
        asyncio.run(
            run_together(
                measure_stream(
                    "query", lambda: create_query(subjects), QUERIES_PER_SECOND, ports, seconds
                ),
                measure_stream("update", create_update, COMMITS_PER_SECOND, ports, seconds),
            )
        )
        flood.join()
        time.sleep(3)


if __name__ == "__main__":
    main()
