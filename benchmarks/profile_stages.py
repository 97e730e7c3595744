#!/usr/bin/env python3
"""Prints how evenly the stages of named queries divide their work, from explain=analyze.

The counts do not depend on the load of the machine. A stage ends with its busiest node, so the
processed rows of all nodes over those of each stage's busiest one bound a query's speedup.
"""

import argparse
import re
import statistics
import urllib.parse
import urllib.request

from time_queries import read_queries

LOAD = r"processed rows (\d+), bytes (\d+)"
STAGE = re.compile(rf"{LOAD}.*calls (\d+).*busiest node .*{LOAD}")


def analyze_query(url: str, text: str) -> str:
    body = urllib.parse.urlencode({"query": text, "explain": "analyze"}).encode()
    with urllib.request.urlopen(url, body) as response:
        return str(response.read().decode())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("queries")
    parser.add_argument("url")
    parser.add_argument("--names", default="", help="a regular expression that selects queries")
    options = parser.parse_args()
    print(f"{'query':28} stages  calls  Mrows speedup     MB busiest coordinator")
    speedups = []
    for name, text in read_queries(options.queries).items():
        if not re.search(options.names, name):
            continue
        plan = analyze_query(options.url, text)
        stages = [[int(count) for count in stage] for stage in STAGE.findall(plan)]
        row_count, byte_count, call_count, busiest_row_count, busiest_byte_count = (
            sum(stage[column] for stage in stages) for column in range(5)
        )
        coordinator_row_count = 1 + int(re.findall(r"by the coordinator (\d+)", plan)[0])
        row_count += coordinator_row_count
        speedups.append(row_count / (busiest_row_count + coordinator_row_count))
        print(
            f"{name:28} {len(stages):6} {call_count:6} {row_count / 1e6:6.1f} {speedups[-1]:7.1f} "
            f"{byte_count / 1e6:6.2f} {busiest_byte_count / 1e6:7.2f} "
            f"{coordinator_row_count / row_count:11.0%}",
            flush=True,
        )
    print(f"geometric mean speedup {statistics.geometric_mean(speedups):.2f}")


if __name__ == "__main__":
    main()
