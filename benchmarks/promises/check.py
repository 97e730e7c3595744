#!/usr/bin/env python3
"""Checks the history that record.py wrote against each promise. Usage: check.py DIRECTORY"""

import bisect
import itertools
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from clients import get_subjects
from history import (
    MARKER_GROUP,
    STATUS_NOT_SENT,
    STATUS_UNKNOWN,
    Attempt,
    Exchange,
    Failure,
    Fault,
    Patch,
    Read,
    Record,
    Statements,
    Write,
    is_success,
    read_history,
)

NOT_APPLIED_STATUSES = {STATUS_NOT_SENT, 400, 409, 410, 413, 422, 503}
UNAVAILABLE_STATUSES = {STATUS_NOT_SENT, STATUS_UNKNOWN, 503, 504}


def flatten_statements(statements: Statements) -> set[tuple[str, str]]:
    return {(group, row) for group, rows in statements.items() for row in rows}


class GroupModel:
    """The statements of one group at one timestamp."""

    def __init__(self) -> None:
        self.rows: set[str] = set()
        self.objects_by_subject: dict[str, set[str]] = defaultdict(set)
        self.subjects_by_object: dict[str, set[str]] = defaultdict(set)

    def apply_change(self, row: str, is_add: bool) -> None:
        subject, term = row.split("\t")
        operation = set.add if is_add else set.discard
        operation(self.rows, row)
        operation(self.objects_by_subject[subject], term)
        operation(self.subjects_by_object[term], subject)

    def evaluate_read(self, read: Read) -> list[str]:
        objects, subjects = self.objects_by_subject, self.subjects_by_object
        match read.access_path:
            case "predicate" | "graph":
                return list(self.rows)
            case "subject":
                return [f"{s}\t{o}" for s in read.terms for o in objects.get(s, ())]
            case "object":
                return [f"{s}\t{o}" for o in read.terms for s in subjects.get(o, ())]
            case "constant":
                return list(objects.get(read.terms[0], ()))
            case "join":
                pairs = [(o, x) for o in subjects for x in objects.get(o, ()) if x[0] == "<"]
                return [f"{s}\t{o}\t{x}" for o, x in pairs for s in subjects[o]]
            case "distinct":
                return [o for o in subjects if subjects[o]]
            case "text":
                return [row for row in self.rows if f"label-{read.group}" in row]
            case "count":
                return [str(len(self.rows))]
        raise ValueError(f"unknown access_path {read.access_path}")


