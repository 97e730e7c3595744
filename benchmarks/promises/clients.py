"""Clients that send each request to a random node, with no token, and record the exchange."""

import http.client
import random
import re
import subprocess
import threading
import time
import uuid
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

from history import (
    MARKER_GROUP,
    STATUS_NOT_SENT,
    STATUS_UNKNOWN,
    Attempt,
    Exchange,
    Failure,
    HistoryWriter,
    Patch,
    Read,
    Statements,
    Write,
    is_success,
)

HOST = "127.0.0.1"
QUERY_TYPE = "application/sparql-query"
UPDATE_TYPE = "application/sparql-update"
GROUPS_PER_SECOND = 15
LOAD_SUBJECT_COUNT = 30_000  # Two statements each: above the limit of a commit through the log.
REQUEST_TIMEOUT_SECONDS = 20
BULK_TIMEOUT_SECONDS = 180
RETRY_TIMEOUT_SECONDS = 60
LATE_RETRY_SECONDS = 30
SLOW_REQUEST_SECONDS = 0.3
CYCLE_SECONDS = 60
BUSY_SECONDS = 42  # Commits are rare in the rest of a cycle, so that queries run speculatively.
INTEGER_PATTERN = re.compile(r'"([1-9]\d*|0)"\^\^<http://www.w3.org/2001/XMLSchema#integer>')

# Node index and start time of the request that each thread of this process has in progress.
pending_requests: dict[int, tuple[int, float]] = {}


@dataclass
class Workload:
    """The settings and counters that all client processes share."""

    launcher: Path
    directory: Path
    ports: list[int]
    start_time: float
    last_written_index: Synchronized
    load_count: Synchronized

    def get_group_index(self) -> int:
        return int((time.monotonic() - self.start_time) * GROUPS_PER_SECOND)

    def is_busy(self) -> bool:
        return (time.monotonic() - self.start_time) % CYCLE_SECONDS < BUSY_SECONDS


def get_predicate(group: str) -> str:
    return f"<urn:promises:{group}:predicate>"


def get_graph(group: str) -> str:
    """Returns the named graph of `group`, or an empty string for the default graph."""
    is_named = group.startswith("load") or group[-1] in "13579"
    return f"<urn:promises:{group}:graph>" if is_named else ""


def get_subjects(group: str) -> list[str]:
    """Returns IRIs with a new template and minted IRIs, which all clients race to create."""
    return [f"<http://example.org/{group}x/item{index}>" for index in (1, 2)] + [
        f"<urn:promises:{group}:{name}>" for name in ("left", "right")
    ]


def get_objects(group: str) -> list[str]:
    number = 1_000_000 + int(group.removeprefix("group"))
    return get_subjects(group) + [
        f'"label-{group}"',
        f'"label-{group}-é"@fr',
        f'"0{number}"^^<urn:promises:datatype>',
        str(number),
    ]


def get_load_subject(group: str, index: int) -> str:
    return f"<http://example.org/{group}x/item{index}>"


def get_load_label(group: str, index: int) -> str:
    return f'"label-{index}-{group}"'


def wrap_in_graph(group: str, pattern: str) -> str:
    return f"GRAPH {get_graph(group)} {{ {pattern} }}" if get_graph(group) else pattern


def format_triple(group: str, statement: str) -> str:
    return statement.replace("\t", f" {get_predicate(group)} ")


def format_data(statements: Statements) -> str:
    return " ".join(
        wrap_in_graph(group, " ".join(f"{format_triple(group, row)} ." for row in rows))
        for group, rows in statements.items()
    )


def format_query(group: str, access_path: str, terms: list[str]) -> str:
    predicate = get_predicate(group)
    projection, pattern = {
        "predicate": ("?s ?o", f"?s {predicate} ?o"),
        "graph": ("?s ?o", "?s ?p ?o"),
        "subject": ("?s ?o", f"VALUES ?s {{ {' '.join(terms)} }} ?s ?p ?o"),
        "object": ("?s ?o", f"VALUES ?o {{ {' '.join(terms)} }} ?s ?p ?o"),
        "constant": ("?o", f"{''.join(terms)} {predicate} ?o"),
        "join": ("?s ?o ?x", f"?s {predicate} ?o . ?o {predicate} ?x FILTER isIRI(?x)"),
        "distinct": ("DISTINCT ?o", f"?s {predicate} ?o"),
        "text": ("?s ?o", f'?s {predicate} ?o FILTER CONTAINS(?o, "label-{group}")'),
        "count": ("(COUNT(*) AS ?count)", f"?s {predicate} ?o"),
    }[access_path]
    return f"SELECT {projection} {{ {wrap_in_graph(group, pattern)} }}"


