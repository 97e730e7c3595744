"""The commits of a record, from the feed with net=false, and their order in real time."""

import re
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from functools import cache
from itertools import accumulate
from typing import TypeVar

from model import SHAPED_GRAPH, Changes, Scope, VersionStore, View, parse_quad
from model import violates_permanent_shapes
from record import Exchange, NameCreation, NameDrop, Query, Record, Request, Write
from sparql import Operation

RequestType = TypeVar("RequestType")
ANY_SCOPE: Scope = None, None
MIN_TIMESTAMP_JUMP = 1 << 32
parse_cached_quad = cache(parse_quad)


@dataclass
class Commit:
    timestamp: int
    epoch_millis: int | None = None
    user: str | None = None
    changes: Changes = field(default_factory=dict)
    row_count: int = 0
    message: str | None = None


def parse_time(text: str) -> int:
    """Returns epoch milliseconds."""
    return round(datetime.fromisoformat(text).timestamp() * 1000)


def parse_patch(text: str) -> list[Commit]:
    commits = []
    commit = Commit(0)
    for line in text.splitlines():
        if line.startswith(("A ", "D ")):
            commit.changes[parse_cached_quad(line[2:])] = line[0] == "A"
            commit.row_count += 1
        elif line.startswith("H timestamp "):
            commit.timestamp = int(line.split()[2])
        elif line.startswith("H time "):
            commit.epoch_millis = parse_time(line.split('"')[1])
        elif line.startswith("H user "):
            commit.user = line.split('"')[1]
        elif line.startswith("H message "):
            commit.message = line.split('"')[1]
        elif line.startswith("TC"):
            commits.append(commit)
            commit = Commit(0)
    return commits


def list_running_extremes(values: list[int], select: Callable[[int, int], int]) -> list[int]:
    return list(accumulate(values, select))


def find_difference(actual: Iterable[object], expected: Iterable[object]) -> str | None:
    """Compares two multisets."""
    actual_counts, expected_counts = Counter(actual), Counter(expected)
    if dict(actual_counts) == dict(expected_counts):
        return None
    extra = list((actual_counts - expected_counts).elements())
    missing = list((expected_counts - actual_counts).elements())
    return f"{len(extra)} unexpected {extra[:4]}, {len(missing)} missing {missing[:4]}"


