"""Each commit must equal the model's evaluation of one request, and agree with its responses."""

import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterable

import model
from history import History, find_difference
from model import Changes, parse_quad
from record import ADMIN_USER, Exchange, Job, Revert, Undo, Write
from sparql import Data, Drop, Operation

CONFLICT_PATTERN = re.compile(
    r"the (?:retracted )?statement (.*?)(?:, which matches a pattern that the update read,)?"
    r" was changed after snapshot (\d+)"
)
LOAD_KINDS = ("load", "replacement", "joined-load", "joined-replacement")
MAX_CLOCK_ERROR_SECONDS = 1.5
MAX_VISIBILITY_DELAY_SECONDS = 10
"""A refusal may rest on a commit that is in the log, but not yet in the current snapshot."""

Owner = Write | Undo | Revert | Job


def count_changes(changes: Changes) -> dict[str, int]:
    counts = Counter(changes.values())
    return {"added": counts[True], "retracted": counts[False]}


def describe_changes(changes: Changes) -> dict[str, object]:
    """Returns the JSON of the counts by graph."""
    counts = Counter((quad[3].strip("<>") or "default", added) for quad, added in changes.items())
    names = sorted({name for name, _ in counts})
    names.sort(key=lambda name: -counts[name, True] - counts[name, False])
    graphs = [
        {"graph": name, "added": counts[name, True], "retracted": counts[name, False]}
        for name in names
    ]
    return {**count_changes(changes), "graphCount": len(graphs), "graphs": graphs}


