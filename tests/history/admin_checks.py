"""Each role and binding must be a linearizable register, and each job must end as it reports."""

import heapq
import json
import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Generic, TypeVar

from admin_client import VERSION_PREFIX
from history import History
from model import REBOUND_GRAPH, REBOUND_SHAPES, View, violates_rebound_shapes
from read_checks import compare_rows
from record import (
    ADMIN_USER,
    RESTRICTED_USERS,
    BindingChange,
    BindingRead,
    Exchange,
    Job,
    Query,
    Role,
    RoleChange,
    RoleRead,
    Write,
)
from write_checks import Owner

Value = TypeVar("Value")
MAX_CHANGE_DELAY_SECONDS = 70
"""How long after its 504 a change may take effect."""
REVOCATION_MESSAGE = "was revoked during this request"
"""Shows only that the role had two values during the exchange."""


@dataclass
class Observation(Generic[Value]):
    """At some time of the exchange, the register had a value that satisfies is_consistent."""

    exchange: Exchange
    is_consistent: Callable[[Value], bool]


def check_register(
    history: History,
    name: str,
    initial_value: Value,
    changes: Sequence[tuple[Exchange, Value]],
    observations: Sequence[Observation[Value]],
) -> None:
    """Reports each observation that no change can explain if each takes effect at most once.

    A sighting proves that one change was current at some time of an exchange. After it, a different
    change whose deadline preceded that exchange can never be current.
    """
    initial_change = Exchange("", "the initial state", 0, 0, 204), initial_value
    possible = [initial_change]
    possible += [each for each in changes if each[0].is_successful() or each[0].is_unknown()]
    deadlines = {
        index: exchange.end + (MAX_CHANGE_DELAY_SECONDS if exchange.status == 504 else math.inf)
        for index, (exchange, _) in enumerate(possible)
    }
    sightings = [
        (exchange.end, exchange.start, index)
        for index, (exchange, _) in enumerate(possible)
        if exchange.is_successful()
    ]
    heapq.heapify(sightings)
    for observation in sorted(observations, key=lambda each: each.exchange.start):
        exchange = observation.exchange
        while sightings and sightings[0][0] < exchange.start:
            end, start, sighted = heapq.heappop(sightings)
            deadlines = {
                index: min(deadline, end) if index == sighted else deadline
                for index, deadline in deadlines.items()
                if index == sighted or deadline >= start
            }
        candidates = [index for index in deadlines if possible[index][0].start < exchange.end]
        matches = [index for index in candidates if observation.is_consistent(possible[index][1])]
        if REVOCATION_MESSAGE in exchange.body:
            matches = candidates if len(candidates) > 1 else []
        history.case_counts[f"observations of {name}"] += 1
        if len(matches) == 1:
            heapq.heappush(sightings, (exchange.end, exchange.start, matches[0]))
        elif not matches:
            values = [possible[index] for index in candidates[-3:]]
            history.report_violation(f"{name} cannot explain {exchange}; it may be {values}")


def has_version(version: str | None, role: Role | None) -> bool:
    return version == (role.version if role else None)


def has_write_grant(graph: str, is_expected: bool, role: Role | None) -> bool:
    return is_expected == (role is not None and graph in role.write_graphs)


def explains_rows(history: History, query: Query, role: Role | None) -> bool:
    if query.exchange.status == 403 or role is None:
        return query.exchange.status == 403 and role is None
    return not compare_rows(query, View(history.store, query.exchange.timestamp, role.read_graphs))


def find_evaluation_start(write: Write, attempt: Exchange) -> float:
    """A retry with a key may return the outcome of an earlier attempt, unless that left none."""
    attempts = write.attempts if write.key else [attempt]
    return min(each.start for each in attempts if each.is_unknown() or not each.is_transient())


