"""A client that records each request, and varies keys, timeouts and retries."""

import random
import re
import subprocess
import time
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import datetime, timezone
from threading import Thread
from urllib.parse import quote

from http_client import HttpClient, start_command
from model import MARKER_GRAPH, Quad, format_nquad
from record import (
    ADMIN_USER,
    CONNECTION_BROKEN,
    DryRun,
    Exchange,
    Query,
    Request,
    Revert,
    Settings,
    SnapshotReference,
    Undo,
    Write,
)
from sparql import Data, Drop, Modify, Operation, Pattern, QuadSource, expand_quads, format_update

UPDATE_TYPE = "application/sparql-update"
QUERY_HEADERS = {"Content-Type": "application/sparql-query", "Accept": "text/tab-separated-values"}
LOAD_TIMEOUT_SECONDS = 100


@dataclass
class SharedState:
    """What the clients of one process share."""

    settings: Settings
    deadline: float
    requests: list[Write | Request] = field(default_factory=list)
    snapshots: list[tuple[float, int]] = field(default_factory=list)
    undoable_commits: deque[int] = field(default_factory=lambda: deque(maxlen=60))
    acknowledged_commits: list[tuple[float, int]] = field(default_factory=list)
    times: list[str] = field(default_factory=list)
    names: list[str] = field(default_factory=list)


@dataclass
class Message:
    method: str
    path: str
    body: str | None = None
    media_type: str | None = None


def format_graph_parameter(graph: str) -> str:
    return f"graph={graph[1:-1]}" if graph else "default"


def add_parameter(path: str, name: str, value: object) -> str:
    return path if value is None else f"{path}{'&' if '?' in path else '?'}{name}={value}"


def format_triples(quads: Sequence[Quad]) -> str:
    return "".join(format_nquad(quad[:3]) for quad in quads)


