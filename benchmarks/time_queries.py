#!/usr/bin/env python3
"""Times named queries on one SPARQL endpoint, or compares the reports of two stores."""

import argparse
import collections
import ctypes
import http.client
import json
import re
import socket
import statistics
import time
import urllib.parse
import zlib

MAX_REPETITION_COUNT = 2000


def read_queries(path):
    """Returns the queries by name, each with the PREFIX lines that it uses."""
    with open(path, encoding="utf-8") as file:
        lines = [line.strip() for line in file if line.strip() and not line.startswith("#")]
    if path.endswith(".tsv"):  # The output of Sparqloscope's generator.
        return {row[0].split()[0]: row[1] for row in (line.split("\t", 1) for line in lines)}
    prefixes = [line for line in lines if line.startswith("PREFIX ")]
    queries = dict(line.split(" ", 1) for line in lines if line not in prefixes)
    return {
        name: "\n".join([prefix for prefix in prefixes if prefix.split()[1] in text] + [text])
        for name, text in queries.items()
    }


def send_query(connection, url, text, clock_id):
    """Returns the seconds until the last byte of the response, and its body."""
    body = urllib.parse.urlencode({"query": text}).encode()
    request = (
        f"POST {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\n"
        "Accept: application/sparql-results+json\r\n"
        f"Content-Type: application/x-www-form-urlencoded\r\nContent-Length: {len(body)}\r\n\r\n"
    ).encode() + body
    response = http.client.HTTPResponse(connection)
    start_seconds = time.clock_gettime(clock_id)
    connection.sendall(request)
    # A delayed acknowledgement adds 40 ms to some of Virtuoso's responses.
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
    response.begin()
    content = response.read()
    elapsed_seconds = time.clock_gettime(clock_id) - start_seconds
    if response.status != 200:
        raise http.client.HTTPException(f"status-{response.status}")
    return elapsed_seconds, content


def summarize_result(content):
    """Returns the row count and a checksum that ignores row order and the spelling of numbers."""

    def normalize_value(value):
        try:
            return f"{float(value):.6g}"
        except ValueError:
            return value

    result = json.loads(content, strict=False)
    if "boolean" in result:
        return str(result["boolean"])
    rows = sorted(
        sorted((name, normalize_value(term["value"])) for name, term in row.items())
        for row in result["results"]["bindings"]
    )
    return f"{len(rows)}:{zlib.crc32(repr(rows).encode()):08x}"


def time_query(url, text, duration_seconds, timeout_seconds, clock_id):
    """Returns the median seconds of the repetitions within the duration, and the outcome."""
    samples = []
    try:
        with socket.create_connection((url.hostname, url.port), timeout_seconds) as connection:
            arguments = connection, url, text, clock_id
            first_seconds, content = send_query(*arguments)
            while sum(samples) < duration_seconds and len(samples) < MAX_REPETITION_COUNT:
                is_slow = first_seconds > timeout_seconds / 4
                samples.append(first_seconds if is_slow else send_query(*arguments)[0])
    except TimeoutError:
        return timeout_seconds, "failed:timeout"
    except (http.client.HTTPException, ConnectionError) as failure:
        return timeout_seconds, "failed:" + str(failure).replace(" ", "-")
    return statistics.median(samples or [first_seconds]), summarize_result(content)


def get_cpu_clock_id(pid):
    clock_id = ctypes.c_int()
    if ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock_id)) != 0:
        raise ProcessLookupError(f"no process has the pid {pid}")
    return clock_id.value


def run_queries(options):
    clock_id = get_cpu_clock_id(options.pid) if options.pid else time.CLOCK_MONOTONIC
    url = urllib.parse.urlsplit(options.url)
    for name, text in read_queries(options.queries).items():
        if re.search(options.names, name):
            seconds, outcome = time_query(url, text, options.duration, options.timeout, clock_id)
            print(f"{name} {1000 * seconds:.3f} {outcome}", flush=True)


def read_report(path):
    """Returns the median milliseconds of each query's runs, and the set of their outcomes."""
    runs = collections.defaultdict(list)
    with open(path, encoding="utf-8") as file:
        for name, millis, outcome in map(str.split, file):
            runs[name].append((float(millis), outcome))
    return {
        name: (statistics.median(run[0] for run in query_runs), {run[1] for run in query_runs})
        for name, query_runs in runs.items()
    }


def compare_reports(options):
    report, baseline = read_report(options.report), read_report(options.baseline)
    speedups = []
    for name in sorted(report, key=lambda name: baseline[name][0] / report[name][0]):
        (millis, outcomes), (baseline_millis, baseline_outcomes) = report[name], baseline[name]
        all_outcomes = outcomes | baseline_outcomes
        has_failed = any(outcome.startswith("failed") for outcome in all_outcomes)
        speedup = baseline_millis / millis
        if not has_failed:
            speedups.append(speedup)
        is_equal = len(all_outcomes) == 1 and not has_failed
        note = "" if is_equal else f" {sorted(outcomes)} {sorted(baseline_outcomes)}"
        print(f"{name:28} {millis:8.2f} {baseline_millis:8.2f} {speedup:7.2f}{note}")
    print(
        f"{len(speedups)} queries completed on both: geometric mean speedup "
        f"{statistics.geometric_mean(speedups):.2f}, {sum(s < 1 for s in speedups)} slower"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run", help="print each query's name, median ms and outcome")
    run.add_argument("queries")
    run.add_argument("url")
    run.add_argument("--names", default="", help="a regular expression that selects queries")
    run.add_argument("--duration", type=float, default=0.2, help="seconds per query; 0 runs it once")
    run.add_argument("--timeout", type=float, default=5, help="seconds per request")
    run.add_argument("--pid", type=int, help="measure this server's CPU time, not elapsed time")
    run.set_defaults(command=run_queries)
    compare = commands.add_parser("compare", help="print both times and the speedup, worst first")
    compare.add_argument("report")
    compare.add_argument("baseline")
    compare.set_defaults(command=compare_reports)
    options = parser.parse_args()
    options.command(options)


if __name__ == "__main__":
    main()
