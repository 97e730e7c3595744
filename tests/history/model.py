"""The reference model: a multi-version quad store, its inference rules and its shapes.

Terms have N-Triples syntax, except that an integer is its digits and the default graph is "".
"""

import re
import sys
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Collection, Iterable

Quad = tuple[str, str, str, str]
Changes = dict[Quad, bool]
"""Maps a statement to whether it is present afterwards."""
Scope = tuple[str | None, str | None]
"""A predicate and a graph, where None is a wildcard."""

ALL_GRAPHS = "*"
XSD_INTEGER = "<http://www.w3.org/2001/XMLSchema#integer>"
TYPE = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>"
SUBCLASS, SUBPROPERTY, DOMAIN, RANGE = (
    f"<http://www.w3.org/2000/01/rdf-schema#{name}>"
    for name in ("subClassOf", "subPropertyOf", "domain", "range")
)
INVERSE, SYMMETRIC, TRANSITIVE = (
    f"<http://www.w3.org/2002/07/owl#{name}>"
    for name in ("inverseOf", "SymmetricProperty", "TransitiveProperty")
)
LABEL, COUNT, BULK, PHASE, SPONSOR, CODE, SINGLE = (
    f"<urn:p:{name}>" for name in ("label", "count", "bulk", "phase", "sponsor", "code", "single")
)
TRIAL, ORGANIZATION = "<urn:class:Trial>", "<urn:class:Organization>"
MARKER_GRAPH, SHAPED_GRAPH, REBOUND_GRAPH, ONTOLOGY_GRAPH, INFERENCE_GRAPH = (
    f"<urn:g:{name}>" for name in ("marker", "shaped", "rebound", "ontology", "inferred")
)
BULK_GRAPHS = ["<urn:g:bulk0>", "<urn:g:bulk1>"]
EDITED_GRAPHS = ["<urn:g:edited0>", "<urn:g:edited1>"]
ACCESS_GRAPHS = [f"<urn:g:access{index}>" for index in range(3)]
RESTORED_GRAPH_COUNT = 240

PERMANENT_SHAPES, REBOUND_SHAPES = "urn:g:shapes", "urn:g:rebound-shapes"
SHAPES_UPDATE = f"""PREFIX sh: <http://www.w3.org/ns/shacl#>
INSERT DATA {{
  GRAPH <{PERMANENT_SHAPES}> {{
    <urn:shape:trial> sh:targetClass {TRIAL} ; sh:property <urn:shape:phase>, <urn:shape:sponsor> .
    <urn:shape:phase> sh:path {PHASE} ; sh:minCount 1 ; sh:maxCount 1 .
    <urn:shape:sponsor> sh:path {SPONSOR} ; sh:class {ORGANIZATION} .
    <urn:shape:code> sh:targetObjectsOf {CODE} ; sh:property <urn:shape:owner> .
    <urn:shape:owner> sh:path [ sh:inversePath {CODE} ] ; sh:maxCount 1 .
    <urn:shape:bulk> sh:targetObjectsOf {BULK} ; sh:datatype {XSD_INTEGER}
  }}
  GRAPH <{REBOUND_SHAPES}> {{
    <urn:shape:single> sh:targetSubjectsOf {SINGLE} ; sh:path {SINGLE} ; sh:maxCount 1
  }}
}}"""

TERM_PATTERN = re.compile(r'<[^>]*>|"[^"]*"(?:\^\^<[^>]*>)?|_:[\w-]+|-?\d+')


def normalize_term(term: str) -> str:
    if term.endswith(f'"^^{XSD_INTEGER}'):
        return sys.intern(term.split('"')[1])
    return sys.intern(f"<{term}>" if term.startswith("_:") else term)


def parse_quad(line: str) -> Quad:
    terms = [normalize_term(term) for term in TERM_PATTERN.findall(line)] + [""]
    return terms[0], terms[1], terms[2], terms[3]


def parse_nquads(text: str) -> list[Quad]:
    return [parse_quad(line) for line in text.splitlines() if line]


def format_nquad(terms: Iterable[str]) -> str:
    texts = (term if term[0] in '<"' else f'"{term}"^^{XSD_INTEGER}' for term in terms if term)
    return " ".join(texts) + " .\n"


def get_restored_graph(graph_index: int) -> str:
    return f"<urn:g:restored{graph_index}>"


def list_backup_quads(graph_index: int) -> list[Quad]:
    """Returns the statements that the initial backups have in a restored graph."""
    graph = get_restored_graph(graph_index)
    return [
        (f"<urn:restored:{index}x>", CODE, f"<urn:restored-code:{index}x>", graph)
        for index in range(600 if graph_index % 10 == 0 else 4)
    ]


def list_index_keys(*terms: str | None) -> list[tuple[str | None, ...]]:
    subject, predicate, value, graph = terms
    return [
        ("s", subject),
        ("sp", subject, predicate),
        ("po", predicate, value),
        ("o", value),
        ("pg", predicate, graph),
        ("p", predicate),
        ("g", graph),
    ]