class WriteChecker:
    def __init__(self, history: History) -> None:
        self._history = history
        self._writes = [write for write in history.select_requests(Write) if write.attempts]
        self._inverses: list[Undo | Revert] = [
            *history.select_requests(Undo),
            *history.select_requests(Revert),
        ]
        self._owners: dict[int, Owner] = {}
        self.commits_by_owner: dict[Owner, list[int]] = defaultdict(list)

    def check_writes(self) -> None:
        self._attribute_acknowledged_commits()
        self._attribute_other_commits()
        for write in self._writes:
            self._check_outcomes(write)
        for inverse in self._inverses:
            self._check_inverse_outcome(inverse)
        for timestamp, owner in sorted(self._owners.items()):
            if timestamp not in self._history.commits:
                continue
            if isinstance(owner, Write):
                error = self._find_write_error(owner, timestamp)
            elif isinstance(owner, Job):
                error = self._find_restore_error(owner, timestamp)
            else:
                error = self._find_inverse_error(owner, timestamp)
            if error:
                self._history.report_violation(f"commit {timestamp} {error}: {owner}")

    def _set_owner(self, timestamp: int, owner: Owner) -> None:
        if timestamp in self._owners:
            self._history.report_violation(
                f"two requests have the timestamp {timestamp}: {owner} {self._owners[timestamp]}"
            )
        self._owners[timestamp] = owner
        if timestamp in self._history.commits:
            self.commits_by_owner[owner].append(timestamp)

    def _attribute_acknowledged_commits(self) -> None:
        for inverse in self._inverses:
            if inverse.exchange.is_successful():
                self._set_owner(inverse.exchange.timestamp, inverse)
        for write in self._writes:
            timestamps = {each.timestamp for each in write.attempts if each.is_successful()}
            for timestamp in timestamps & self._history.commits.keys():
                self._set_owner(timestamp, write)

    def _attribute_other_commits(self) -> None:
        history = self._history
        writes_by_marker = {write.marker: write for write in self._writes if write.marker}
        jobs_by_graph = {
            model.get_restored_graph(job.graph_index): job
            for job in history.select_requests(Job)
            if job.graph_index is not None
        }
        unresolved: list[Write | Undo | Revert] = [
            write
            for write in self._writes
            if not write.marker and any(attempt.is_unknown() for attempt in write.attempts)
        ]
        unresolved += [inverse for inverse in self._inverses if inverse.exchange.is_unknown()]
        for timestamp, commit in history.commits.items():
            if timestamp in self._owners or timestamp <= history.record.setup_timestamp:
                continue
            # A transfer, an undo or a revert can add a marker again.
            markers = [
                quad
                for quad, is_add in commit.changes.items()
                if is_add and quad in writes_by_marker
            ]
            new_markers = [
                quad for quad in markers if not history.store.find_write([quad], 0, timestamp)
            ]
            candidates: Iterable[Owner]
            if new_markers:
                candidates = [writes_by_marker[new_markers[0]]]
            elif job := jobs_by_graph.get(next(iter(commit.changes))[3]):
                candidates = [job]
            else:
                candidates = (each for each in unresolved if self._can_explain(each, timestamp))
            if owner := next(iter(candidates), writes_by_marker[markers[0]] if markers else None):
                self._set_owner(timestamp, owner)
                history.case_counts["commits without an acknowledgement"] += 1
            else:
                changes = list(commit.changes.items())[:6]
                history.report_violation(f"no request explains commit {timestamp}: {changes}")

    def _can_explain(self, request: Write | Undo | Revert, timestamp: int) -> bool:
        if self.commits_by_owner[request]:
            return False
        if isinstance(request, Write):
            return not self._find_write_error(request, timestamp)
        return not self._find_inverse_error(request, timestamp)

    def _check_outcomes(self, write: Write) -> None:
        history, attempts = self._history, write.attempts
        commits = self.commits_by_owner[write]
        allowed_statuses = [409, 422] + [410] * (write.base is not None)
        allowed_statuses += [404] * (write.kind == "DELETE") + [403] * (write.user != ADMIN_USER)
        errors = []
        for attempt in attempts:
            history.check_status(write.kind, attempt, *allowed_statuses)
            errors.append(self._find_attempt_error(write, attempt))
        outcomes = {
            (200 if attempt.status == 204 else attempt.status, attempt.timestamp)
            for attempt in attempts
            if attempt.is_successful() or attempt.status in (403, 409, 410, 422)
        }
        if max(each.start for each in attempts) - write.get_start() < history.settings.retention:
            if len(commits) > 1:
                errors.append("applied twice")
            if len(outcomes) > 1:
                errors.append("the outcomes of one write differ")
            if commits and any(status >= 400 for status, _ in outcomes):
                errors.append("applied after a final refusal")
        refusals = [not (each.is_successful() or each.is_unknown()) for each in attempts]
        if commits and (any(refusals) if write.kind in LOAD_KINDS else all(refusals)):
            errors.append("applied although it was refused")
        for error in filter(None, errors):
            history.report_violation(f"{error}; commits {commits}: {write}")

    def _find_attempt_error(self, write: Write, attempt: Exchange) -> str | None:
        history = self._history
        floor = history.get_floor(write.get_start())
        ceiling = history.get_ceiling(attempt.end + MAX_VISIBILITY_DELAY_SECONDS)
        if attempt.is_successful():
            return self._find_success_error(write, attempt, floor)
        if attempt.status == 410 and write.base is not None:
            history.check_collection(write.base, attempt)
        elif attempt.status == 404 and isinstance(drop := write.operations[0], Drop):
            states = history.list_states(drop.graph, floor, ceiling)
            if all(history.open_view(state).has_graph(drop.graph) for state in states):
                return "404 for a graph that exists"
        elif attempt.status == 422:
            graph, violates_shapes = model.SHAPED_GRAPH, model.violates_permanent_shapes
            if write.kind == "rebound":
                graph, violates_shapes = model.REBOUND_GRAPH, model.violates_rebound_shapes
            states = history.list_states(graph, min(floor, write.base or floor), ceiling)
            if not any(violates_shapes(history.open_view(at, write.operations)) for at in states):
                return f"422 for a write that is valid throughout [{floor}, {ceiling}]"
        elif attempt.status == 409:
            return self._find_conflict_error(write, attempt, floor, ceiling)
        return None

    def _find_success_error(self, write: Write, attempt: Exchange, floor: int) -> str | None:
        history, timestamp = self._history, attempt.timestamp
        if not 0 < timestamp <= history.last_timestamp:
            return "the timestamp is absent, or after the end of the feed"
        if timestamp not in history.commits:
            history.case_counts["writes without changes"] += 1
            if timestamp < floor and write.base is None:
                return f"a write without changes has a timestamp before {floor}"
            if history.open_view(timestamp, write.operations).changes:
                return "acknowledged, but not in the feed"
        counts = describe_changes(history.net_changes.get(timestamp, {}))
        if attempt.status == 200 and json.loads(attempt.body) != counts:
            return f"expected the counts {counts}"
        return None

    def _find_conflict_error(
        self, write: Write, attempt: Exchange, floor: int, ceiling: int
    ) -> str | None:
        history = self._history
        has_timeout = any("timeout=" in each.path for each in write.attempts)
        if write.has_reads() and write.base is None and not write.is_large and not has_timeout:
            return "409 instead of another evaluation"
        if write.user != ADMIN_USER:
            return None
        if not (match := CONFLICT_PATTERN.match(attempt.body)):
            return "the 409 names no statement"
        quad, base = parse_quad(match[1]), int(match[2])
        if base != write.base if write.base else base < floor and not write.has_reads():
            return "the 409 names a wrong base snapshot"
        # A replacement that keeps a statement aborts its retraction, and is not in the feed.
        may_be_kept = any(
            isinstance(owner := self._owners.get(timestamp), Job)
            or (isinstance(owner, Write) and owner.is_large and owner.has_reads())
            for timestamp in history.list_commits((None, quad[3]), base, ceiling)
        )
        if not history.store.find_write([quad], base, ceiling + 1) and not may_be_kept:
            return f"no commit in ({base}, {ceiling}] wrote the statement of the 409"
        return None

    def _find_write_error(self, write: Write, timestamp: int) -> str | None:
        history = self._history
        commit, floor = history.commits[timestamp], history.get_floor(write.get_start())
        if timestamp <= floor:
            return f"is not after {floor}"
        if commit.user not in (None, write.user):
            return f"has the user {commit.user}"
        if commit.user and commit.message != write.commit_message:
            return f"has the message {commit.message}, expected {write.commit_message}"
        successes = [attempt for attempt in write.attempts if attempt.is_successful()]
        if commit.epoch_millis:
            time = commit.epoch_millis / 1000 - history.record.wall_clock_offset
            end = min((attempt.end for attempt in successes), default=time)
            if max(write.get_start() - time, time - end) > MAX_CLOCK_ERROR_SECONDS:
                return f"has the time {time:.2f}"
        if write.kind.endswith("replacement"):
            return self._find_replacement_error(write.operations, floor, timestamp)
        if write.base is not None:
            retracted = history.open_view(write.base, write.operations).retracted
            if collision := history.store.find_write(retracted, write.base, timestamp):
                return f"has missed the conflict {collision}"
        view = history.open_view(timestamp - 1, write.operations)
        if write.kind == "PUT" and any(
            (each.status == 201) == bool(view.retracted) for each in successes
        ):
            return "has a status that misreports whether the graph existed"
        expected = history.store.select_net_changes(view.changes, timestamp - 1)
        if expected != history.net_changes[timestamp]:
            difference = find_difference(history.net_changes[timestamp].items(), expected.items())
            return f"has wrong net changes, {difference}"
        if not write.marker and not expected:
            return "has no effect"
        return None

    def _find_restore_error(self, job: Job, timestamp: int) -> str | None:
        assert job.graph_index is not None
        operations: list[Operation] = [
            Drop(model.get_restored_graph(job.graph_index)),
            Data("INSERT", model.list_backup_quads(job.graph_index)),
        ]
        floor = self._history.get_floor(job.exchange.start)
        return self._find_replacement_error(operations, floor, timestamp)

    def _find_replacement_error(
        self, operations: list[Operation], floor: int, timestamp: int
    ) -> str | None:
        """A replacement retracts the statements of its base snapshot, and keeps later ones."""
        history, drop = self._history, operations[0]
        assert isinstance(drop, Drop)
        actual = history.net_changes[timestamp]
        error = "replaces no state of the graph"
        states = history.list_states(drop.graph, floor, timestamp - 1)
        for state, next_state in reversed(list(zip(states, [*states[1:], timestamp]))):
            view = history.open_view(state, operations)
            if history.store.select_net_changes(view.changes, timestamp - 1) == actual:
                retracted = [quad for quad, is_present in view.changes.items() if not is_present]
                if not (
                    collision := history.store.find_write(retracted, next_state - 1, timestamp)
                ):
                    return None
                error = f"has missed the conflict {collision}"
        return error

    def _find_inverse_error(self, inverse: Undo | Revert, timestamp: int) -> str | None:
        history = self._history
        floor = history.get_floor(inverse.exchange.start)
        changes = history.commits[timestamp].changes if timestamp in history.commits else {}
        if timestamp <= floor:
            return f"is not after {floor}"
        if isinstance(inverse, Revert):
            return self._find_revert_error(inverse, changes, floor, timestamp)
        original = history.net_changes.get(inverse.commit, {})
        expected = {quad: not is_present for quad, is_present in original.items()}
        if changes != expected or not changes:
            return f"is not the inverse, {find_difference(changes.items(), expected.items())}"
        if collision := history.store.find_write(expected, inverse.commit, timestamp):
            return f"has missed the conflict {collision}"
        return None

    def _find_revert_error(
        self, revert: Revert, changes: Changes, floor: int, timestamp: int
    ) -> str | None:
        history, graph = self._history, revert.graph
        error = f"restores no state of the graph, {list(changes.items())[:5]}"
        if any(quad[3] != graph for quad in changes):
            return error
        if (target := history.resolve_snapshot(revert.target)) is None:
            return None
        if history.store.select_net_changes(changes, target):
            return error
        difference = set(history.open_view(floor).list_graph(graph))
        difference ^= set(history.open_view(target).list_graph(graph))
        retracted = [quad for quad, is_present in changes.items() if not is_present]
        for next_state in [*history.list_commits((None, graph), floor, timestamp - 1), timestamp]:
            if difference == changes.keys():
                # The base snapshot may follow writes without a net effect.
                if not (
                    collision := history.store.find_write(retracted, next_state - 1, timestamp)
                ):
                    return None
                error = f"has missed the conflict {collision}"
            difference ^= {
                quad for quad in history.net_changes.get(next_state, {}) if quad[3] == graph
            }
        return error

    def _check_inverse_outcome(self, inverse: Undo | Revert) -> None:
        history, exchange = self._history, inverse.exchange
        target = inverse.commit - 1 if isinstance(inverse, Undo) else inverse.target
        is_dropped = any(drop.start < exchange.end for drop in history.list_drops(target))
        allowed_statuses = [400, 409, 422] + [404] * is_dropped
        allowed_statuses += [410] * (is_dropped or isinstance(target, int))
        history.check_status(type(inverse).__name__, exchange, *allowed_statuses)
        error = None
        if exchange.status == 200:
            commit = history.commits.get(exchange.timestamp)
            report = json.loads(exchange.body)
            counts = {"added": report["addedCount"], "retracted": report["retractedCount"]}
            if counts != count_changes(commit.changes if commit else {}):
                error = "the counts differ from the feed"
            elif not commit:
                history.case_counts["reverts without effect"] += 1
                error = self._find_inverse_error(inverse, exchange.timestamp)
        elif exchange.status == 410 and isinstance(target, int):
            history.check_collection(target, exchange)
        elif isinstance(inverse, Revert):
            # A graph that has never had a statement is not in the lexicon.
            floor = history.get_floor(exchange.start)
            if exchange.status == 400 and history.list_commits((None, inverse.graph), 0, floor):
                error = "400 for a graph that has had statements"
        else:
            changes = history.net_changes.get(inverse.commit, {})
            if exchange.status == 400 and changes:
                error = "400 for a commit with changes"
            elif exchange.status == 409:
                match = re.search(r"commit (\d+)", exchange.body.replace(str(inverse.commit), ""))
                later = int(match[1]) if match else 0
                if later <= inverse.commit or not history.store.find_write(
                    changes, later - 1, later + 1
                ):
                    error = "the 409 names no conflicting commit"
        if error:
            history.report_violation(f"{error}: {inverse}")
