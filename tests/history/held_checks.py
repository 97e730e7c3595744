"""A preview must be a snapshot with the load's changes, and only a publication may commit them."""

from collections.abc import Iterator, Mapping

from held_client import HOLD_SECONDS
from history import History
from model import Quad, normalize_term, parse_quad
from record import Exchange, HeldLoad
from sparql import Data, expand_quads
from write_checks import MAX_CLOCK_ERROR_SECONDS, Owner


def list_input(load: HeldLoad) -> set[Quad]:
    inserts = [operation for operation in load.write.operations if isinstance(operation, Data)]
    return {quad for operation in inserts for quad in expand_quads(operation.quads)}


def list_contents(history: History, graph: str, exchange: Exchange) -> list[set[Quad]]:
    """Returns the contents that the graph had during the exchange."""
    first, last = history.get_floor(exchange.start), history.get_ceiling(exchange.end)
    states = history.list_states(graph, first, last)
    return [set(history.open_view(state).list_graph(graph)) for state in states]


def iterate_previews(
    history: History, load: HeldLoad, exchange: Exchange
) -> Iterator[tuple[set[Quad], set[Quad]]]:
    """Yields each possible content of the graph, without and with the load."""
    statements = list_input(load)
    is_replacement = load.write.kind.endswith("replacement")
    for base in list_contents(history, load.graph, load.exchange) if is_replacement else [set()]:
        for current in list_contents(history, load.graph, exchange):
            yield current, current - (base - statements) | (statements - base)


def iterate_read_errors(history: History, load: HeldLoad) -> Iterator[str]:
    for exchange in load.previews:
        lines = exchange.body.split("\n")[1:-1]
        rows = sorted((*map(normalize_term, line.split("\t")), load.graph) for line in lines)
        if exchange.status == 200 and not any(
            rows == sorted(preview) for _, preview in iterate_previews(history, load, exchange)
        ):
            yield f"has a preview of no snapshot, {exchange}"
    for exchange in load.patches:
        lines = [line for line in exchange.body.splitlines() if line.startswith(("A ", "D "))]
        changes = sorted((parse_quad(line[2:]), line[0] == "A") for line in lines)
        if exchange.status == 200 and not any(
            changes == sorted((quad, quad in preview) for quad in current ^ preview)
            for current, preview in iterate_previews(history, load, exchange)
        ):
            yield f"has the changes of no snapshot, {exchange}"


def iterate_outcome_errors(history: History, load: HeldLoad, commits: list[int]) -> Iterator[str]:
    attempts = load.write.attempts[1:]
    if commits and any(abort.is_successful() for abort in load.aborts):
        yield "was published although it was aborted"
    if not commits and any(abort.status == 409 for abort in load.aborts):
        yield "was not published, although an abort got 409"
    if any(exchange.is_successful() for exchange in load.false_assertions):
        yield "was published with a false assertion"
    if any(exchange.status == 400 and "assertion" in exchange.body for exchange in load.refusals):
        yield "has failed a true assertion"
    if commits and load.write.kind.endswith("replacement"):
        before = set(history.open_view(commits[0] - 1).list_graph(load.graph))
        after = set(history.open_view(commits[0]).list_graph(load.graph))
        statements = list_input(load)
        bases = list_contents(history, load.graph, load.exchange)
        # Only a collision causes a rebase, and otherwise the statements of an edit stay.
        outcomes = [before - (base - statements) | (statements - base) for base in bases]
        outcomes += [statements] * any("rebase" in attempt.path for attempt in attempts)
        if after not in outcomes:
            yield "has committed neither its changes nor its input"
    # A conflict during the commit aborts the load.
    ends = load.aborts + attempts + [each for each in load.refusals if each.status == 409]
    end = min((exchange.start for exchange in ends), default=float("inf"))
    end = min(end, load.exchange.start + HOLD_SECONDS - MAX_CLOCK_ERROR_SECONDS)
    for exchange in load.previews + load.patches + load.false_assertions + load.refusals:
        if exchange.status == 404 and exchange.end < end:
            yield f"was lost while it was held, {exchange}"


def check_held_loads(history: History, commits_by_owner: Mapping[Owner, list[int]]) -> None:
    for load in history.select_requests(HeldLoad):
        commits = commits_by_owner.get(load.write, [])
        history.case_counts[f"held loads {'' if commits else 'not '}published"] += 1
        for exchange in load.previews + load.patches:
            history.check_status("preview", exchange, 404)
        for exchange in load.aborts:
            history.check_status("abort", exchange, 404, 409)
        for exchange in load.false_assertions + load.refusals:
            history.check_status("refused publication", exchange, 400, 404, 409)
        for error in [
            *iterate_read_errors(history, load),
            *iterate_outcome_errors(history, load, commits),
        ]:
            history.report_violation(f"a held load {error}: {load.write} {load.refusals}")