class VersionStore:
    """Every write of every statement, including those without a net effect."""

    def __init__(self) -> None:
        self.versions: dict[Quad, tuple[list[int], list[bool]]] = {}
        self.index: dict[tuple[str | None, ...], list[Quad]] = defaultdict(list)

    def add_version(self, quad: Quad, timestamp: int, is_present: bool) -> None:
        if quad not in self.versions:
            self.versions[quad] = [], []
            for key in list_index_keys(*quad):
                self.index[key].append(quad)
            for word in set(quad[2].strip('"').split()) if quad[1] == LABEL else ():
                self.index["word", word].append(quad)
        timestamps, presences = self.versions[quad]
        timestamps.append(timestamp)
        presences.append(is_present)

    def is_present(self, quad: Quad, timestamp: int) -> bool:
        versions = self.versions.get(quad)
        if versions is None:
            return False
        position = bisect_right(versions[0], timestamp)
        return position > 0 and versions[1][position - 1]

    def find_write(self, quads: Iterable[Quad], after: int, before: int) -> tuple[Quad, int] | None:
        """Returns one of quads, and a timestamp in (after, before) at which it was written."""
        for quad in quads:
            timestamps = self.versions[quad][0] if quad in self.versions else []
            if (first := bisect_right(timestamps, after)) < bisect_left(timestamps, before):
                return quad, timestamps[first]
        return None

    def select_net_changes(self, changes: Changes, timestamp: int) -> Changes:
        return {
            quad: is_present
            for quad, is_present in changes.items()
            if self.is_present(quad, timestamp) != is_present
        }


class View:
    """The snapshot at timestamp with a transaction's own changes, limited to readable_graphs."""

    def __init__(
        self, store: VersionStore, timestamp: int, readable_graphs: Collection[str] | None = None
    ) -> None:
        self.store = store
        self.timestamp = timestamp
        self.changes: Changes = {}
        self.retracted: set[Quad] = set()
        self._readable_graphs = readable_graphs

    def is_present(self, quad: Quad) -> bool:
        if self._readable_graphs is not None and quad[3] not in self._readable_graphs:
            return False
        is_present = self.changes.get(quad)
        return self.store.is_present(quad, self.timestamp) if is_present is None else is_present

    def find_quads(
        self, subject: str | None, predicate: str | None, value: str | None, graph: str | None
    ) -> list[Quad]:
        """None is a wildcard. As graph it matches the named graphs, unlike ALL_GRAPHS."""
        bound_graph = None if graph == ALL_GRAPHS else graph
        keys = list_index_keys(subject, predicate, value, bound_graph)
        lists = [self.store.index.get(key, []) for key in keys if None not in key]
        lists.sort(key=len)
        candidates: Iterable[Quad] = lists[0] if lists else self.store.versions
        if self.changes:
            candidates = {*candidates, *self.changes}
        return [
            quad
            for quad in candidates
            if subject in (None, quad[0])
            and predicate in (None, quad[1])
            and value in (None, quad[2])
            and (quad[3] != "" if graph is None else graph in (ALL_GRAPHS, quad[3]))
            and self.is_present(quad)
        ]

    def list_graph(self, graph: str) -> list[Quad]:
        return self.find_quads(None, None, None, graph)

    def has_graph(self, graph: str) -> bool:
        return any(
            quad[3] == graph and self.is_present(quad)
            for quads in (self.store.index.get(("g", graph), []), self.changes)
            for quad in quads
        )

    def apply_changes(self, deleted: Collection[Quad], inserted: Collection[Quad]) -> None:
        self.retracted.update(deleted)
        self.changes.update(dict.fromkeys(deleted, False))
        self.changes.update(dict.fromkeys(inserted, True))


def apply_axiom(axiom: Quad, quads: set[Quad]) -> set[Quad]:
    left, kind, right, _ = axiom
    pairs = [(quad[0], quad[2]) for quad in quads if quad[1] == left]
    if kind == SUBCLASS:
        triples = [(quad[0], TYPE, right) for quad in quads if quad[1:3] == (TYPE, left)]
    elif kind == SUBPROPERTY:
        triples = [(subject, right, value) for subject, value in pairs]
    elif kind in (DOMAIN, RANGE):
        triples = [(pair[kind == RANGE], TYPE, right) for pair in pairs]
    elif kind == INVERSE:
        triples = [(value, right, subject) for subject, value in pairs]
        triples += [(quad[2], left, quad[0]) for quad in quads if quad[1] == right]
    elif right == SYMMETRIC:
        triples = [(value, left, subject) for subject, value in pairs]
    else:
        triples = [(one[0], left, two[1]) for one in pairs for two in pairs if one[1] == two[0]]
    return {(*triple, INFERENCE_GRAPH) for triple in triples}


def add_inferred_quads(view: View) -> None:
    """Adds the closure of INFERENCE_GRAPH under the axioms of ONTOLOGY_GRAPH to view."""
    axioms = view.list_graph(ONTOLOGY_GRAPH)
    quads = set(view.list_graph(INFERENCE_GRAPH))
    while new_quads := {quad for axiom in axioms for quad in apply_axiom(axiom, quads)} - quads:
        quads |= new_quads
    view.apply_changes([], quads)


def violates_permanent_shapes(view: View) -> bool:
    quads = view.list_graph(SHAPED_GRAPH)
    neighbors: dict[tuple[str, str], set[str]] = defaultdict(set)
    for subject, predicate, value, _ in quads:
        neighbors[subject, predicate].add(value)
        neighbors[predicate, value].add(subject)
    return any(
        len(neighbors[trial, PHASE]) != 1
        or not neighbors[trial, SPONSOR] <= neighbors[TYPE, ORGANIZATION]
        for trial in neighbors[TYPE, TRIAL]
    ) or any(quad[1] == CODE and len(neighbors[CODE, quad[2]]) > 1 for quad in quads)


def violates_rebound_shapes(view: View) -> bool:
    subjects = [quad[0] for quad in view.find_quads(None, SINGLE, None, REBOUND_GRAPH)]
    return len(subjects) > len(set(subjects))
