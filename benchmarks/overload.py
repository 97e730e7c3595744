#!/usr/bin/env python3
"""Overloads a node of your own on this machine, and checks that it survives.

Usage: overload.py PORT [CONNECTION_COUNT [SCENARIO...]]

The node must listen on 127.0.0.1 without credentials, and should hold a recent load of a million
statements or more. Some scenarios write to it. For each scenario this prints the statuses, the time
to a 503, the outcomes of point queries meanwhile, and the memory that stays reserved afterwards.
Each scenario uses one route, except for `mixed`, which sends all requests together.
"""

import asyncio
import collections
import gzip
import random
import re
import socket
import struct
import sys
import time
import urllib.error
import urllib.request
from urllib.parse import quote

HOST = "127.0.0.1"
HOLD_SECONDS = 5
RESPONSE_TIMEOUT_SECONDS = 20
SEND_BLOCK_BYTES = 64 << 10
QUERY_TYPE = "application/sparql-query"
UPDATE_TYPE = "application/sparql-update"


def create_get(target, header=""):
    return f"GET {target} HTTP/1.1\r\nHost: localhost\r\n{header}\r\n".encode()


def create_post(target, media_type, body, missing_byte_count=0, header=""):
    return (
        f"POST {target} HTTP/1.1\r\nHost: localhost\r\nContent-Type: {media_type}\r\n{header}"
        f"Content-Length: {len(body) + missing_byte_count}\r\n\r\n"
    ).encode() + body


def create_scenarios():
    statements = "".join(f'<urn:s{i}> <urn:p> "v{i}" .\n' for i in range(100_000)).encode()
    values = " ".join(f"<urn:v{i}>" for i in range(80_000))
    json_ld = "[" + ",".join(f'{{"@id":"urn:s{i}","urn:p":{i}}}' for i in range(7000)) + "]"
    multipart = b'--b\r\nContent-Disposition: form-data; filename="a.nt"\r\n\r\n' + statements
    select = "/sparql?query=" + quote("SELECT * { ?s ?p ?o }")
    gzip_header = "Accept-Encoding: gzip\r\n"
    upload = "/data?graph=urn:overload"
    heavy_queries = {
        "sort": "SELECT * { ?s ?p ?o } ORDER BY ?o ?s OFFSET 500000 LIMIT 10",
        "distinct": "SELECT (COUNT(*) AS ?n) { SELECT DISTINCT ?s ?v { ?s ?p ?o . ?o ?q ?v } }",
        "group": "SELECT ?s (COUNT(*) AS ?n) (GROUP_CONCAT(?o) AS ?all) { ?s ?p ?o } GROUP BY ?s",
        "strings": "SELECT DISTINCT (CONCAT(STR(?s), UCASE(STR(?o))) AS ?text) { ?s ?p ?o }",
        "path": "SELECT (COUNT(*) AS ?n) { ?s (!<urn:none>)+ ?o }",
        "describe": "DESCRIBE ?s { ?s a ?type }",
    }
    copy = b"INSERT { GRAPH <urn:overload> { ?s a ?type } } WHERE { ?s a ?type }"
    return {
        **{name: create_get("/sparql?query=" + quote(text)) for name, text in heavy_queries.items()},
        "copy": create_post("/update", UPDATE_TYPE, copy),
        "idle": b"",
        "unfinished-url": b"GET /sparql?query=" + b"x" * 250_000,
        "pipelined": create_post("/sparql", QUERY_TYPE, b"ASK {}" + b" " * 30_000) * 100,
        "stalled-small-body": create_post("/sparql", QUERY_TYPE, b" " * 64_000, 100),
        "stalled-large-body": create_post("/update", UPDATE_TYPE, statements, 1 << 20),
        "large-query": create_post(
            "/sparql", QUERY_TYPE, f"ASK {{ VALUES ?v {{ {values} }} ?v ?p ?o }}".encode()
        ),
        "large-update": create_post("/update", UPDATE_TYPE, b"INSERT DATA {" + statements + b"}"),
        "compressed-update": create_post(
            "/update", UPDATE_TYPE, gzip.compress(b" " * (100 << 20)), 0, "Content-Encoding: gzip\r\n"
        ),
        "unread-select": create_get(select),
        "unread-select-gzip": create_get(select, gzip_header),
        "unread-page": create_get(select + quote(" LIMIT 700")),
        "unread-graph": create_get("/data?default"),
        "unread-export": create_get("/export"),
        "unread-export-gzip": create_get("/export", gzip_header),
        "unread-changes": create_get("/changes?after=0"),
        "unread-asset": create_get("/assets/yasgui.min.js", gzip_header),
        "stalled-upload": create_post(upload, "text/turtle", statements, 1 << 20),
        "stalled-upload-start": create_post(upload, "text/turtle", statements[:100], 1 << 20),
        "large-upload": create_post(upload, "application/n-triples", statements),
        "json-ld-upload": create_post(upload, "application/ld+json", json_ld.encode()),
        "multipart-upload": create_post(
            upload, "multipart/form-data; boundary=b", multipart + b"--b--\r\n"
        ),
        "stalled-load": create_post(
            "/load/part", "application/octet-stream", struct.pack(">i", 60 << 20) + statements, 60 << 20
        ),
        "stalled-backup": create_post("/backup", "application/octet-stream", statements, 1 << 20),
        "stalled-restore": create_post("/restore", "application/octet-stream", b"", 1 << 20),
        "check": create_post("/check", "text/plain", b""),
        "status": create_get("/status"),
        "metrics": create_get("/metrics"),
    }


