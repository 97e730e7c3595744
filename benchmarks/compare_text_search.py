#!/usr/bin/env python3
"""Compares the answers and latencies of text:query on two endpoints that hold the same data.

Usage: compare_text_search.py NUNATAK_URL JENA_URL PROPERTY_IRI
Jena's text index must cover PROPERTY_IRI, with text:storeValues true.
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
        "SELECT ?text { (?s ?score ?text) <http://jena.apache.org/text#query>"
        f" (<{property_iri}> {json.dumps(search)} {limit}) }}",
    )
    return {row["text"]["value"] for row in rows}


def compare_endpoints(urls: list[str], property_iri: str) -> None:
    rows = select_rows(urls[1], f"SELECT ?text {{ ?s <{property_iri}> ?text }} LIMIT 5000")
    word_pairs = sorted(
        pair for row in rows for pair in re.findall(r"(\w{4,}) (\w{4,})", row["text"]["value"])
    )
    generator = random.Random(1)
    print("kind\tequal match sets\tshared top 20\tmedian ms of each endpoint")
    for kind, template in TEMPLATES.items():
        equal_count = shared_count = top_count = 0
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
            actual, expected = (search_texts(url, property_iri, search, 10**6) for url in urls)
            equal_count += actual == expected
            if actual != expected:
                print(
                    f"{search}: {len(actual - expected)} extra, {len(expected - actual)} missing",
                    file=sys.stderr,
                )
        medians = "\t".join(f"{statistics.median(durations[url]):.1f}" for url in urls)
        print(f"{kind}\t{equal_count}/{SEARCHES_PER_KIND}\t{shared_count}/{top_count}\t{medians}")


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    compare_endpoints(sys.argv[1:3], sys.argv[3])
