#!/usr/bin/env python3
"""Compares queries with inference to the hand-written paths, on a million classes. See docs/benchmarking.md."""

import argparse
import http.client
import random
import statistics
import sys
import time
import urllib.parse

CLASS_COUNT = 1_000_000
INSTANCE_COUNT = 2_000_000
SITE_COUNT = 20_000
PREFIXES = "PREFIX : <urn:x:> PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>\n"
# The variables and the pattern of each query. Without inference, TYPE is a path.
QUERIES = {
    "leaf class": ("?x", "?x TYPE :c999990"),
    "small class": ("?x", "?x TYPE :c20000"),
    "medium class": ("?x", "?x TYPE :c2000"),
    "large class": ("?x", "?x TYPE :c30"),
    "root class": ("?x", "?x TYPE :c0"),
    "site, small class": ("?x", "?x :site :s7; TYPE :c20000"),
    "site, medium class": ("?x", "?x :site :s7; TYPE :c2000"),
    "site, root class": ("?x", "?x :site :s7; TYPE :c0"),
    "types of an instance": ("?c", ":i7 TYPE ?c"),
    "types at a site": ("?x ?c", "?x :site :s7; TYPE ?c"),
    "listed classes": ("?x ?c", "VALUES ?c { :c2000 :c20000 } ?x TYPE ?c"),
}


def write_data() -> None:
    """Writes a random recursive tree in which a tenth of the classes have a second parent, as Turtle."""
    generator = random.Random(1)
    print(PREFIXES)
    for number in range(1, CLASS_COUNT):
        for _ in range(1 if number % 10 else 2):
            print(f":c{number} rdfs:subClassOf :c{generator.randrange(number)} .")
    for number in range(INSTANCE_COUNT):
        print(f":i{number} a :c{generator.randrange(CLASS_COUNT)}; :site :s{number % SITE_COUNT} .")


def time_query(connection: http.client.HTTPConnection, select: str, uses_inference: bool) -> tuple[float, int]:
    """Returns the milliseconds that counting the rows of `select` takes, and their number."""
    query = f"{PREFIXES}SELECT (COUNT(*) AS ?n) {{ {select} }}"
    parameters = urllib.parse.urlencode({"query": query, "inference": str(uses_inference).lower()})
    start_seconds = time.perf_counter()
    connection.request("GET", f"/sparql?{parameters}", headers={"Accept": "text/csv"})
    response = connection.getresponse()
    body = response.read().decode()
    if response.status != 200:
        sys.exit(f"status {response.status} for {select}: {body}")
    return (time.perf_counter() - start_seconds) * 1000, int(body.split()[1])


def compare_queries(address: str, seconds_per_query: float) -> None:
    """Runs both forms of each query alternately, checks that their counts agree, and prints the medians."""
    connection = http.client.HTTPConnection(address)
    print(f"{'query':22}{'rows':>9}{'first ms':>10}{'inference ms':>14}{'path ms':>10}")
    for name, (variables, pattern) in QUERIES.items():
        inferred = f"SELECT {variables} {{ {pattern.replace('TYPE', 'a')} }}"
        path = f"SELECT DISTINCT {variables} {{ {pattern.replace('TYPE', 'a/rdfs:subClassOf*')} }}"
        first_millis, row_count = time_query(connection, inferred, True)
        samples: dict[str, list[float]] = {inferred: [], path: []}
        end_seconds = time.monotonic() + seconds_per_query
        while len(samples[path]) < 3 or time.monotonic() < end_seconds:
            for select, durations in samples.items():
                millis, actual_count = time_query(connection, select, select == inferred)
                if actual_count != row_count:
                    sys.exit(f"{select}: expected {row_count} rows, actual {actual_count}")
                durations.append(millis)
        inferred_millis, path_millis = map(statistics.median, samples.values())
        print(f"{name:22}{row_count:9}{first_millis:10.1f}{inferred_millis:14.2f}{path_millis:10.2f}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["generate", "compare"])
    parser.add_argument("--address", default="127.0.0.1:7070")
    parser.add_argument("--seconds-per-query", type=float, default=2)
    arguments = parser.parse_args()
    if arguments.command == "generate":
        write_data()
    else:
        compare_queries(arguments.address, arguments.seconds_per_query)