class Checker:
    """Each `check_` method yields the violations of one promise."""

    def __init__(self, records: list[Record]) -> None:
        self.writes = {record.write_id: record for record in records if isinstance(record, Write)}
        self.reads = [record for record in records if isinstance(record, Read)]
        self.answered_reads = [read for read in self.reads if is_success(read.exchange.status)]
        self.faults = [record for record in records if isinstance(record, Fault)]
        self.failures = [record for record in records if isinstance(record, Failure)]
        self.feed = [record for record in records if isinstance(record, Patch)]
        self.attempts: dict[str, list[Exchange]] = defaultdict(list)
        self.acknowledgements: dict[str, list[Exchange]] = {}
        for record in records:
            if isinstance(record, Attempt):
                self.attempts[record.write_id].append(record.exchange)
                if is_success(record.exchange.status):
                    self.acknowledgements.setdefault(record.write_id, []).append(record.exchange)
        self.patches: dict[str, list[Patch]] = {}
        for patch in self.feed:
            write_id = patch.adds.get(MARKER_GROUP, [""])[0].split("\t")[0]
            self.patches.setdefault(write_id, []).append(patch)

        # The change feed supplies the timestamps of only those writes that were not acknowledged.
        self.timestamps = {
            write_id: evidence[0].timestamp
            for write_id, evidence in (self.patches | self.acknowledgements).items()
            if write_id in self.writes
        }
        self.commits = sorted((value, write_id) for write_id, value in self.timestamps.items())

        exchanges = [read.exchange for read in self.answered_reads]
        exchanges += itertools.chain.from_iterable(self.acknowledgements.values())
        exchanges.sort(key=lambda exchange: exchange.end_time)
        self.end_times = [exchange.end_time for exchange in exchanges]
        timestamps = (exchange.timestamp for exchange in exchanges)
        self.observed_timestamps = list(itertools.accumulate(timestamps, max, initial=0))

    def get_observed_timestamp(self, time: float) -> int:
        """Returns the highest timestamp that any client had received before `time`."""
        return self.observed_timestamps[bisect.bisect_left(self.end_times, time)]

    def get_start_time(self, write_id: str) -> float:
        return min(attempt.start_time for attempt in self.attempts[write_id])

    def check_durability(self) -> Iterator[str]:
        exchanges = [
            read.exchange
            for read in self.answered_reads
            if (read.group, read.access_path) == (MARKER_GROUP, "predicate")
        ]
        if not exchanges or not self.acknowledgements:
            yield "the history has no final read or no acknowledged write"
            return
        final_ids = {row.split("\t")[0] for row in exchanges[-1].body.splitlines()}
        for write_id in self.acknowledgements.keys() - final_ids:
            yield f"{write_id}, acknowledged at {self.timestamps[write_id]}, is absent at the end"

    def check_snapshot_contents(self) -> Iterator[str]:
        """Also covers term IDs: a second ID changes the rows of a lookup, a join or DISTINCT."""
        models: dict[str, GroupModel] = defaultdict(GroupModel)
        remaining = self.commits[::-1]
        for read in sorted(self.answered_reads, key=lambda read: read.exchange.timestamp):
            exchange = read.exchange
            while remaining and remaining[-1][0] <= exchange.timestamp:
                write = self.writes[remaining.pop()[1]]
                for statements, is_add in ((write.retractions, False), (write.adds, True)):
                    for group, row in flatten_statements(statements):
                        models[group].apply_change(row, is_add)
            expected = sorted(models[read.group].evaluate_read(read))
            actual = sorted(exchange.body.splitlines()[1:])
            if actual != expected:
                yield (
                    f"{read.group} by {read.access_path} at {exchange.timestamp} on node "
                    f"{exchange.node_index}, time {exchange.start_time:.3f}: "
                    f"missing {list(Counter(expected) - Counter(actual))[:3]}, "
                    f"unexpected {list(Counter(actual) - Counter(expected))[:3]}"
                )
            if read.requested_snapshot not in (None, exchange.timestamp):
                yield f"requested snapshot {read.requested_snapshot}, received {exchange}"

    def check_real_time_order(self) -> Iterator[str]:
        for read in self.answered_reads:
            observed = self.get_observed_timestamp(read.exchange.start_time)
            if read.requested_snapshot is None and read.exchange.timestamp < observed:
                yield f"a client had received {observed} before {read.exchange}"
        for timestamp, write_id in self.commits:
            observed = self.get_observed_timestamp(self.get_start_time(write_id))
            if timestamp <= observed:
                yield f"{write_id} committed at {timestamp}, but began after {observed}"

    def check_conflicts(self) -> Iterator[str]:
        changes = defaultdict(list)
        adds_by_subject = defaultdict(list)
        for timestamp, write_id in self.commits:
            write = self.writes[write_id]
            for statement in flatten_statements(write.adds) | flatten_statements(write.retractions):
                changes[statement].append((timestamp, write_id))
            for group, row in flatten_statements(write.adds):
                adds_by_subject[group, row.split("\t")[0]].append((timestamp, write_id, row))
        for write_id, attempts in self.attempts.items():
            write = self.writes[write_id]
            base = write.base_snapshot or self.get_observed_timestamp(self.get_start_time(write_id))
            collisions = {
                (timestamp, other_id)
                for statement in flatten_statements(write.retractions)
                for timestamp, other_id in changes[statement]
                if timestamp > base and other_id != write_id
            }
            commit_timestamp = self.timestamps.get(write_id, 0)
            if write.base_snapshot and collisions and min(collisions)[0] < commit_timestamp:
                yield f"{write_id}, base {base}, committed despite {min(collisions)}"
            if write.kind == "delete_where":
                # It reads one subject, so a statement that this subject gains conflicts too.
                group = next(name for name in write.adds if name != MARKER_GROUP)
                adds = adds_by_subject[group, get_subjects(group)[0]]
                for timestamp, other_id, row in adds[bisect.bisect_left(adds, (base + 1,)) :]:
                    if other_id == write_id or row in write.retractions.get(group, []):
                        continue
                    collisions.add((timestamp, other_id))
                    if timestamp < commit_timestamp and not any(
                        timestamp < later < commit_timestamp for later, _ in changes[group, row]
                    ):
                        yield f"{write_id}, base {base}, missed {row!r}, added at {timestamp}"
            for attempt in attempts:
                if attempt.status == 409 and not any(
                    self.get_start_time(other_id) < attempt.end_time for _, other_id in collisions
                ):
                    yield f"{write.kind} {write_id}, base {base}, has no collision: {attempt}"

    def check_refusals(self) -> Iterator[str]:
        for timestamp, write_id in self.commits:
            statuses = {attempt.status for attempt in self.attempts[write_id]}
            if statuses <= NOT_APPLIED_STATUSES or 409 in statuses:
                yield f"{write_id} committed at {timestamp} despite {self.attempts[write_id]}"

    def check_minority_refusal(self) -> Iterator[str]:
        outages = [fault for fault in self.faults if fault.stops_majority]
        for write_id, exchanges in self.acknowledgements.items():
            end_time = min(exchange.end_time for exchange in exchanges)
            for fault in outages:
                if end_time < fault.end_time and fault.start_time < self.get_start_time(write_id):
                    yield f"{write_id} was sent and acknowledged during {fault}"

    def check_idempotency(self) -> Iterator[str]:
        for write_id in self.timestamps:
            for evidence in (self.acknowledgements, self.patches):
                timestamps = {item.timestamp for item in evidence.get(write_id, [])}
                if len(timestamps) > 1:
                    yield f"{self.writes[write_id].kind} {write_id} has timestamps {timestamps}"

    def check_change_feed(self) -> Iterator[str]:
        for previous, patch in itertools.pairwise(self.feed):
            if patch.timestamp <= previous.timestamp:
                yield f"patch {patch.timestamp} follows patch {previous.timestamp}"
        for write_id in self.patches.keys() - self.writes.keys():
            yield f"no client sent {self.patches[write_id][0]}"
        for timestamp, write_id in self.commits:
            write = self.writes[write_id]
            patch = self.patches.get(write_id, [Patch(0, {}, {})])[0]
            difference = flatten_statements(patch.adds) ^ flatten_statements(write.adds)
            retractions = flatten_statements(write.retractions) - flatten_statements(write.adds)
            difference |= flatten_statements(patch.retractions) ^ retractions
            if patch.timestamp != timestamp or difference:
                yield (
                    f"{write.kind} {write_id} at {timestamp} differs from patch {patch.timestamp} "
                    f"in {len(difference)} statements, such as {sorted(difference)[:3]}"
                )

    def check_service(self) -> Iterator[str]:
        yield from (failure.message for failure in self.failures)
        responses = [(read.exchange, read.requested_snapshot and 410) for read in self.reads]
        responses += [(attempt, 409) for attempts in self.attempts.values() for attempt in attempts]
        for exchange, allowed_status in responses:
            if is_success(exchange.status):
                if not exchange.timestamp:
                    yield f"no Nunatak-Snapshot header: {exchange}"
            elif exchange.status not in UNAVAILABLE_STATUSES and exchange.status != allowed_status:
                yield f"unexpected status: {exchange}"

    def find_violations(self) -> dict[str, list[str]]:
        names = [name for name in vars(Checker) if name.startswith("check_")]
        return {name.removeprefix("check_"): list(getattr(self, name)()) for name in names}


def main() -> int:
    checker = Checker(read_history(Path(sys.argv[1])))
    attempts = itertools.chain.from_iterable(checker.attempts.values())
    for title, counts in {
        "queries by status": Counter(read.exchange.status for read in checker.reads),
        "write attempts by status": Counter(attempt.status for attempt in attempts),
        "commits": Counter(checker.writes[write_id].kind for write_id in checker.timestamps),
        "faults": Counter(fault.kind for fault in checker.faults),
    }.items():
        print(f"{counts.total()} {title}: {dict(sorted(counts.items()))}")
    violations = checker.find_violations()
    for name, messages in violations.items():
        print(f"{name}: {len(messages)} violations")
        for message in messages[:10]:
            print(f"  {message[:600]}")
    return 1 if any(violations.values()) else 0


if __name__ == "__main__":
    sys.exit(main())
