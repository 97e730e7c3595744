"""Each read must use the right snapshot, and equal the model's answer at it."""

import json
from bisect import bisect_right
from collections import defaultdict

from history import History, find_difference, parse_patch, parse_time
from model import ALL_GRAPHS, Quad, View, add_inferred_quads, normalize_term, parse_nquads
from parallel import map_in_processes
from record import (
    ADMIN_USER,
    NAME_PREFIX,
    ChangeRead,
    CommitRead,
    DryRun,
    GraphRead,
    NameCreation,
    NameDrop,
    Query,
    Read,
)
from write_checks import describe_changes


def is_name(reference: object) -> bool:
    return str(reference).startswith(NAME_PREFIX)


def is_time(reference: object) -> bool:
    return isinstance(reference, str) and not is_name(reference)


def compare_rows(query: Query, view: View) -> str | None:
    lines = query.exchange.body.split("\n")[1:-1]
    actual = [tuple(map(normalize_term, line.split("\t"))) for line in lines]
    rows = query.pattern.find_rows(view, {})
    expected = [tuple(row.get(name, "") for name in ("?x", "?y", "?n")) for row in rows]
    difference = find_difference(actual, expected)
    return difference and f"{difference} for {query.pattern.format_text()}"


class ReadChecker:
    def __init__(self, history: History) -> None:
        self._history = history
        self._timestamps = sorted(history.commits)
        timed_commits = [commit for commit in history.commits.values() if commit.epoch_millis]
        self._commit_times = [commit.epoch_millis or 0 for commit in timed_commits]
        self._timed_timestamps = [0, *(commit.timestamp for commit in timed_commits), 1 << 63]
        self._commit_counts_by_time: dict[str, int] = {}

    def check_reads(self) -> None:
        history = self._history
        self._check_names()
        reads = history.select_requests(Read)
        for read, result_error in zip(reads, map_in_processes(self._find_result_error, reads)):
            error = self._find_status_error(read)
            if self._has_known_result(read):
                error = error or self._find_snapshot_error(read) or result_error
            if error:
                history.report_violation(f"{type(read).__name__} {error}: {read.exchange}")
        for dump in history.record.dumps:
            expected = history.open_view(dump.timestamp).list_graph(dump.graph)
            if difference := find_difference(parse_nquads(dump.text), expected):
                history.report_violation(f"{dump.description} at {dump.timestamp}: {difference}")

    def _has_known_result(self, read: Read) -> bool:
        exchange = read.exchange
        return exchange.is_successful() and exchange.timestamp <= self._history.last_timestamp

    def _check_names(self) -> None:
        history = self._history
        for drop in history.select_requests(NameDrop):
            history.check_status("NameDrop", drop.exchange)
        exchanges_by_name = defaultdict(list)
        for creation in history.select_requests(NameCreation):
            exchanges_by_name[creation.name].append(creation.exchange)
        for name, exchanges in exchanges_by_name.items():
            statuses = [exchange.status for exchange in exchanges]
            if statuses.count(201) > 1 and not history.list_drops(name):
                history.report_violation(f"a name was created twice: {exchanges}")
            may_exist = 201 in statuses or any(exchange.is_unknown() for exchange in exchanges)
            if 409 in statuses and not may_exist:
                history.report_violation(f"409 for an unused name: {exchanges}")

    def _find_status_error(self, read: Read) -> str | None:
        history, exchange = self._history, read.exchange
        references = [read.snapshot, read.source if isinstance(read, ChangeRead) else None]
        timestamps = [reference for reference in references if isinstance(reference, int)]
        drops = [drop for name in filter(is_name, references) for drop in history.list_drops(name)]
        is_dropped = any(drop.start < exchange.end for drop in drops)
        has_time = is_time(read.snapshot) or (isinstance(read, CommitRead) and is_time(read.after))
        is_absent = isinstance(read, GraphRead) and "has no statements" in exchange.body
        allowed_statuses = [410] * bool(timestamps or has_time or is_dropped)
        allowed_statuses += [404] * (is_dropped or is_absent) + [400] * (has_time or is_absent)
        allowed_statuses += [409] * isinstance(read, NameCreation)
        allowed_statuses += [403] * (isinstance(read, Query) and read.user != ADMIN_USER)
        history.check_status(type(read).__name__, exchange, *allowed_statuses)
        if exchange.status == 410 and not is_dropped:
            if timestamps and not has_time:
                history.check_collection(min(timestamps), exchange)
            elif is_time(read.snapshot) and not timestamps and self._is_time_retained(read):
                return "got 410 for a time within the retention"
        if isinstance(read, GraphRead) and is_absent and not has_time:
            first, last = history.get_floor(exchange.start), history.get_ceiling(exchange.end)
            if read.snapshot:
                first = last = history.resolve_snapshot(read.snapshot) or 0
            states = history.list_states(read.graph, first, last)
            if all(history.open_view(state).has_graph(read.graph) for state in states):
                return "reports an existing graph as absent"
        if exchange.is_successful() and any(
            drop.is_successful() and drop.end < exchange.start for drop in drops
        ):
            if all(history.resolve_snapshot(name) for name in references if name):
                return "has used a dropped name"
        return None

    def _is_time_retained(self, read: Read) -> bool:
        record, epoch_millis = self._history.record, parse_time(str(read.snapshot))
        age = read.exchange.end + record.wall_clock_offset - epoch_millis / 1000
        return (
            age < record.settings.retention - 2
            and epoch_millis > self._commit_times[0]
            and "max-log-size" not in record.settings.server_options
        )

    def _find_snapshot_error(self, read: Read) -> str | None:
        history, timestamp = self._history, read.exchange.timestamp
        if read.snapshot is None:
            floor = history.get_floor(read.exchange.start)
            return f"is stale, expected at least {floor}" if timestamp < floor else None
        if not is_time(read.snapshot):
            expected = history.resolve_snapshot(read.snapshot)
            if expected is None or history.is_same_snapshot(expected, timestamp):
                return None
            return f"has not read snapshot {expected}"
        history.case_counts["reads by time"] += 1
        position = bisect_right(self._commit_times, parse_time(str(read.snapshot)))
        first, end = self._timed_timestamps[position : position + 2]
        if not first <= timestamp < end:
            return f"has not read a snapshot in [{first}, {end})"
        commit_count = bisect_right(self._timestamps, timestamp)
        if self._commit_counts_by_time.setdefault(str(read.snapshot), commit_count) != commit_count:
            return "has read another snapshot than an earlier read of that time"
        return None

    def _find_result_error(self, read: Read) -> str | None:
        if not self._has_known_result(read):
            return None
        history, body = self._history, read.exchange.body
        view = history.open_view(read.exchange.timestamp)
        if isinstance(read, Query) and read.user == ADMIN_USER:
            if read.has_inference:
                add_inferred_quads(view)
            return compare_rows(read, view)
        if isinstance(read, DryRun):
            changes = history.open_view(view.timestamp, read.operations).changes
            counts = describe_changes(history.store.select_net_changes(changes, view.timestamp))
            return None if json.loads(body) == counts else f"lacks the counts {counts}"
        if isinstance(read, GraphRead):
            return find_difference(
                (quad[:3] for quad in parse_nquads(body)),
                (quad[:3] for quad in view.list_graph(read.graph)),
            )
        return self._find_change_error(read, view) if isinstance(read, ChangeRead) else None

    def _find_change_error(self, read: ChangeRead, view: View) -> str | None:
        history = self._history
        if (source := history.resolve_snapshot(read.source)) is None:
            return None
        commits = parse_patch(read.exchange.body)
        if any(commit.row_count != len(commit.changes) for commit in commits):
            return "repeats a statement"

        def is_selected(quad: Quad) -> bool:
            return (
                read.subject in (None, quad[0])
                and read.predicate in (None, quad[1])
                and read.graph in (ALL_GRAPHS, quad[3])
            )

        scope = read.predicate, None if read.graph == ALL_GRAPHS else read.graph
        first, last = sorted([source, view.timestamp])
        expected = [
            (timestamp, quad, is_present)
            for timestamp in history.list_commits(scope, first, last)
            for quad, is_present in history.net_changes[timestamp].items()
            if is_selected(quad)
        ]
        actual = [(each.timestamp, *change) for each in commits for change in each.changes.items()]
        if not read.is_diff:
            return find_difference(actual, expected)
        presences = {quad: view.is_present(quad) for _, quad, _ in expected}
        difference = history.store.select_net_changes(presences, source)
        return find_difference((row[1:] for row in actual), difference.items())
