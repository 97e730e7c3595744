"""The history must reach back to the start of the archive, and agree with the feed of its time."""

import json
from itertools import islice

from history import ANY_SCOPE, History, parse_patch, parse_time
from model import ALL_GRAPHS
from record import ArchivedChangeRead, ArchivedUndo, CommitRead, Request


def describe_commit(history: History, read: CommitRead, timestamp: int) -> list[object] | None:
    """Returns the expected entry of the list, or None if the read does not select the commit."""
    commit = history.commits[timestamp]
    if read.user not in (None, commit.user):
        return None
    add_flags = [
        is_add
        for quad, is_add in history.net_changes[timestamp].items()
        if read.subject in (None, quad[0]) and read.predicate in (None, quad[1])
        if read.graph in (ALL_GRAPHS, quad[3])
    ]
    counts = add_flags.count(True), add_flags.count(False)
    return [timestamp, commit.user, commit.message, *counts] if add_flags else None


def find_list_error(history: History, read: CommitRead) -> str | None:
    response = json.loads(read.exchange.body)
    after, through = response["after"], read.exchange.timestamp
    history.case_counts["lists from the archive"] += response["archived"]
    if isinstance(read.after, int):
        if not history.is_same_snapshot(after, read.after):
            return f"starts after {after}"
    elif any(
        (commit.epoch_millis > parse_time(read.after)) != (commit.timestamp > after)
        for commit in history.commits.values()
        if commit.epoch_millis
    ):
        return f"starts after {after}, which its time does not name"
    timestamps = reversed(history.list_commits(ANY_SCOPE, after, through))
    entries = (describe_commit(history, read, timestamp) for timestamp in timestamps)
    expected = list(islice(filter(None, entries), read.limit))
    names = "timestamp", "user", "message", "addedCount", "retractedCount"
    actual = [[commit.get(name) for name in names] for commit in response["commits"]]
    if actual == expected:
        return None
    difference = next((pair for pair in zip(actual, expected) if pair[0] != pair[1]), None)
    return f"has {len(actual)} commits, expected {len(expected)}; first difference {difference}"


def find_header_error(history: History, read: ArchivedChangeRead) -> str | None:
    for commit in parse_patch(read.exchange.body):
        original = history.commits.get(commit.timestamp, commit)
        if (commit.user, commit.message) != (original.user, original.message):
            return f"has the user {commit.user} and message {commit.message} at {commit.timestamp}"
    return None


def check_archived_history(history: History) -> None:
    """The other checks cover the snapshots and changes of these requests."""
    for request in history.select_requests(Request):
        if not isinstance(request, (ArchivedUndo, ArchivedChangeRead, CommitRead)):
            continue
        exchange, error = request.exchange, None
        history.case_counts[f"{type(request).__name__} {exchange.status}"] += 1
        if exchange.status == 410:
            error = "got 410 after the start of the archive"
        elif exchange.status == 200 and exchange.timestamp <= history.last_timestamp:
            if isinstance(request, CommitRead):
                error = find_list_error(history, request)
            elif isinstance(request, ArchivedChangeRead):
                error = find_header_error(history, request)
        if error:
            history.report_violation(f"{type(request).__name__} {error}: {exchange}")