def list_role_observations(history: History, user: str) -> list[Observation[Role | None]]:
    observations: list[Observation[Role | None]] = []
    for read in history.select_requests(RoleRead):
        if read.user in (user, ADMIN_USER) and read.exchange.status in (200, 403):
            body = json.loads(read.exchange.body) if read.exchange.status == 200 else {}
            definition = body["roles"].get(user, {}) if read.user == ADMIN_USER else body
            grants = [
                each for each in definition.get("read", []) if each.startswith(VERSION_PREFIX)
            ]
            version = next(iter(grants), None)
            observations.append(Observation(read.exchange, partial(has_version, version)))
    for change in history.select_requests(RoleChange):
        if change.user == user and change.exchange.status == 404:
            observations.append(Observation(change.exchange, partial(has_version, None)))
    for query in history.select_requests(Query):
        if query.user == user and query.exchange.status in (200, 403):
            observations.append(Observation(query.exchange, partial(explains_rows, history, query)))
    for write in history.select_requests(Write):
        if write.user == user and write.marker:
            observations += [
                Observation(
                    replace(each, start=find_evaluation_start(write, each)),
                    partial(has_write_grant, write.marker[3], each.is_successful()),
                )
                for each in write.attempts
                if each.is_successful() or each.status == 403
            ]
    return observations


def check_roles(history: History) -> None:
    changes = history.select_requests(RoleChange)
    for change in changes:
        history.check_status("RoleChange", change.exchange, *([] if change.role else [404]))
    for read in history.select_requests(RoleRead):
        history.check_status("RoleRead", read.exchange, *([403] * (read.user != ADMIN_USER)))
    for user in RESTRICTED_USERS:
        values = [(change.exchange, change.role) for change in changes if change.user == user]
        observations = list_role_observations(history, user)
        check_register(history, f"the role {user}", None, values, observations)


def check_bindings(history: History) -> None:
    results = []
    changes = history.select_requests(BindingChange)
    for change in changes:
        history.check_status("BindingChange", change.exchange, 422 if change.is_bound else 404)
        if change.exchange.status == 404:
            results.append((change.exchange, False))
    for read in history.select_requests(BindingRead):
        history.check_status("BindingRead", read.exchange)
        if read.exchange.status == 200:
            results.append((read.exchange, REBOUND_SHAPES in read.exchange.body))
    for write in history.select_requests(Write):
        # A retry repeats the outcome of an earlier attempt.
        if write.kind == "rebound" and [each.status for each in write.attempts] == [422]:
            results.append((write.attempts[0], True))
    for query in history.select_requests(Query):
        exchange = query.exchange
        if exchange.status == 200 and query.snapshot is None:
            if REBOUND_GRAPH in query.pattern.format_text():
                if violates_rebound_shapes(history.open_view(exchange.timestamp)):
                    results.append((exchange, False))
    observations = [Observation[bool](exchange, is_bound.__eq__) for exchange, is_bound in results]
    values = [(change.exchange, change.is_bound) for change in changes]
    check_register(history, "the binding", False, values, observations)


def find_job_error(history: History, job: Job, commits: Sequence[int]) -> str | None:
    state = job.get_last_state()
    status, result = state["status"], state.get("result")
    has_effect = bool(commits or job.is_output_complete)
    statuses = [each["status"] for each in job.states]
    if len(commits) > 1:
        return "has committed twice"
    if not job.states:
        return (
            "ran although it was refused" if has_effect and not job.exchange.is_unknown() else None
        )
    if any(first not in ("running", second) for first, second in zip(statuses, statuses[1:])):
        return f"has changed its final status, {statuses}"
    if status == "cancelled" and not any(
        each.is_successful() or each.is_unknown() for each in job.cancellations
    ):
        return "was cancelled although every cancellation was refused"
    if status in ("failed", "cancelled") and has_effect and "unknown" not in state["problem"]:
        return f"is {status}, but has taken effect"
    if not result:
        return None
    if job.kind == "restore" and commits != [result["timestamp"]]:
        return "has succeeded without that commit"
    if job.is_output_complete is False:
        return "has succeeded without its output"
    if result["timestamp"] < history.get_floor(job.exchange.start):
        return "has used a stale snapshot"
    return None


def check_jobs(history: History, commits_by_owner: Mapping[Owner, list[int]]) -> None:
    for job in history.select_requests(Job):
        is_absent = job.kind == "export" and "has no statements" in job.exchange.body
        history.check_status(f"{job.kind} job", job.exchange, 409, *([400] * is_absent))
        for exchange in job.cancellations:
            history.check_status("job cancellation", exchange, 404, 409)
        state, commits = job.get_last_state(), commits_by_owner.get(job, [])
        history.case_counts[f"{job.kind} jobs {state['status']}"] += 1
        if state["status"] == "failed":
            history.count_error("failed job", state["problem"])
        if error := find_job_error(history, job, commits):
            history.report_violation(
                f"the {job.kind} job {error}; commits {commits}: {job.exchange} {state}"
                f" {job.cancellations}"
            )