class History:
    """Also collects the violations and the statistics of all checks."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.settings = record.settings
        self.violations = list(record.violations)
        self.status_counts: Counter[tuple[str, int]] = Counter()
        self.error_counts: Counter[str] = Counter()
        self.case_counts: Counter[str] = Counter()
        self.store = VersionStore()
        self.commits: dict[int, Commit] = {}
        self.net_changes: dict[int, Changes] = {}
        self.last_timestamp = record.raw_feed[-1].exchange.timestamp
        self._timestamps_by_scope: dict[Scope, list[int]] = defaultdict(list)
        self._creations = self.select_requests(NameCreation)
        self._drops = self.select_requests(NameDrop)

        exchanges = [page.exchange for page in record.raw_feed + record.net_feed]
        for request in record.requests:
            exchanges += request.attempts if isinstance(request, Write) else [request.exchange]
        receipts = sorted((each.end, each.timestamp) for each in exchanges if each.is_successful())
        self._receipt_times = [end for end, _ in receipts]
        self._floors = list_running_extremes([0, *(timestamp for _, timestamp in receipts)], max)
        current_reads = sorted(
            (query.exchange.start, query.exchange.timestamp)
            for query in self.select_requests(Query)
            if query.exchange.status == 200 and query.snapshot is None
        )
        self._read_starts = [start for start, _ in current_reads]
        timestamps = [timestamp for _, timestamp in current_reads] + [self.last_timestamp]
        self._ceilings = list_running_extremes(timestamps[::-1], min)[::-1]

        self._apply_raw_feed()
        self._check_net_feed()

    def report_violation(self, text: str) -> None:
        self.violations.append(text)

    def select_requests(self, request_type: type[RequestType]) -> list[RequestType]:
        return [request for request in self.record.requests if isinstance(request, request_type)]

    def is_feed_complete(self) -> bool:
        ends = [request.exchange.end for request in self.select_requests(Request)]
        return self.record.raw_feed[-1].exchange.start > max(ends, default=0)

    def get_floor(self, time: float) -> int:
        """Returns the newest timestamp that a client had received before time."""
        return self._floors[bisect_left(self._receipt_times, time)]

    def get_ceiling(self, time: float) -> int:
        """Returns the oldest snapshot of a current query that began after time."""
        return self._ceilings[bisect_right(self._read_starts, time)]

    def list_commits(self, scope: Scope, after: int, last: int) -> list[int]:
        """Returns the timestamps in (after, last] of the net changes in scope."""
        timestamps = self._timestamps_by_scope.get(scope, [])
        return timestamps[bisect_right(timestamps, after) : bisect_right(timestamps, last)]

    def list_states(self, graph: str | None, first: int, last: int) -> list[int]:
        """Returns the first snapshot of each state of graph in [first, last]."""
        return [first, *self.list_commits((None, graph), first, last)]

    def is_same_snapshot(self, timestamp: int, other: int) -> bool:
        """The last snapshot before a jump of the timestamps has one on each side of it."""
        first, last = sorted([timestamp, other])
        is_jump = last - first >= MIN_TIMESTAMP_JUMP
        return first == last or (is_jump and not self.list_commits(ANY_SCOPE, first, last))

    def open_view(self, timestamp: int, operations: Sequence[Operation] = ()) -> View:
        view = View(self.store, timestamp)
        for operation in operations:
            operation.apply_to(view)
        return view

    def resolve_snapshot(self, reference: int | str) -> int | None:
        """Returns None for a time, and for a name that may have had several snapshots."""
        if isinstance(reference, int):
            return reference
        exchanges = [each.exchange for each in self._creations if each.name == reference]
        timestamps = [exchange.timestamp for exchange in exchanges if exchange.status == 201]
        if self.list_drops(reference) and any(each.is_unknown() for each in exchanges):
            return None
        return timestamps[0] if len(set(timestamps)) == 1 else None

    def list_drops(self, reference: object) -> list[Exchange]:
        """Returns the requests that may have dropped a name."""
        exchanges = [drop.exchange for drop in self._drops if drop.name == reference]
        return [each for each in exchanges if each.is_successful() or each.is_unknown()]

    def count_error(self, kind: str, message: str) -> None:
        self.error_counts[kind + " " + re.sub(r"\d+", "N", message[:120].strip())] += 1

    def check_status(self, kind: str, exchange: Exchange, *allowed_statuses: int) -> None:
        self.status_counts[kind, exchange.status] += 1
        if exchange.is_successful():
            return
        if exchange.status not in (0, -1, 409, 422):
            self.count_error(str(exchange.status), exchange.body)
        if not exchange.is_transient() and exchange.status not in allowed_statuses:
            self.report_violation(f"unexpected status of {kind}: {exchange}")

    def check_collection(self, timestamp: int, exchange: Exchange) -> None:
        """Checks that a snapshot that got 410 had not been current within the retention."""
        position = bisect_right(self._ceilings, timestamp, hi=len(self._read_starts))
        if position and exchange.end - self._read_starts[position - 1] < self.settings.retention:
            self.report_violation(f"snapshot {timestamp} was collected early: {exchange}")

    def _apply_raw_feed(self) -> None:
        last_millis = 0
        for page in self.record.raw_feed:
            previous = page.after
            for commit in parse_patch(page.exchange.body):
                if not previous < commit.timestamp <= page.exchange.timestamp:
                    self.report_violation(f"commit {commit.timestamp} is out of order in the feed")
                if commit.row_count != len(commit.changes):
                    self.report_violation(f"commit {commit.timestamp} repeats a statement")
                if (commit.epoch_millis or last_millis) < last_millis:
                    self.report_violation(f"the time decreases at commit {commit.timestamp}")
                previous, last_millis = commit.timestamp, commit.epoch_millis or last_millis
                self._apply_commit(commit)

    def _apply_commit(self, commit: Commit) -> None:
        timestamp = commit.timestamp
        self.commits[timestamp] = commit
        self.net_changes[timestamp] = self.store.select_net_changes(commit.changes, timestamp)
        for quad, is_present in commit.changes.items():
            self.store.add_version(quad, timestamp, is_present)
        scopes = {
            scope
            for predicate, graph in {(quad[1], quad[3]) for quad in self.net_changes[timestamp]}
            for scope in ((predicate, graph), (predicate, None), (None, graph), ANY_SCOPE)
        }
        for scope in scopes:
            self._timestamps_by_scope[scope].append(timestamp)
        if (None, SHAPED_GRAPH) in scopes and violates_permanent_shapes(self.open_view(timestamp)):
            self.report_violation(f"commit {timestamp} violates the shapes: {commit.changes}")

    def _check_net_feed(self) -> None:
        pages = self.record.net_feed
        commits = {
            commit.timestamp: commit for page in pages for commit in parse_patch(page.exchange.body)
        }
        for timestamp in sorted({*commits, *self.commits}):
            if timestamp > min(self.last_timestamp, pages[-1].exchange.timestamp):
                break
            commit = commits.get(timestamp, Commit(timestamp))
            expected = self.net_changes.get(timestamp, {})
            if commit.changes != expected:
                difference = find_difference(commit.changes.items(), expected.items())
                self.report_violation(f"wrong net changes of commit {timestamp}: {difference}")
            times = {commit.epoch_millis, self.commits.get(timestamp, commit).epoch_millis}
            if len(times - {None}) > 1:
                self.report_violation(f"commit {timestamp} has the times {times}")
        for page in self.record.raw_feed + pages:
            if page.exchange.timestamp < self.get_floor(page.exchange.start):
                self.report_violation(f"the feed ends at a stale snapshot: {page.exchange}")
