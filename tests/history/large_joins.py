"""Large joins beside replacements, editors and faults.

The data has four states. Each answer must equal that of a single node in the state of its snapshot.
"""

import hashlib
import random
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from typing import NamedTuple

from client import UPDATE_TYPE, wait_for_loader
from cluster import Cluster, require_success
from faults import FaultInjector
from http_client import HttpClient, start_command
from record import Exchange, Record, Settings

SUBJECT_COUNT = 60000
QUERY_THREAD_COUNT = 3
PREFIXES = "PREFIX : <urn:e:> PREFIX sh: <http://www.w3.org/ns/shacl#> "
STATE_QUERY = "SELECT ?version ?toggle { :state :version ?version ; :toggle ?toggle }"
SHAPES = (
    "INSERT DATA { GRAPH :shapes { :shape sh:targetSubjectsOf :toggle ;"
    " sh:property [ sh:path :toggle ; sh:maxCount 1 ] } }"
)
QUERIES = [
    "SELECT (COUNT(*) AS ?c) (SUM(?v) AS ?t) { ?a :knows ?b . ?b :knows ?d . ?d :score ?v }",
    "SELECT ?g (COUNT(*) AS ?c) (SUM(?v) AS ?t) { ?a :knows ?b . ?b :group ?g . ?a :score ?v "
    "} GROUP BY ?g",
    "SELECT (COUNT(DISTINCT ?d) AS ?c) (COUNT(DISTINCT ?a) AS ?e) { ?a :knows ?b . ?b :knows "
    "?d . ?d :score ?v FILTER(?v > 40000) }",
    "SELECT (COUNT(?b) AS ?c) (COUNT(*) AS ?e) { ?a :ref ?v OPTIONAL { ?b :score ?v FILTER(?v"
    " > 20000) } }",
    "SELECT (COUNT(*) AS ?c) { ?a :score ?v FILTER NOT EXISTS { ?b :ref ?v FILTER(?v < 30000)"
    " } }",
    "SELECT (COUNT(*) AS ?c) { ?a :knows ?b MINUS { ?b :knows ?d . ?d :group :g3 } }",
    "SELECT ?a ?b ?v { ?a :knows ?b . ?b :score ?v . ?a :score ?w FILTER(?w > ?v) } ORDER BY "
    "DESC(?v) ?a ?b LIMIT 50",
    "SELECT ?k (COUNT(*) AS ?c) { ?a :knows ?b . ?b :name ?n BIND(SUBSTR(?n, 1, 7) AS ?k) } "
    "GROUP BY ?k",
    "SELECT (COUNT(*) AS ?c) { ?a :knows ?b . ?b :knows ?d . ?a :group ?g . ?d :group ?g }",
    "SELECT ?n (COUNT(*) AS ?c) { { SELECT ?b (COUNT(*) AS ?n) { ?a :knows ?b } GROUP BY ?b }"
    " ?b :knows ?d } GROUP BY ?n",
    "SELECT DISTINCT ?g ?h { ?a :group ?g . ?a :knows ?b . ?b :group ?h }",
    "SELECT ?p (COUNT(*) AS ?c) { ?a :knows ?b . ?b ?p ?o } GROUP BY ?p",
    "SELECT (COUNT(*) AS ?c) (SUM(?v) AS ?t) { { ?a :knows ?b } UNION { ?b :knows ?a } ?b "
    ":score ?v OPTIONAL { ?d :ref ?v } }",
    "SELECT (COUNT(*) AS ?c) { ?a :name ?n . ?a :knows ?b . ?b :name ?m FILTER(CONTAINS(?n, "
    '"12") || STRENDS(?m, "7")) }',
    "SELECT ?a ?m { ?a :knows ?b . ?b :knows ?d . ?d :name ?m . ?a :group :g5 }",
    "SELECT (COUNT(*) AS ?c) { { SELECT ?b { ?b :score ?v } ORDER BY ?v ?b LIMIT 20000 } ?a "
    ":knows ?b . ?a :knows ?d }",
]


class State(NamedTuple):
    """A replacement sets the version and resets the toggle; an update sets the toggle."""

    version: int
    toggle: int


class Summary(NamedTuple):
    row_count: int
    digest: str
    first_rows: list[str]


class Answer(NamedTuple):
    query: str
    timestamp: int
    summary: Summary
    possible_states: list[State]


STATES = [State(*values) for values in product([0, 1], repeat=2)]


def format_toggle(toggle: int) -> str:
    generator = random.Random(toggle)
    lines = [f":state :toggle {toggle} ."]
    for index in range(10):
        source, target, score = (generator.randrange(SUBJECT_COUNT) for _ in range(3))
        lines.append(
            f":s{source} :knows :t{index} . :t{index} :knows :s{target} ; :score {score} ."
        )
    return "\n".join(lines)


def format_subject(index: int, version: int) -> str:
    """Every tenth subject differs between the versions."""
    generator = random.Random(2 * index + version * (index % 10 == 0))
    targets = [f":s{int(generator.random() ** power * SUBJECT_COUNT)}" for power in (1, 1, 3)]
    score, reference = (generator.randrange(SUBJECT_COUNT) for _ in range(2))
    return (
        f":s{index} :knows {', '.join(targets)} ; :group :g{generator.randrange(40)} ;"
        f' :score {score} ; :ref {reference} ; :name "name {generator.randrange(10**6)}" .'
    )


