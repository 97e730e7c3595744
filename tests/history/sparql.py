"""The generated patterns and update operations, each with its text and its meaning in the model.

A pattern is evaluated by substitution, so the workload generates only patterns for which that
equals the standard semantics.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Protocol

from model import BULK, LABEL, Quad, View

Row = dict[str, str]


class Pattern(Protocol):
    def format_text(self) -> str:
        """Returns the content of a group graph pattern."""

    def find_rows(self, view: View, row: Row) -> list[Row]:
        """Returns the solutions that extend row."""


class Operation(Protocol):
    def format_text(self) -> str:
        """Returns one operation of SPARQL Update."""

    def apply_to(self, view: View) -> None:
        """Adds the operation's effect to view.changes."""


def is_variable(term: str) -> bool:
    return term.startswith("?")


def format_quads(quads: Iterable[Quad]) -> str:
    return " ".join(
        f"GRAPH {quad[3]} {{ {' '.join(quad[:3])} }}" if quad[3] else f"{' '.join(quad[:3])} ."
        for quad in quads
    )


def format_graph(graph: str) -> str:
    return f"GRAPH {graph}" if graph else "DEFAULT"


def extend_row(row: Row, terms: Sequence[str], values: Sequence[str]) -> list[Row]:
    """Returns no row if a variable of terms would get two values."""
    extended = dict(row)
    for term, value in zip(terms, values):
        if is_variable(term) and extended.setdefault(term, value) != value:
            return []
    return [extended]


class Basic:
    """A basic graph pattern. Without quads it has one empty solution."""

    def __init__(self, *quads: Quad) -> None:
        self.quads = quads

    def format_text(self) -> str:
        return format_quads(self.quads)

    def find_rows(self, view: View, row: Row) -> list[Row]:
        rows = [row]
        for quad in self.quads:
            rows = [
                extended
                for row in rows
                for match in view.find_quads(
                    *(row.get(term) if is_variable(term) else term for term in quad)
                )
                for extended in extend_row(row, quad, match)
            ]
        return rows


@dataclass
class RepeatedPath:
    """At least one of subject and value is a constant. The modifier is + or *."""

    subject: str
    predicates: list[str]
    modifier: str
    value: str
    graph: str

    def format_text(self) -> str:
        path = f"({'|'.join(self.predicates)}){self.modifier}"
        return format_quads([(self.subject, path, self.value, self.graph)])

    def find_rows(self, view: View, row: Row) -> list[Row]:
        # An absent named graph has no paths, not even those of length zero.
        if self.graph and not view.has_graph(self.graph):
            return []
        is_forward = not is_variable(self.subject)
        start, end = (self.subject, self.value) if is_forward else (self.value, self.subject)
        reached = {start} if self.modifier == "*" else set()
        frontier = [start]
        while frontier:
            node = frontier.pop()
            subject, value = (node, None) if is_forward else (None, node)
            neighbors = {
                quad[2 if is_forward else 0]
                for predicate in self.predicates
                for quad in view.find_quads(subject, predicate, value, self.graph)
            }
            frontier += neighbors - reached
            reached |= neighbors
        if not is_variable(end):
            return [row] * (end in reached)
        return [extended for node in reached for extended in extend_row(row, [end], [node])]


@dataclass
class Combination:
    """The operator is OPTIONAL, UNION, MINUS, FILTER EXISTS or FILTER NOT EXISTS."""

    left: Pattern
    operator: str
    right: Pattern

    def format_text(self) -> str:
        left = self.left.format_text()
        left = f"{{ {left} }}" if self.operator == "UNION" else left
        return f"{left} {self.operator} {{ {self.right.format_text()} }}"

    def find_rows(self, view: View, row: Row) -> list[Row]:
        rows = self.left.find_rows(view, row)
        if self.operator == "UNION":
            return rows + self.right.find_rows(view, row)
        if self.operator == "OPTIONAL":
            return [joined for row in rows for joined in self.right.find_rows(view, row) or [row]]
        must_match = self.operator == "FILTER EXISTS"
        return [row for row in rows if bool(self.right.find_rows(view, row)) == must_match]


