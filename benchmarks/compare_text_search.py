#!/usr/bin/env python3
"""Compares the answers and latencies of text:query on two endpoints that hold the same data.

Usage: compare_text_search.py NUNATAK_URL JENA_URL PROPERTY_IRI [SEED]
Jena's text index must cover PROPERTY_IRI, with text:storeValues true; see ServeJenaText.java.
Words are drawn from the data, so frequent ones are searched often. Match sets are compared only if
they are below MATCH_LIMIT.
"""

import json
import random
import re
import statistics
import sys
import time
import urllib.parse
import urllib.request

SEARCHES_PER_KIND = 40
MATCH_LIMIT = 1000
TEMPLATES = {
    "word": "{0}",
    "prefix": "{0:.4}*",
    "phrase": '"{0} {1}"',
    "and": "{0} AND {1}",
    "or": "{0} {1}",
    "not": "{0} -{1}",
}


def select_rows(url: str, query: str) -> list[dict[str, dict[str, str]]]:
    body = urllib.parse.urlencode({"query": query}).encode()
    request = urllib.request.Request(url, body, {"Accept": "application/sparql-results+json"})
    with urllib.request.urlopen(request) as response:
        return list(json.load(response)["results"]["bindings"])


def search_texts(url: str, property_iri: str, search: str, limit: int) -> set[str]:
    rows = select_rows(
        url,
        "SELECT ?s ?text { (?s ?score ?text) <http://jena.apache.org/text#query>"
        f" (<{property_iri}> {json.dumps(search)} {limit}) }}",
    )
    return {row["s"]["value"] + row["text"]["value"] for row in rows}


def format_durations(durations: list[float]) -> str:
    p90 = statistics.quantiles(durations, n=10)[-1]
    return f"{statistics.median(durations):.1f} {p90:.1f} {max(durations):.1f}"


def compare_endpoints(urls: list[str], property_iri: str, seed: int) -> None:
    sample_query = f"SELECT DISTINCT ?text {{ ?s <{property_iri}> ?text }} LIMIT 5000"
    rows = select_rows(urls[0], sample_query)
    word_pairs = sorted(
        pair for row in rows for pair in re.findall(r"(\w{4,}) (\w{4,})", row["text"]["value"])
    )
    generator = random.Random(seed)
    print("kind\tequal match sets\tshared top 20\tmedian, p90 and maximum ms of each endpoint")
    for kind, template in TEMPLATES.items():
        equal_count = compared_count = shared_count = top_count = 0
        durations: dict[str, list[float]] = {url: [] for url in urls}
        for pair in generator.sample(word_pairs, SEARCHES_PER_KIND):
            search = template.format(*pair)
            top_texts = []
            for url in urls:
                start_time = time.perf_counter()
                top_texts.append(search_texts(url, property_iri, search, 20))
                durations[url].append(1000 * (time.perf_counter() - start_time))
            shared_count += len(top_texts[0] & top_texts[1])
            top_count += len(top_texts[1])
            expected = search_texts(urls[1], property_iri, search, 2 * MATCH_LIMIT)
            if len(expected) < MATCH_LIMIT:
                actual = search_texts(urls[0], property_iri, search, 2 * MATCH_LIMIT)
                compared_count += 1
                equal_count += actual == expected
                if actual != expected:
                    extra_count, missing_count = len(actual - expected), len(expected - actual)
                    print(f"{search}: {extra_count} extra, {missing_count} missing", file=sys.stderr)
        times = "\t".join(format_durations(durations[url]) for url in urls)
        print(f"{kind}\t{equal_count}/{compared_count}\t{shared_count}/{top_count}\t{times}")


if __name__ == "__main__":
    if len(sys.argv) not in (4, 5):
        sys.exit(__doc__)
    compare_endpoints(sys.argv[1:3], sys.argv[3], int(sys.argv[4]) if sys.argv[4:] else 1)