class Client:
    def __init__(self, shared: SharedState, name: str) -> None:
        self.shared = shared
        self.settings = shared.settings
        self.name = name
        self.random = random.Random(f"{self.settings.seed}-{name}")
        self.http = HttpClient(self.settings)
        self._marker_count = 0
        self._late_retries: list[tuple[float, Write, Message]] = []

    def draw_chance(self, probability: float) -> bool:
        return self.random.random() < probability

    def record_request(self, request: Write | Request) -> None:
        self.shared.requests.append(request)

    def create_marker(self, graph: str = MARKER_GRAPH) -> Quad:
        self._marker_count += 1
        subject = f"<urn:op:{self.name}:{self._marker_count}x>"
        return subject, "<urn:marker>", f'"{self.name}"', graph

    def create_commit_message(self) -> str | None:
        """Needs no random number, and so leaves the workload of a seed unchanged."""
        return f"é {self.name} {self._marker_count}" if self._marker_count % 3 else None

    def choose_timestamp(self, depths: Sequence[int] = (1, 2, 5, 30)) -> int:
        """Returns one of the last snapshots that the process has read."""
        return self.random.choice(self.shared.snapshots[-self.random.choice(depths) :])[1]

    def choose_base(self, probability: float) -> int | None:
        return self.choose_timestamp() if self.draw_chance(probability) else None

    def choose_name(self) -> str | None:
        return self.random.choice(self.shared.names[:] or [""]) or None

    def choose_snapshot(self) -> SnapshotReference:
        kinds = {"current": 70, "recent": 10, "expiring": 4, "name": 8, "time": 8}
        kind = self.random.choices(list(kinds), list(kinds.values()))[0]
        if kind == "recent":
            return self.choose_timestamp((3, 50, 300)) - self.random.choice([0, 0, 1])
        if kind == "expiring":
            expiry = time.monotonic() - self.settings.retention
            timestamps = [each[1] for each in self.shared.snapshots if abs(each[0] - expiry) < 2]
            return self.random.choice(timestamps) if timestamps else None
        if kind == "time" and "time" in self.settings.features:
            if self.draw_chance(0.6) or not self.shared.times:
                seconds = time.time() - self.random.choice([-0.05, 0, 0, 0.02, 1, 5])
                text = datetime.fromtimestamp(seconds, timezone.utc).isoformat("T", "milliseconds")
                self.shared.times.append(text.replace("+00:00", "Z"))
            return self.random.choice(self.shared.times[-self.random.choice([1, 1, 100]) :])
        return self.choose_name() if kind == "name" else None

    def run_query(
        self, pattern: Pattern, has_inference: bool = False, user: str = ADMIN_USER
    ) -> None:
        snapshot = self.choose_snapshot()
        path = add_parameter(
            "/sparql?inference=true" if has_inference else "/sparql", "snapshot", snapshot
        )
        text = f"SELECT ?x ?y ?n {{ {pattern.format_text()} }}"
        exchange = self.http.send_request("POST", path, text, QUERY_HEADERS, user=user)
        self.record_request(Query(exchange, snapshot, pattern, has_inference, user))
        snapshots = self.shared.snapshots
        if exchange.status == 200 and snapshot is None and exchange.end - snapshots[-1][0] > 0.05:
            snapshots.append((exchange.start, exchange.timestamp))

    def run_update(
        self, kind: str, *operations: Operation, base: int | None = None, is_large: bool = False
    ) -> Exchange:
        marker = self.create_marker()
        marked = [*operations, Data("INSERT", [marker])]
        return self.run_write(Write(kind, marked, marker, base, is_large=is_large))

    def run_conditional(self, kind: str, operation: Modify, base: int | None) -> None:
        """The marker is inserted only if the pattern has a solution."""
        marker = self.create_marker()
        operation.inserted.append(marker)
        self.run_write(Write(kind, [operation], marker, base))

    def run_patch(
        self, operations: Sequence[Data], base: int | None = None, is_large: bool = False
    ) -> Exchange:
        marker = self.create_marker()
        marked = [*operations, Data("INSERT", [marker])]
        body = "".join(
            f"{'D' if operation.verb == 'DELETE' else 'A'} {format_nquad(quad)}"
            for operation in marked
            for quad in expand_quads(operation.quads)
        )
        write = Write("patch", [*marked], marker, base, is_large=is_large)
        return self.run_write(write, Message("POST", "/patch", body, "application/rdf-patch"))

    def run_upload(
        self, method: str, graph: str, quads: QuadSource, user: str = ADMIN_USER
    ) -> Exchange:
        marker = self.create_marker(graph)
        operations: list[Operation] = [Drop(graph)] if method == "PUT" else []
        operations += [Data("INSERT", quads), Data("INSERT", [marker])]
        write = Write(method, operations, marker, user=user, is_large=not isinstance(quads, list))
        path = f"/data?{format_graph_parameter(graph)}"
        body = format_triples([*expand_quads(quads), marker])
        return self.run_write(write, Message(method, path, body, "application/n-triples"))

    def run_write(self, write: Write, message: Message | None = None) -> Exchange:
        """Returns the last attempt. Without message, the write is sent as SPARQL."""
        message = message or self._prepare_update(write)
        message.path = add_parameter(message.path, "snapshot", write.base)
        write.key = self.create_marker()[0] if self.draw_chance(0.6) else None
        write.commit_message = self.create_commit_message()
        self.record_request(write)
        if not write.key:
            return self._finish_write(self._send_attempt(self.http, write, message))
        if self.draw_chance(0.2 if write.is_large else 0.04):
            arguments = HttpClient(self.settings), write, message
            concurrent_attempt = Thread(target=self._send_attempt, args=arguments)
            concurrent_attempt.start()
            attempt = self._send_attempt(self.http, write, message)
            concurrent_attempt.join()
        else:
            attempt = self._send_attempt(self.http, write, message)
        retention = self.settings.retention
        for _ in range(self.random.choice([0, 3, 8])):
            if attempt.is_transient() and attempt.end - write.get_start() < 0.7 * retention:
                time.sleep(0.05)
                attempt = self._send_attempt(self.http, write, message)
        if self.draw_chance(0.7 if attempt.is_transient() else 0.1):
            retry_time = write.get_start() + self.random.uniform(0, 0.8 * retention)
            self._late_retries.append((retry_time, write, message))
        return self._finish_write(attempt)

    def send_late_retries(self) -> None:
        retries, self._late_retries = self._late_retries, []
        for retry_time, write, message in retries:
            if retry_time > time.monotonic():
                self._late_retries.append((retry_time, write, message))
            elif time.monotonic() - write.get_start() < 0.85 * self.settings.retention:
                self._send_attempt(self.http, write, message)

    def run_load(
        self, graph: str, quads: QuadSource, is_replacement: bool, loader_count: int
    ) -> Exchange:
        """Each loader is one attempt of the write. Some loaders are interrupted or killed."""
        marker = self.create_marker(graph)
        operations: list[Operation] = [Drop(graph)] if is_replacement else []
        operations += [Data("INSERT", quads), Data("INSERT", [marker])]
        kind = "joined-" * (loader_count > 1) + ("replacement" if is_replacement else "load")
        write = Write(kind, operations, marker, is_large=True)
        write.commit_message = f"load {self.name} {self._marker_count}"
        processes = []
        for shard in range(loader_count):
            path = self.settings.work_directory / f"load-{self.name}-{shard}.nt"
            path.write_text(format_triples([*expand_quads(quads), marker][shard::loader_count]))
            address = self.http.choose_address()
            arguments = ["load", "--endpoint", f"http://{address}", "--graph", graph[1:-1]]
            arguments += ["--replace"] * (is_replacement and shard == 0)
            arguments += ["--message", write.commit_message] * (shard == loader_count - 1)
            if loader_count > 1:
                load_name = f"load-{self.name}-{self._marker_count}"
                arguments += ["--join", load_name, "--shard", f"{shard}/{loader_count}"]
            write.attempts.append(Exchange(address, "load", time.monotonic()))
            processes.append(start_command(self.settings, [*arguments, str(path)]))
        if self.draw_chance(0.1 if "edited" in self.settings.features else 0.25):
            time.sleep(self.random.uniform(2, 6))
            self.random.choice([processes[0].terminate, processes[0].kill])()
        deadline = time.monotonic() + LOAD_TIMEOUT_SECONDS
        for process, attempt in zip(processes, write.attempts):
            wait_for_loader(process, attempt, deadline)
            if not attempt.is_successful():
                # A loader waits ten minutes for one that has not joined.
                deadline = min(deadline, time.monotonic() + 25)
        self.record_request(write)
        return write.attempts[0]

    def run_undo(self, commit: int, timeout_seconds: float = 5) -> None:
        path = f"/undo?commit={commit}"
        exchange = self.http.send_request("POST", path, timeout_seconds=timeout_seconds)
        self.record_request(Undo(exchange, commit))
        self._finish_write(exchange)

    def run_revert(self, graph: str, target: int | str, timeout_seconds: float = 8) -> None:
        path = f"/revert?to={target}&{format_graph_parameter(graph)}"
        exchange = self.http.send_request("POST", path, timeout_seconds=timeout_seconds)
        self.record_request(Revert(exchange, graph, target))

    def is_undo_allowed(self) -> bool:
        """Returns whether other clients may undo the commits of this one."""
        return True

    def _prepare_update(self, write: Write) -> Message:
        text = format_update(write.operations)
        if not write.is_large and write.user == ADMIN_USER and self.draw_chance(0.05):
            headers = {"Content-Type": UPDATE_TYPE}
            exchange = self.http.send_request("POST", "/update?dry-run=true", text, headers)
            self.record_request(DryRun(exchange, None, write.operations))
            write.base = exchange.timestamp if exchange.is_successful() else write.base
        path = "/update?counts=true" if self.draw_chance(0.15) else "/update"
        return Message("POST", path, text, UPDATE_TYPE)

    def _send_attempt(self, http: HttpClient, write: Write, message: Message) -> Exchange:
        path = message.path
        if self.draw_chance(0.04):
            timeouts = [0.3, 1, 2] if write.is_large else [0.003, 0.01, 0.03, 0.15]
            path = add_parameter(path, "timeout", self.random.choice(timeouts))
        headers = {"Content-Type": message.media_type} if message.media_type else {}
        headers |= {"Idempotency-Key": write.key} if write.key else {}
        headers |= {"Nunatak-Message": quote(write.commit_message)} if write.commit_message else {}
        timeout_seconds = 60 if write.is_large else 5
        attempt = http.send_request(
            message.method, path, message.body, headers, timeout_seconds, write.user
        )
        attempt.body = attempt.body[:700]
        write.attempts.append(attempt)
        return attempt

    def _finish_write(self, attempt: Exchange) -> Exchange:
        if attempt.is_successful() and self.is_undo_allowed():
            self.shared.undoable_commits.append(attempt.timestamp)
            self.shared.acknowledged_commits.append((time.monotonic(), attempt.timestamp))
        return attempt


def wait_for_loader(
    process: subprocess.Popen[str], attempt: Exchange, deadline: float, is_hold: bool = False
) -> None:
    try:
        output = process.communicate(timeout=max(0.1, deadline - time.monotonic()))[0]
    except subprocess.TimeoutExpired:
        process.kill()
        output = process.communicate()[0]
    attempt.end = time.monotonic()
    attempt.body = output[-400:]
    if is_hold:
        # Whatever its outcome, a hold commits nothing.
        attempt.status = 503
    elif process.returncode == 0:
        attempt.status = 204
        attempt.timestamp = int(re.findall(r"snapshot (\d+)", output)[-1])
    else:
        if "\tat org.nunatak." in output:
            attempt.status = 500
            return
        is_refused = re.search("nothing was (loaded|applied)", output, re.IGNORECASE)
        attempt.status = 503 if is_refused else CONNECTION_BROKEN