def load_version(settings: Settings, version: int) -> Exchange:
    path = settings.work_directory / f"version{version}.ttl"
    if not path.exists():
        lines = [PREFIXES, f":state :version {version} .", format_toggle(0)]
        lines += [format_subject(index, version) for index in range(SUBJECT_COUNT)]
        path.write_text("\n".join(lines))
    attempt = Exchange(HttpClient(settings).choose_address(), "load", time.monotonic())
    arguments = ["load", "--endpoint", f"http://{attempt.address}", "--replace", str(path)]
    wait_for_loader(start_command(settings, arguments), attempt, attempt.start + 200)
    return attempt


def send_update(http: HttpClient, update: str) -> Exchange:
    headers = {"Content-Type": UPDATE_TYPE}
    return http.send_request("POST", "/update", PREFIXES + update, headers, 30)


def set_toggle(http: HttpClient, toggle: int) -> Exchange:
    return send_update(
        http,
        f"DELETE {{ {format_toggle(1 - toggle)} }} INSERT {{ {format_toggle(toggle)} }}"
        f" WHERE {{ :state :toggle {1 - toggle} }}",
    )


def send_query(http: HttpClient, query: str, parameters: str = "") -> Exchange:
    headers = {"Content-Type": "application/sparql-query", "Accept": "text/csv"}
    path = f"/sparql?timeout=50{parameters}"
    return http.send_request("POST", path, PREFIXES + query, headers, 60)


def summarize_rows(exchange: Exchange) -> Summary:
    rows = sorted(exchange.body.splitlines()[1:])
    return Summary(len(rows), hashlib.sha256("\n".join(rows).encode()).hexdigest(), rows[:1])


def run_queries(record: Record, deadline: float) -> list[Answer]:
    http, answers = HttpClient(record.settings), []
    while time.monotonic() < deadline:
        exchange = send_query(http, query := random.choice(QUERIES))
        if exchange.status != 200:
            if not exchange.is_transient():
                record.violations.append(f"{query} failed: {exchange}")
            time.sleep(0.2)
            continue
        for _ in range(5):
            lookup = send_query(http, STATE_QUERY, f"&snapshot={exchange.timestamp}")
            if not lookup.is_transient():
                break
        states = STATES
        if lookup.status == 200:
            states = [State(*map(int, row.split(","))) for row in lookup.body.splitlines()[1:]]
            if len(states) != 1:
                record.violations.append(f"snapshot {exchange.timestamp} has the states {states}")
        answers.append(Answer(query, exchange.timestamp, summarize_rows(exchange), states))
    return answers


def run_edits(record: Record, deadline: float) -> None:
    http = HttpClient(record.settings)
    while time.monotonic() < deadline:
        exchange = set_toggle(http, random.randrange(2))
        if not exchange.is_successful() and not exchange.is_transient():
            record.violations.append(f"an edit failed: {exchange}")
        time.sleep(0.1)


def run_replacements(record: Record, deadline: float) -> None:
    version = 0
    while time.monotonic() < deadline - 20:
        time.sleep(10)
        version = 1 - version
        print("replacement:", load_version(record.settings, version), flush=True)


def compute_expected_summaries(cluster: Cluster) -> dict[tuple[State, str], Summary]:
    cluster.replace_cluster(1)
    summaries = {}
    for state in STATES:
        require_success(load_version(cluster.settings, state.version))
        require_success(set_toggle(cluster.http, state.toggle))
        for query in QUERIES:
            exchange = require_success(send_query(cluster.http, query))
            summaries[state, query] = summarize_rows(exchange)
    return summaries


def check_large_joins(cluster: Cluster, record: Record) -> None:
    """Adds to record.violations."""
    require_success(load_version(cluster.settings, 0))
    require_success(send_update(cluster.http, SHAPES))
    require_success(cluster.http.retry_request("PUT", "/shapes?shapes=urn:e:shapes&graph=default"))
    deadline = time.monotonic() + cluster.settings.duration
    with ThreadPoolExecutor(QUERY_THREAD_COUNT + 2) as executor:
        readers = [
            executor.submit(run_queries, record, deadline) for _ in range(QUERY_THREAD_COUNT)
        ]
        writers = [executor.submit(run, record, deadline) for run in (run_edits, run_replacements)]
        cluster.set_injecting(True)
        FaultInjector(cluster, record).run_faults(deadline - 10)
        cluster.set_injecting(False)
        answers = [answer for reader in readers for answer in reader.result()]
        for writer in writers:
            writer.result()
    if not cluster.wait_until_settled():
        record.violations.append("the cluster did not settle after the last fault")
    if problem := cluster.find_inconsistency():
        record.violations.append(f"the check failed: {problem}")
    summaries = compute_expected_summaries(cluster)
    for answer in answers:
        expected = [summaries.get((state, answer.query)) for state in answer.possible_states]
        if answer.summary not in expected:
            record.violations.append(f"{answer} differs from the expected {expected}")
    print(f"checked {len(answers)} answers under {len(record.faults)} faults")
    if not answers:
        record.violations.append("no query was answered")