def parse_patches(text: str) -> list[Patch]:
    patches = []
    for line in text.splitlines():
        if line.startswith("H timestamp"):
            patches.append(Patch(int(line.split()[2]), {}, {}))
        elif line.startswith(("A ", "D ")):
            operation, subject, predicate, term, *graph, _ = line.split()
            group = predicate.removeprefix("<urn:promises:").removesuffix(":predicate>")
            if "".join(graph) != get_graph(group):
                group += f" in the unexpected graph {graph}"
            statements = patches[-1].adds if operation == "A" else patches[-1].retractions
            term = INTEGER_PATTERN.sub(r"\1", term)
            statements.setdefault(group, []).append(f"{subject}\t{term}")
    return patches


class Client:
    """One sequential client."""

    def __init__(self, workload: Workload, history: HistoryWriter) -> None:
        self.workload = workload
        self.history = history
        self.connections: dict[int, http.client.HTTPConnection] = {}
        self.earlier_snapshot: int | None = None
        self.feed_timestamp = 0
        self.late_retries: deque[tuple[float, Callable[[], int]]] = deque()

    def choose_node(self) -> int:
        """Mostly avoids nodes with a slow request, so that a paused node does not stop the load."""
        threshold = time.monotonic() - SLOW_REQUEST_SECONDS
        slow = {index for index, start in list(pending_requests.values()) if start < threshold}
        indexes = range(len(self.workload.ports))
        responsive = [index for index in indexes if index not in slow]
        return random.choice(responsive if responsive and random.random() > 0.005 else indexes)

    def send_request(
        self,
        target: str,
        body: str | None,
        headers: dict[str, str],
        node_index: int | None = None,
        timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
    ) -> Exchange:
        node_index = self.choose_node() if node_index is None else node_index
        exchange = Exchange(node_index, time.monotonic(), 0, STATUS_NOT_SENT, 0, "")
        pending_requests[threading.get_ident()] = (node_index, exchange.start_time)
        connection = self.connections.setdefault(
            node_index, http.client.HTTPConnection(HOST, self.workload.ports[node_index], timeout=5)
        )
        target += f"{'&' if '?' in target else '?'}timeout={timeout_seconds}"
        try:
            if connection.sock is None:
                connection.connect()
            connection.sock.settimeout(timeout_seconds + 15)
            exchange.status = STATUS_UNKNOWN
            connection.request("POST" if body else "GET", target, body and body.encode(), headers)
            response = connection.getresponse()
            exchange.body = response.read().decode(errors="replace")
            exchange.status = response.status
            exchange.timestamp = int(response.getheader("Nunatak-Snapshot", 0))
        except (OSError, http.client.HTTPException) as error:
            exchange.body = repr(error)
            connection.close()
        exchange.end_time = time.monotonic()
        del pending_requests[threading.get_ident()]
        if not is_success(exchange.status) and exchange.status != 409:
            time.sleep(0.03)
        return exchange

    def read_group(
        self,
        group: str,
        access_path: str,
        terms: list[str],
        snapshot: int | None = None,
        node_index: int | None = None,
    ) -> Exchange:
        target = "/sparql?format=tsv" + (f"&snapshot={snapshot}" if snapshot else "")
        query = format_query(group, access_path, terms)
        exchange = self.send_request(target, query, {"Content-Type": QUERY_TYPE}, node_index)
        self.history.append(Read(group, access_path, terms, snapshot, exchange))
        if is_success(exchange.status) and random.random() < 0.02:
            self.earlier_snapshot = exchange.timestamp
        return exchange

    def choose_group_index(self) -> int:
        newest_index = self.workload.get_group_index()
        indexes = [newest_index, random.randint(0, newest_index)]
        return random.choices(indexes, [4, 1])[0]

    def run_read(self, node_index: int | None = None) -> None:
        snapshot = self.earlier_snapshot if random.random() < 0.1 else None
        selector = random.random()
        if selector < 0.01:
            group, terms_by_path = MARKER_GROUP, {"count": []}
        elif selector < 0.2:
            load_count = self.workload.load_count.value
            group = f"load{max(0, load_count - int(random.expovariate(0.4)))}"
            indexes = random.sample(range(random.choice([20, LOAD_SUBJECT_COUNT])), 6)
            terms_by_path = {
                "subject": [get_load_subject(group, index) for index in indexes],
                "object": [get_load_label(group, index) for index in indexes],
                "constant": [get_load_subject(group, indexes[0])],
                "count": [],
            }
            if random.random() < 0.002:
                terms_by_path = {"predicate": [], "graph": []}  # Results that are streamed.
        else:
            last_index = self.workload.last_written_index.value
            group = f"group{last_index if selector < 0.7 else self.choose_group_index()}"
            terms_by_path = {
                "subject": get_subjects(group),
                "object": get_objects(group),
                "constant": random.sample(get_subjects(group), 1),
                **{path: [] for path in ("predicate", "join", "distinct", "text")},
                **({"graph": []} if get_graph(group) else {}),
            }
        access_path, terms = random.choice(list(terms_by_path.items()))
        self.read_group(group, access_path, terms, snapshot, node_index)

    def record_write(
        self, kind: str, adds: Statements, retractions: Statements, base_snapshot: int | None = None
    ) -> Write:
        write_id = f"<urn:uuid:{uuid.uuid4()}>"
        adds = {**adds, MARKER_GROUP: [f"{write_id}\t1"]}
        write = Write(write_id, kind, adds, retractions, base_snapshot)
        self.history.append(write)
        return write

    def submit_write(
        self, write: Write, target: str, body: str, media_type: str, timeout_seconds: float
    ) -> bool:
        """Sends `write` once without a key, or repeatedly with one. Returns True on success."""
        has_key = random.random() < 0.8
        headers = {"Content-Type": media_type}
        if has_key:
            headers["Idempotency-Key"] = write.write_id.strip("<>")

        def send_attempt(client: Client, seconds: float) -> int:
            exchange = client.send_request(target, body, headers, timeout_seconds=seconds)
            self.history.append(Attempt(write.write_id, exchange))
            return exchange.status

        duplicate = None
        if has_key and random.random() < 0.05:
            arguments = (Client(self.workload, self.history), timeout_seconds)
            duplicate = threading.Thread(target=send_attempt, args=arguments)
            duplicate.start()
        if has_key and random.random() < 0.05:
            self.late_retries.append(
                (time.monotonic(), lambda: send_attempt(self, timeout_seconds))
            )
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        status = send_attempt(self, 0.005 if random.random() < 0.03 else timeout_seconds)
        while has_key and time.monotonic() < deadline:
            if (is_success(status) or 400 <= status < 500) and random.random() < 0.9:
                break
            status = send_attempt(self, timeout_seconds)
        if duplicate:
            duplicate.join()
        return is_success(status)

    def send_late_retries(self) -> None:
        """Repeats earlier keys, so that restarts and leader changes lie between the attempts."""
        while self.late_retries and time.monotonic() > self.late_retries[0][0] + LATE_RETRY_SECONDS:
            start_time, send_attempt = self.late_retries.popleft()
            if time.monotonic() < start_time + RETRY_TIMEOUT_SECONDS:
                send_attempt()

    def run_update(self) -> None:
        self.send_late_retries()
        if not self.workload.is_busy():
            time.sleep(0.5)
            if random.random() > 0.01:
                return
        group_index = self.choose_group_index()
        group = f"group{group_index}"
        subjects, objects = get_subjects(group), get_objects(group)
        shared = random.sample([f"{s}\t{o}" for s in subjects for o in objects], 4)
        adds = {group: [*shared[:2], f'{random.choice(subjects)}\t"{uuid.uuid4()}"']}
        if random.random() < 0.2:
            other = f"group{group_index + 1}"
            adds[other] = [f"{get_subjects(other)[0]}\t{random.choice(get_objects(other))}"]
        kind = random.choices(["insert", "delete", "based_delete", "delete_where"], [5, 3, 1, 1])[0]
        retractions = {} if kind == "insert" else {group: shared[2:]}
        text = f"DELETE DATA {{ {format_data(retractions)} }}; " if retractions else ""
        target, base_snapshot = "/update", None
        if kind in ("based_delete", "delete_where"):
            exchange = self.read_group(group, "subject", subjects[:1])
            if not is_success(exchange.status):
                return
            target, base_snapshot = f"/update?snapshot={exchange.timestamp}", exchange.timestamp
            if kind == "delete_where":
                rows = exchange.body.splitlines()[1:]
                retractions = {group: rows} if rows else {}
                pattern = wrap_in_graph(group, f"{subjects[0]} {get_predicate(group)} ?o")
                text = f"DELETE WHERE {{ {pattern} }}; "
        write = self.record_write(kind, adds, retractions, base_snapshot)
        text += f"INSERT DATA {{ {format_data(write.adds)} }}"
        self.workload.last_written_index.value = group_index
        self.submit_write(write, target, text, UPDATE_TYPE, REQUEST_TIMEOUT_SECONDS)

    def run_load(self) -> None:
        """Loads a graph and terms that updates are about to create, and may drop the graph."""
        time.sleep(2)
        if not self.workload.is_busy():
            return
        with self.workload.load_count.get_lock():
            self.workload.load_count.value += 1
            group = f"load{self.workload.load_count.value}"
        rows = [
            f"{get_load_subject(group, index)}\t{term}"
            for index in range(LOAD_SUBJECT_COUNT)
            for term in (get_load_label(group, index), random.randrange(10**9, 10**15))
        ]
        adds = {group: rows}
        newest_index = self.workload.get_group_index()
        for index in range(max(0, newest_index - 50), newest_index + 150, 2):
            other = f"group{index}"
            adds[other] = [f"{random.choice(get_subjects(other))}\t{o}" for o in get_objects(other)]
        write = self.record_write(random.choice(["load", "upload"]), adds, {})
        quads = "".join(
            f"{format_triple(name, row)} {get_graph(name)} .\n"
            for name, statements in write.adds.items()
            for row in statements
        )
        quads = re.sub(r"> (\d+) ", r'> "\1"^^<http://www.w3.org/2001/XMLSchema#integer> ', quads)
        if write.kind == "load":
            is_loaded = self.run_load_command(write, quads)
        else:
            media_type = "application/n-quads"
            is_loaded = self.submit_write(write, "/data", quads, media_type, BULK_TIMEOUT_SECONDS)
        if is_loaded and random.random() < 0.35:
            time.sleep(3)
            drop = self.record_write("drop", {}, {group: rows})
            text = f"DROP SILENT GRAPH {get_graph(group)}; INSERT DATA {{{format_data(drop.adds)}}}"
            self.submit_write(drop, "/update", text, UPDATE_TYPE, BULK_TIMEOUT_SECONDS)

    def run_load_command(self, write: Write, quads: str) -> bool:
        exchange = Exchange(self.choose_node(), time.monotonic(), 0, STATUS_UNKNOWN, 0, "")
        endpoint = f"http://{HOST}:{self.workload.ports[exchange.node_index]}"
        command = [self.workload.launcher, "load", "--endpoint", endpoint, "--format=nquads", "-"]
        result = subprocess.run(command, input=quads.encode(), capture_output=True, check=False)
        exchange.end_time = time.monotonic()
        exchange.body = (result.stdout + result.stderr).decode()
        if result.returncode == 0:
            exchange.status = 200
            exchange.timestamp = int(re.findall(r"at snapshot (\d+)", exchange.body)[0])
        self.history.append(Attempt(write.write_id, exchange))
        return result.returncode == 0

    def read_changes(self) -> bool:
        """Records the next part of the change feed. Returns whether the response was complete."""
        time.sleep(0.5)
        target = f"/changes?after={self.feed_timestamp}&net=false"
        exchange = self.send_request(target, None, {}, timeout_seconds=BULK_TIMEOUT_SECONDS)
        if is_success(exchange.status):
            for patch in parse_patches(exchange.body):
                self.history.append(patch)
            self.feed_timestamp = exchange.timestamp
        elif 400 <= exchange.status <= 500:
            self.history.append(Failure(f"{target} failed: {exchange}"))
        return is_success(exchange.status)
