"""Changes of a correct record, each of which breaks one promise.

Each function raises StopIteration if the record has no suitable request.
"""

import re
from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import TypeVar

from admin_checks import REVOCATION_MESSAGE
from model import SHAPED_GRAPH
from record import (
    ADMIN_USER,
    ArchivedUndo,
    BindingChange,
    ChangeRead,
    CommitRead,
    Exchange,
    HeldLoad,
    Job,
    Query,
    Record,
    Request,
    Revert,
    RoleChange,
    RoleRead,
    Undo,
    Write,
)
from sparql import Combination, Data, Modify

RequestType = TypeVar("RequestType", bound=Request)


def iterate_successes(record: Record, request_type: type[RequestType]) -> Iterator[RequestType]:
    for request in reversed(record.requests):
        if isinstance(request, request_type) and request.exchange.is_successful():
            yield request


def select_write(record: Record, kind: str, status: int = 204) -> Write:
    return next(
        write
        for write in reversed(record.requests)
        if isinstance(write, Write) and write.kind == kind and write.base is None
        if {attempt.status for attempt in write.attempts} == {status}
    )


def select_job(record: Record, kind: str, status: str) -> Job:
    jobs = iterate_successes(record, Job)
    return next(job for job in jobs if (job.kind, job.get_last_state()["status"]) == (kind, status))


def remove_line(exchanges: Iterator[Exchange], pattern: str) -> None:
    exchange = next(each for each in exchanges if re.search(pattern, each.body))
    exchange.body = re.sub(pattern, "", exchange.body, count=1)


def lose_commit(record: Record) -> None:
    pattern = rf"(?s)H timestamp {select_write(record, 'data').attempts[0].timestamp} \..*?TC \.\n"
    for pages in record.raw_feed, record.net_feed:
        remove_line((page.exchange for page in pages), pattern)


def lose_row(record: Record) -> None:
    queries = iterate_successes(record, Query)
    remove_line((each.exchange for each in queries if each.user == ADMIN_USER), r"(?m)^<.*\n")


def lose_inferred_row(record: Record) -> None:
    queries = iterate_successes(record, Query)
    remove_line((query.exchange for query in queries if query.has_inference), r"(?m)^<.*\n")


def lose_diff_row(record: Record) -> None:
    reads = iterate_successes(record, ChangeRead)
    remove_line((each.exchange for each in reads if isinstance(each.source, int)), r"(?m)^A .*\n")


def lose_exported_row(record: Record) -> None:
    record.dumps[-1].text = record.dumps[-1].text.partition("\n")[2]


def delay_query(record: Record) -> None:
    queries = [query for query in iterate_successes(record, Query) if query.snapshot is None]
    exchange = min(queries, key=lambda query: query.exchange.start).exchange
    exchange.start = exchange.end = exchange.end + record.settings.duration / 2


def shift_time(record: Record) -> None:
    query = next(each for each in iterate_successes(record, Query) if "Z" in str(each.snapshot))
    query.snapshot = "2001" + str(query.snapshot)[4:]


def negate_condition(record: Record) -> None:
    operation = select_write(record, "insert-if-absent").operations[0]
    assert isinstance(operation, Modify) and isinstance(operation.pattern, Combination)
    operation.pattern.operator = "FILTER EXISTS"


def add_retry_with_other_outcome(record: Record) -> None:
    attempts = select_write(record, "data").attempts
    attempts.append(replace(attempts[0], timestamp=attempts[0].timestamp + 1))


def commit_after_forbidden_attempt(record: Record) -> None:
    attempts = select_write(record, "restricted").attempts
    attempts.insert(0, replace(attempts[0], status=403, timestamp=0, body=REVOCATION_MESSAGE))


def refuse_applied_update(record: Record) -> None:
    for attempt in select_write(record, "increment").attempts:
        attempt.status = 503


def refuse_one_loader(record: Record) -> None:
    select_write(record, "joined-load").attempts[0].status = 503


def change_counts(record: Record) -> None:
    select_write(record, "data", 200).attempts[0].body = '{"added": 99, "retracted": 0}'


def refuse_valid_write(record: Record) -> None:
    quad = "<urn:x>", "<urn:x>", "<urn:x>", SHAPED_GRAPH
    select_write(record, "shaped", 422).operations = [Data("DELETE", [quad])]


def undo_other_commit(record: Record) -> None:
    next(iterate_successes(record, Undo)).commit -= 1


def change_message(record: Record) -> None:
    select_write(record, "data").commit_message = "another"


def lose_listed_commit(record: Record) -> None:
    reads = iterate_successes(record, CommitRead)
    remove_line((each.exchange for each in reads), r'\{"timestamp":[^}]*\},')


def refuse_archived_undo(record: Record) -> None:
    undos = (each for each in reversed(record.requests) if isinstance(each, ArchivedUndo))
    next(each for each in undos if each.exchange.status == 409).exchange.status = 410


def lose_previewed_row(record: Record) -> None:
    loads = (each for each in record.requests if isinstance(each, HeldLoad))
    remove_line((preview for load in loads for preview in load.previews), r"(?m)^<urn:op:.*\n")


def abort_published_load(record: Record) -> None:
    loads = (each for each in record.requests if isinstance(each, HeldLoad))
    load = next(each for each in loads if each.write.attempts[-1].is_successful())
    load.aborts.append(replace(load.exchange, status=204))


def report_foreign_commit_for_revert(record: Record) -> None:
    revert = next(iterate_successes(record, Revert))
    revert.exchange.timestamp = select_write(record, "data").attempts[0].timestamp


def refuse_applied_role(record: Record) -> None:
    bodies = "".join(read.exchange.body for read in iterate_successes(record, RoleRead))
    changes = iterate_successes(record, RoleChange)
    change = next(each for each in changes if each.role and f'{each.role.version}"' in bodies)
    change.exchange.status = 503


def lose_revocation(record: Record) -> None:
    write = select_write(record, "restricted")
    time = write.get_start() - 1e-6
    record.requests = [each for each in record.requests if not isinstance(each, RoleChange)]
    record.requests.append(RoleChange(Exchange("", "", time, time, 204), write.user, None))


def refuse_applied_unbindings(record: Record) -> None:
    next(iterate_successes(record, BindingChange))
    for change in record.requests:
        if isinstance(change, BindingChange) and not change.is_bound:
            change.exchange.status = 503


def fail_committed_restore(record: Record) -> None:
    job = select_job(record, "restore", "succeeded")
    job.states = [{"status": "failed", "problem": "", "result": None}]


def complete_cancelled_restore(record: Record) -> None:
    job = select_job(record, "restore", "cancelled")
    job.states = [{"status": "succeeded", "problem": "", "result": {"timestamp": 1 << 62}}]


def refuse_completed_export(record: Record) -> None:
    job = select_job(record, "export", "succeeded")
    job.exchange.status, job.states = 503, []


PLANTERS: list[Callable[[Record], None]] = [
    lose_commit,
    lose_row,
    lose_inferred_row,
    lose_diff_row,
    lose_exported_row,
    delay_query,
    shift_time,
    negate_condition,
    add_retry_with_other_outcome,
    commit_after_forbidden_attempt,
    refuse_applied_update,
    refuse_one_loader,
    change_counts,
    refuse_valid_write,
    undo_other_commit,
    change_message,
    lose_listed_commit,
    refuse_archived_undo,
    lose_previewed_row,
    abort_published_load,
    report_foreign_commit_for_revert,
    refuse_applied_role,
    lose_revocation,
    refuse_applied_unbindings,
    fail_committed_restore,
    complete_cancelled_restore,
    refuse_completed_export,
]