@dataclass
class NonEmptyGraph:
    graph: str

    def format_text(self) -> str:
        return f"GRAPH {self.graph} {{ }}"

    def find_rows(self, view: View, row: Row) -> list[Row]:
        return [row] * view.has_graph(self.graph)


@dataclass
class Search:
    """Binds ?x and ?y to the subjects and labels that have word."""

    SYNTAXES = (
        '(?x ?score ?y) <http://jena.apache.org/text#query> (%s "%s") .',
        '(?x ?score ?y) <http://jena.apache.org/text#query> (%s "%s" 5000) .',
        '?x %s ?y . ?y <bif:contains> "%s" .',
        '{ ?x %s ?y FILTER(CONTAINS(?y, "%s")) }',
    )

    syntax: str
    word: str

    def format_text(self) -> str:
        return self.syntax % (LABEL, self.word)

    def find_rows(self, view: View, row: Row) -> list[Row]:
        return [
            {**row, "?x": quad[0], "?y": quad[2]}
            for quad in view.store.index.get(("word", self.word), [])
            if view.is_present(quad)
        ]


@dataclass
class Count:
    """Binds ?n to the number of solutions, for each value of group_variable if there is one."""

    inner: Pattern
    group_variable: str = ""

    def format_text(self) -> str:
        grouping = self.group_variable and f"GROUP BY {self.group_variable}"
        projection = f"{self.group_variable} (COUNT(*) AS ?n)"
        return f"{{ SELECT {projection} {{ {self.inner.format_text()} }} {grouping} }}"

    def find_rows(self, view: View, row: Row) -> list[Row]:
        rows = self.inner.find_rows(view, row)
        if not self.group_variable:
            return [{**row, "?n": str(len(rows))}]
        counts = Counter(row[self.group_variable] for row in rows)
        return [{self.group_variable: value, "?n": str(count)} for value, count in counts.items()]


@dataclass
class Distinct:
    inner: Pattern
    variable: str

    def format_text(self) -> str:
        return f"{{ SELECT DISTINCT {self.variable} {{ {self.inner.format_text()} }} }}"

    def find_rows(self, view: View, row: Row) -> list[Row]:
        values = {solution[self.variable] for solution in self.inner.find_rows(view, row)}
        return [{**row, self.variable: value} for value in values]


@dataclass
class Maximum:
    """Selects the greatest ?n."""

    inner: Pattern

    def format_text(self) -> str:
        return f"{{ SELECT ?n {{ {self.inner.format_text()} }} ORDER BY DESC(?n) LIMIT 1 }}"

    def find_rows(self, view: View, row: Row) -> list[Row]:
        values = [int(solution["?n"]) for solution in self.inner.find_rows(view, row)]
        return [{**row, "?n": str(max(values))}] if values else []


@dataclass
class LowerBound:
    """Selects the solutions whose ?n is at least minimum."""

    inner: Pattern
    minimum: int

    def format_text(self) -> str:
        return f"{self.inner.format_text()} FILTER(?n >= {self.minimum})"

    def find_rows(self, view: View, row: Row) -> list[Row]:
        return [row for row in self.inner.find_rows(view, row) if int(row["?n"]) >= self.minimum]


@dataclass
class Increment:
    """Binds ?w to the successor of ?v."""

    inner: Pattern
    modulus: int

    def format_text(self) -> str:
        return f"{self.inner.format_text()} BIND(IF(?v + 1 >= {self.modulus}, 0, ?v + 1) AS ?w)"

    def find_rows(self, view: View, row: Row) -> list[Row]:
        rows = self.inner.find_rows(view, row)
        return [{**row, "?w": str((int(row["?v"]) + 1) % self.modulus)} for row in rows]


@dataclass
class Equality:
    """Restricts ?w to term, with VALUES or with a filter."""

    inner: Pattern
    term: str
    has_values_clause: bool

    def format_text(self) -> str:
        if self.has_values_clause:
            return f"VALUES ?w {{ {self.term} }} {self.inner.format_text()}"
        return f"{self.inner.format_text()} FILTER(?w = {self.term})"

    def find_rows(self, view: View, row: Row) -> list[Row]:
        return self.inner.find_rows(view, {**row, "?w": self.term})


