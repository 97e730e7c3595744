#!/usr/bin/env python3
"""Compares a restricted user's sorted responses to those in storage order. See journal/term-order.md."""

import argparse
import http.client
import os
import random
import statistics
import sys
import time
import urllib.parse
from pathlib import Path

SUBJECT_COUNT = 250_000
PREFIXES = "PREFIX : <urn:x:> "
# NUMBER is random. A text that starts with a slash is a request target, and any other a query.
REQUESTS = {
    "1 row": "SELECT ?name { :itemNUMBERx :name ?name }",
    "8 rows": "SELECT * { ?s :group :groupNUMBERx; :name ?name; :value ?value }",
    "8 rows, ORDER BY": "SELECT * { ?s :group :groupNUMBERx; :name ?name; :value ?value } ORDER BY ?value LIMIT 5",
    "125 rows": "SELECT * { ?s :batch :batchNUMBERx; :name ?name }",
    "LIMIT 10 of 250,000": "SELECT * { ?s :name ?name; :value ?value } LIMIT 10",
    "LIMIT 10 of a million": "SELECT * { ?s ?p ?o } LIMIT 10",
    "a million rows": "SELECT * { ?s ?p ?o }",
    "SUM of 250,000 doubles": "SELECT (SUM(?value) AS ?sum) { ?s :value ?value }",
    "31,250 concatenations": "SELECT (GROUP_CONCAT(?name) AS ?names) { ?s :group ?g; :name ?name } GROUP BY ?g",
    "export": "/export?graph=urn:open",
    "predicate completion": "/completions?kind=predicate",
}


def write_data() -> None:
    """Writes a million statements for the graph urn:open as TriG."""
    generator = random.Random(1)
    print(PREFIXES, "<urn:open> {")
    for number in range(SUBJECT_COUNT):
        print(
            f':item{number}x :name "name {generator.getrandbits(40):x}"; :value {generator.randrange(10**6)}e-3;',
            f":group :group{number // 8}x; :batch :batch{number % 2000}x .",
        )
    print("}")


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_cpu_millis(arguments: argparse.Namespace, request: str, token_file: Path) -> float:
    """Repeats `request` for one interval, and returns the server's CPU time for each."""
    connection = http.client.HTTPConnection(arguments.address)
    headers = {"Authorization": f"Bearer {token_file.read_text().strip()}"}
    parameters = urllib.parse.urlencode({"query": PREFIXES + request, "default-graph-uri": "urn:open"})
    target = request if request.startswith("/") else f"/sparql?{parameters}"
    start_cpu_seconds = read_cpu_seconds(arguments.process_id)
    end_seconds = time.monotonic() + arguments.interval_seconds
    request_count = 0
    while time.monotonic() < end_seconds:
        connection.request("GET", target.replace("NUMBER", str(random.randrange(2000))), headers=headers)
        response = connection.getresponse()
        body = response.read()
        if response.status != 200:
            sys.exit(f"status {response.status} for {request}: {body.decode()}")
        request_count += 1
    return (read_cpu_seconds(arguments.process_id) - start_cpu_seconds) * 1000 / request_count


def compare_requests(arguments: argparse.Namespace) -> None:
    """Alternates between both users, and prints the medians of their CPU times and of the ratios."""
    print(f"{'request':26}{'storage ms':>12}{'sorted ms':>12}{'ratio':>8}")
    token_files = [arguments.storage_token_file, arguments.sorted_token_file]
    for name, request in REQUESTS.items():
        if arguments.request and name not in arguments.request:
            continue
        pairs = [[measure_cpu_millis(arguments, request, file) for file in token_files] for _ in range(arguments.repeats)]
        storage_millis, sorted_millis = map(statistics.median, zip(*pairs))
        ratio = statistics.median(second / first for first, second in pairs)
        print(f"{name:26}{storage_millis:12.3f}{sorted_millis:12.3f}{ratio:8.2f}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("generate")
    compare = commands.add_parser("compare")
    compare.add_argument("process_id", type=int, help="the server's process")
    compare.add_argument("storage_token_file", type=Path, help="a reader of urn:open with --storage-order")
    compare.add_argument("sorted_token_file", type=Path, help="a reader of urn:open without it")
    compare.add_argument("--address", default="127.0.0.1:7070")
    compare.add_argument("--interval-seconds", type=float, default=0.5)
    compare.add_argument("--repeats", type=int, default=11)
    compare.add_argument("--request", action="append", choices=list(REQUESTS))
    parsed_arguments = parser.parse_args()
    if parsed_arguments.command == "generate":
        write_data()
    else:
        compare_requests(parsed_arguments)