async def send_blocks(connection, request):
    view = memoryview(request)
    for start in range(0, len(request), SEND_BLOCK_BYTES):
        await asyncio.get_running_loop().sock_sendall(connection, view[start : start + SEND_BLOCK_BYTES])
        await asyncio.sleep(0)


async def send_request(port, request, connections):
    """Reads only the status line, and returns the status and the seconds until it came."""
    loop = asyncio.get_running_loop()
    connection = socket.socket()
    connections.append(connection)
    connection.setblocking(False)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SEND_BLOCK_BYTES)
    await loop.sock_connect(connection, (HOST, port))
    start_time = time.monotonic()
    sender = asyncio.create_task(send_blocks(connection, request))
    try:
        line = await asyncio.wait_for(loop.sock_recv(connection, 12), RESPONSE_TIMEOUT_SECONDS)
        status = line[9:].decode() or "closed"
    except asyncio.TimeoutError:
        status = "open"
    except OSError:
        status = "closed"
    elapsed_seconds = time.monotonic() - start_time
    sender.cancel()
    await asyncio.gather(sender, return_exceptions=True)
    return status, elapsed_seconds


def fetch_text(port, target):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{HOST}:{port}{target}", timeout=30) as response:
            return str(response.status), response.read().decode()
    except urllib.error.HTTPError as error:
        return str(error.code), ""
    except OSError:
        return "closed", ""


def send_point_query(port):
    return fetch_text(port, "/sparql?query=" + quote("ASK { ?s ?p ?o }"))[0]


async def count_point_queries(port, statuses):
    while True:
        statuses[await asyncio.to_thread(send_point_query, port)] += 1
        await asyncio.sleep(0.1)


def wait_for_release(port):
    """Returns the reserved bytes once they are those of this one request, or after a minute."""
    reserved_bytes = None
    for _ in range(120):
        match = re.search(r"^nunatak_requests_reserved_bytes (\S+)", fetch_text(port, "/metrics")[1], re.M)
        reserved_bytes = match and int(float(match[1]))
        if reserved_bytes is not None and reserved_bytes < 100_000:
            break
        time.sleep(0.5)
    return reserved_bytes


async def run_scenario(port, connection_count, name, requests):
    connections = []
    point_statuses = collections.Counter()
    point_queries = asyncio.create_task(count_point_queries(port, point_statuses))
    outcomes = await asyncio.gather(
        *(
            send_request(port, request, connections)
            for request in random.choices(requests, k=connection_count)
        )
    )
    await asyncio.sleep(HOLD_SECONDS)
    point_queries.cancel()
    for connection in connections:
        connection.close()
    refusal_seconds = sorted(seconds for status, seconds in outcomes if status == "503") or [0]
    reserved_bytes = wait_for_release(port)
    print(
        f"{name}: {dict(collections.Counter(status for status, _ in outcomes))};"
        f" 503 after p50 {refusal_seconds[len(refusal_seconds) // 2]:.1f} s, max {refusal_seconds[-1]:.1f} s;"
        f" point queries {dict(point_statuses)}; then {reserved_bytes} bytes reserved",
        flush=True,
    )
    if send_point_query(port) != "200":
        sys.exit(f"the node does not serve after {name}")


def main():
    port = int(sys.argv[1])
    connection_count = int(sys.argv[2]) if len(sys.argv) > 2 else 5000
    requests = create_scenarios()
    scenarios = {name: [request] for name, request in requests.items()}
    scenarios["mixed"] = list(requests.values())
    for name in sys.argv[3:] or scenarios:
        asyncio.run(run_scenario(port, connection_count, name, scenarios[name]))


if __name__ == "__main__":
    main()