@dataclass
class BulkQuads:
    """Abbreviates many statements, whose terms other writes have too."""

    graph: str
    version: int
    count: int

    def list_quads(self) -> list[Quad]:
        return [
            (
                f"<urn:bulk:{index}x>",
                BULK,
                str(self.version if index % 3 else index % 5),
                self.graph,
            )
            for index in range(self.count)
        ]


@dataclass
class NewTermQuads:
    """Abbreviates statements whose terms are new for each prefix, and too large for the log."""

    graph: str
    prefix: str
    count: int

    def list_quads(self) -> list[Quad]:
        padding = "with a text that makes the new terms exceed the limit of a log record"
        return [
            (
                self._format_subject(index),
                "<urn:p:text>",
                f'"{self.prefix} statement {index} {padding}"',
                self.graph,
            )
            for index in range(self.count)
        ]

    def _format_subject(self, index: int) -> str:
        """Half of the subjects are accessions, whose templates exceed the cutoff within a run."""
        if index % 2:
            return f"<http://{self.prefix}.example/k{index % 3}x/{index // 3}>"
        stem = f"{self.prefix}{index // 4}".translate(str.maketrans("0123456789", "abcdefghij"))
        return f"<urn:accession:{stem}{1234 if index % 4 else 7}>"


QuadSource = list[Quad] | BulkQuads | NewTermQuads


def expand_quads(source: QuadSource) -> list[Quad]:
    return source if isinstance(source, list) else source.list_quads()


@dataclass
class Data:
    """The verb is INSERT or DELETE."""

    verb: str
    quads: QuadSource

    def format_text(self) -> str:
        return f"{self.verb} DATA {{ {format_quads(expand_quads(self.quads))} }}"

    def apply_to(self, view: View) -> None:
        quads = expand_quads(self.quads)
        if self.verb == "DELETE":
            view.apply_changes(quads, [])
        else:
            view.apply_changes([], quads)


@dataclass
class Modify:
    deleted: list[Quad]
    inserted: list[Quad]
    pattern: Pattern

    def format_text(self) -> str:
        clauses = [
            f"{verb} {{ {format_quads(template)} }}"
            for verb, template in (("DELETE", self.deleted), ("INSERT", self.inserted))
            if template
        ]
        return f"{' '.join(clauses)} WHERE {{ {self.pattern.format_text()} }}"

    def apply_to(self, view: View) -> None:
        rows = self.pattern.find_rows(view, {})
        view.apply_changes(
            instantiate_template(self.deleted, rows), instantiate_template(self.inserted, rows)
        )


@dataclass
class Drop:
    graph: str

    def format_text(self) -> str:
        return f"DROP SILENT {format_graph(self.graph)}"

    def apply_to(self, view: View) -> None:
        view.apply_changes(view.list_graph(self.graph), [])


@dataclass
class Transfer:
    """The verb is ADD, COPY or MOVE. Both graphs are named."""

    verb: str
    source: str
    target: str

    def format_text(self) -> str:
        return f"{self.verb} SILENT GRAPH {self.source} TO GRAPH {self.target}"

    def apply_to(self, view: View) -> None:
        if quads := view.list_graph(self.source):
            deleted = [] if self.verb == "ADD" else view.list_graph(self.target)
            deleted += quads if self.verb == "MOVE" else []
            view.apply_changes(deleted, [(*quad[:3], self.target) for quad in quads])


def instantiate_template(template: list[Quad], rows: list[Row]) -> list[Quad]:
    quads = [
        (row.get(subject, subject), row.get(predicate, predicate), row.get(value, value), graph)
        for row in rows
        for subject, predicate, value, graph in template
    ]
    return [quad for quad in quads if quad[0][0] == "<" and not any(map(is_variable, quad))]


def format_update(operations: Iterable[Operation]) -> str:
    return " ; ".join(operation.format_text() for operation in operations)
