"""Generates the reads and writes of statements. All clients contend for a few subjects."""

import time
from collections.abc import Callable
from urllib.parse import quote

import model
from client import Client, Message, add_parameter, format_graph_parameter
from model import ALL_GRAPHS, BULK, BULK_GRAPHS, COUNT, LABEL, SHAPED_GRAPH, TYPE, Quad
from record import NAME_PREFIX, ChangeRead, GraphRead, NameCreation, NameDrop, Write
from sparql import (
    Basic,
    BulkQuads,
    Combination,
    Count,
    Data,
    Distinct,
    Drop,
    Equality,
    Increment,
    LowerBound,
    Maximum,
    Modify,
    NewTermQuads,
    NonEmptyGraph,
    Operation,
    Pattern,
    RepeatedPath,
    Search,
    Transfer,
)

SUBJECT_TEMPLATES = ["<http://e.example/s/%d>", "<urn:s:%dx>", "<http://e.example/other/%dy>"]
SUBJECTS = [SUBJECT_TEMPLATES[index % 3] % index for index in range(40)]
SUBJECT_WEIGHTS = [1 / (index + 1) for index in range(40)]
PREDICATES = [f"<urn:p:{name}>" for name in "abcd"]
SMALL_GRAPH = "<urn:g:b>"
GRAPHS = ["", "", "<urn:g:a>", SMALL_GRAPH]
DOCUMENT_GRAPHS = [f"<urn:g:document{index}>" for index in range(3)]
EDITED_STATEMENT_COUNT = 2000
EXISTS, NOT_EXISTS = "FILTER EXISTS", "FILTER NOT EXISTS"


def get_new_graph() -> str:
    return f"<urn:g:new{int(time.time() / 2)}x>"


def create_increment(subject: str, predicate: str, graph: str, modulus: int) -> Modify:
    old, new = (subject, predicate, "?v", graph), (subject, predicate, "?w", graph)
    return Modify([old], [new], Increment(Basic(old), modulus))


def create_assignment(quad: Quad) -> Modify:
    old = quad[0], quad[1], "?x", quad[3]
    return Modify([old], [quad], Combination(Basic(), "OPTIONAL", Basic(old)))


class DataClient(Client):
    def list_actions(self) -> list[tuple[Callable[[], None], float, str | None]]:
        """Returns each action with its default weight, and the feature that it needs."""
        return [
            (self.read_pattern, 40, None),
            (self.read_history, 3, None),
            (self.write_data, 10, None),
            (self.write_conditional, 14, None),
            (self.write_solutions, 8, None),
            (self.write_graph, 5, None),
            (self.write_shaped, 6, "shapes"),
            (self.write_inferred, 3, "inference"),
            (self.read_inferred, 5, "inference"),
            (self.write_inverse, 2, "undo"),
            (self.change_names, 0.2, "names"),
            (self.write_bulk_graph, 10, "hot-bulk"),
            (self.edit_replaced_graph, 30, "edited"),
            (self.read_replaced_graph, 15, "edited"),
            (self.write_new_terms, 0.2, "new-terms"),
        ]

    def choose_subject(self) -> str:
        return self.random.choices(SUBJECTS, SUBJECT_WEIGHTS)[0]

    def choose_quad(self, graph: str | None = None) -> Quad:
        graph = self.random.choice(GRAPHS) if graph is None else graph
        return self.choose_subject(), self.random.choice(PREDICATES), self.choose_subject(), graph

    def choose_word(self) -> str:
        recent_word = f"w{int(time.time()) - self.random.choice([0, 0, 0, 1, 5])}x"
        return self.random.choice([recent_word, "kinase", "ligase"])

    def choose_verb(self) -> str:
        return self.random.choice(["INSERT", "DELETE"])

    def choose_identifier(self, subject: str, owner: str) -> tuple[Quad, Pattern]:
        """Returns a statement with a term that is probably new, and a pattern for its owners."""
        period = int(time.time() * 2)
        variants = [
            ("<urn:p:id>", f'"id {period}x"', ""),
            ("<urn:p:id>", f"<urn:id:{period}x>", ""),
            ("<urn:p:id>", f"<http://id.example/t{period // 12}x/{period}>", ""),
            ("<urn:p:id>", str(period), ""),
            (f"<urn:p:id{period}x>", '"id"', ""),
            ("<urn:p:id>", '"id"', f"<urn:g:id{period}x>"),
        ]
        predicate, value, graph = variants[(period + self.draw_chance(0.25)) % len(variants)]
        pattern: Pattern = Basic((owner, predicate, value, graph))
        if self.draw_chance(0.67):
            pattern = Equality(Basic((owner, predicate, "?w", graph)), value, self.draw_chance(0.5))
        return (subject, predicate, value, graph), pattern

    def choose_pattern(self) -> Pattern:
        subject, first, value, graph = self.choose_quad()
        second = self.random.choice(PREDICATES)
        document = self.random.choice([*DOCUMENT_GRAPHS, get_new_graph()])

        def match_triples(*triples: tuple[str, str, str], graph: str = graph) -> Basic:
            return Basic(*((*triple, graph) for triple in triples))

        forward, backward = (subject, first, "?x"), ("?x", first, value)
        small_scan = match_triples(("?x", first, "?z"), graph=SMALL_GRAPH)
        triangle = ("?x", first, "?y"), ("?y", second, "?z"), ("?z", first, "?x")
        counters = Basic(("?x", COUNT, "?n", ""))
        patterns: list[Pattern] = [
            match_triples(forward),
            match_triples(backward),
            match_triples(forward, ("?x", second, "?y")),
            match_triples(backward, ("?x", second, "?y")),
            match_triples(forward, ("?x", second, "?z"), ("?z", first, "?y")),
            match_triples((subject, "?y", "?x")),
            match_triples(("?x", "?y", value)),
            match_triples(forward, graph="?y"),
            match_triples(("?x", first, "?y"), ("?y", second, "?x"), graph=SMALL_GRAPH),
            match_triples(*triangle, graph=SMALL_GRAPH),
            match_triples(("?x", "?z", "?y"), graph=document),
            Basic((*forward, graph), ("?x", LABEL, "?y", "")),
            RepeatedPath(subject, [first], "+", "?x", graph),
            RepeatedPath("?x", [first, second], "*", value, graph),
            RepeatedPath(subject, [first, second], "+", value, graph),
            Combination(match_triples(backward), "OPTIONAL", match_triples(("?x", second, "?y"))),
            Combination(match_triples(backward), NOT_EXISTS, match_triples(("?x", second, "?z"))),
            Combination(match_triples(forward), EXISTS, match_triples(("?z", second, "?x"))),
            Combination(match_triples(forward), "UNION", match_triples(("?x", second, subject))),
            Combination(match_triples(forward), "MINUS", match_triples(("?x", second, value))),
            Count(match_triples(backward)),
            Count(small_scan, "?x"),
            Count(match_triples(("?x", first, "?z")) if self.draw_chance(0.1) else small_scan),
            Distinct(match_triples((subject, "?y", "?z")), "?y"),
            Distinct(small_scan, "?x"),
            NonEmptyGraph(document),
            counters,
            LowerBound(counters, self.random.randrange(30)),
            Maximum(counters),
            self.choose_identifier(subject, "?x")[1],
        ]
        features = self.settings.features
        if "search" in features:
            patterns += [Search(self.random.choice(Search.SYNTAXES), self.choose_word())] * 3
        if "large" in features:
            patterns.append(Basic((f"<urn:bulk:{self.random.randrange(8)}x>", BULK, "?n", "?y")))
        return self.random.choice(patterns)

    def read_pattern(self) -> None:
        self.run_query(self.choose_pattern())

    def read_inferred(self) -> None:
        class_iri = f"<urn:class:{self.random.randrange(4)}x>"
        predicate = f"<urn:relation:{self.random.randrange(3)}x>"
        subject = self.random.choice(SUBJECTS[:5])
        choices = [
            [("?x", TYPE, class_iri)],
            [(subject, TYPE, "?x")],
            [("?x", predicate, "?y")],
            [(subject, predicate, "?x")],
            [(subject, "?y", "?x")],
            [(subject, predicate, "?x"), ("?x", TYPE, class_iri)],
        ]
        quads = [(*triple, model.INFERENCE_GRAPH) for triple in self.random.choice(choices)]
        self.run_query(Basic(*quads), has_inference=True)

    def read_history(self) -> None:
        snapshot = self.choose_snapshot()
        if self.draw_chance(0.33):
            graph = self.random.choice([*DOCUMENT_GRAPHS, SMALL_GRAPH])
            route = self.random.choice(["/export?", "/data?format=nquads&"])
            path = add_parameter(route + format_graph_parameter(graph), "snapshot", snapshot)
            self.record_request(GraphRead(self.http.send_request("GET", path), snapshot, graph))
            return
        subject = self.choose_subject() if self.draw_chance(0.5) else None
        predicate = self.random.choice(PREDICATES) if self.draw_chance(0.5) else None
        graph = self.random.choice(DOCUMENT_GRAPHS + GRAPHS)
        graph = ALL_GRAPHS if (subject or predicate) and self.draw_chance(0.6) else graph
        source: int | str = self.choose_timestamp((3, 30, 100))
        is_diff = self.draw_chance(0.5)
        if is_diff:
            source = self.draw_chance(0.4) and self.choose_name() or source
            path = add_parameter(f"/diff?from={source}", "to", snapshot)
        else:
            path, snapshot = f"/changes?after={source}", None
        path = add_parameter(path, "subject", subject and quote(subject[1:-1]))
        path = add_parameter(path, "predicate", predicate and quote(predicate[1:-1]))
        path += "" if graph == ALL_GRAPHS else f"&{format_graph_parameter(graph)}"
        exchange = self.http.send_request("GET", path)
        self.record_request(
            ChangeRead(exchange, snapshot, source, subject, predicate, graph, is_diff)
        )

    def write_data(self) -> None:
        deleted = [self.choose_quad() for _ in range(self.random.randrange(1, 8))]
        inserted = [self.choose_quad() for _ in range(self.random.randrange(3))]
        if "large" in self.settings.features and self.draw_chance(0.02):
            subject, value = f"<urn:bulk:{self.random.randrange(8)}x>", self.random.randrange(5)
            quad = subject, BULK, str(value), self.random.choice(BULK_GRAPHS)
            self.random.choice([deleted, inserted]).append(quad)
        operations = [Data("DELETE", deleted), Data("INSERT", inserted)]
        if self.draw_chance(0.2):
            operations.reverse()
        if self.draw_chance(0.3):
            self.run_patch(operations, self.choose_base(0.3))
        else:
            self.run_update("data", *operations, base=self.choose_base(0.3))

    def write_conditional(self) -> None:
        quad, base = self.choose_quad(), self.choose_base(0.15)
        kind = self.random.choice(
            ["increment", "insert-if-absent", "write-skew", "assignment", "label", "condition"]
        )
        if kind == "increment":
            counter = f"<urn:counter:{self.random.choice([0, 0, 0, 1, 2])}x>"
            increments = [create_increment(counter, COUNT, "", 30)] * self.random.choice([1, 1, 2])
            self.run_update(kind, *increments, base=base)
            return
        if kind == "insert-if-absent":
            identifier, owners = self.choose_identifier(quad[0], "?z")
            operation = Modify([], [identifier], Combination(Basic(), NOT_EXISTS, owners))
        elif kind == "write-skew":
            member = f"<urn:member:{self.random.randrange(3)}x>", "<urn:p:active>", "1", quad[3]
            if self.draw_chance(0.4):
                self.run_update("data", Data("INSERT", [member]))
                return
            operation = Modify([member], [], LowerBound(Count(Basic(("?z", *member[1:]))), 2))
        elif kind == "assignment":
            operation = create_assignment(quad)
        elif kind == "label":
            label = f'"{self.choose_word()} {self.choose_word()}"'
            operation = create_assignment((quad[0], LABEL, label, ""))
        else:
            pattern = self.choose_pattern()
            if self.draw_chance(0.5):
                pattern = Combination(Basic(), self.random.choice([EXISTS, NOT_EXISTS]), pattern)
            operation = Modify([quad], [self.choose_quad()], pattern)
        self.run_conditional(kind, operation, base)

    def write_solutions(self) -> None:
        """Stores the solutions of a pattern, so that the feed shows every stale read."""
        marker = self.create_marker()
        template = [(marker[0], f"<urn:saw:{name}>", f"?{name}", marker[3]) for name in "xyn"]
        deleted = [("?x", *self.choose_quad()[1:])] * self.draw_chance(0.3)
        operations: list[Operation] = []
        if self.draw_chance(0.3):
            operations.append(Data(self.choose_verb(), [self.choose_quad()]))
        operations += [Modify(deleted, template, self.choose_pattern()), Data("INSERT", [marker])]
        self.run_write(Write("solutions", operations, marker, self.choose_base(0.15)))

    def write_graph(self) -> None:
        graph, target = self.random.sample([*DOCUMENT_GRAPHS, get_new_graph()], 2)
        verb = self.random.choice(["PUT"] * 4 + ["POST", "DELETE", "DROP", "ADD", "COPY", "MOVE"])
        if verb in ("PUT", "POST"):
            quads = [self.choose_quad(graph) for _ in range(self.random.randrange(1, 5))]
            self.run_upload(verb, graph, quads)
        elif verb == "DELETE":
            message = Message(verb, f"/data?{format_graph_parameter(graph)}")
            self.run_write(Write(verb, [Drop(graph)], None), message)
        elif verb == "DROP":
            self.run_update("transfer", Drop(graph))
        else:
            self.run_update("transfer", Transfer(verb, graph, target))

    def write_shaped(self) -> None:
        trial = f"<urn:trial:{self.random.randrange(3)}x>"
        organization = f"<urn:organization:{self.random.randrange(2)}x>"
        triples = [
            (trial, TYPE, model.TRIAL),
            (trial, model.PHASE, "0"),
            (trial, model.PHASE, "1"),
            (trial, model.SPONSOR, organization),
            (organization, TYPE, model.ORGANIZATION),
            (trial, model.CODE, f"<urn:code:{self.random.randrange(2)}x>"),
        ]
        operations = [
            Data(self.choose_verb(), [(*triple, SHAPED_GRAPH)])
            for triple in self.random.choices(triples, k=self.random.choice([1, 1, 2, 3]))
        ]
        if self.draw_chance(0.2):
            self.run_patch(operations)
        else:
            self.run_update("shaped", *operations)

    def write_inferred(self) -> None:
        classes = [f"<urn:class:{index}x>" for index in self.random.sample(range(4), 2)]
        first, second = (f"<urn:relation:{index}x>" for index in self.random.sample(range(3), 2))
        subject, value = self.random.sample(SUBJECTS[:5], 2)
        graph = self.random.choice([model.INFERENCE_GRAPH, model.ONTOLOGY_GRAPH])
        triples = [(subject, TYPE, classes[0]), (subject, first, value)]
        if graph == model.ONTOLOGY_GRAPH:
            triples = [
                (classes[0], model.SUBCLASS, classes[1]),
                (first, model.SUBPROPERTY, second),
                (first, model.DOMAIN, classes[0]),
                (first, model.RANGE, classes[0]),
                (first, model.INVERSE, second),
                (first, TYPE, model.SYMMETRIC),
                (first, TYPE, model.TRANSITIVE),
            ]
        verb = "INSERT" if self.draw_chance(0.2) else "DELETE"
        self.run_update("data", Data(verb, [(*self.random.choice(triples), graph)]))

    def write_inverse(self) -> None:
        commits = list(self.shared.undoable_commits)
        if commits and self.draw_chance(0.7):
            self.run_undo(self.random.choice(commits[-self.random.choice([1, 3, 60]) :]))
            return
        graphs = [*DOCUMENT_GRAPHS, SMALL_GRAPH]
        graphs += [SHAPED_GRAPH] * ("shapes" in self.settings.features)
        name = self.choose_name() if self.draw_chance(0.3) else None
        self.run_revert(self.random.choice(graphs), name or self.choose_timestamp((5, 30, 100)))

    def write_bulk_graph(self) -> None:
        quad = self.create_marker()[0], BULK, "0", self.random.choice(BULK_GRAPHS)
        self.run_update("data", Data("INSERT", [quad]))

    def choose_edited_quad(self) -> Quad:
        index = self.random.randrange(self.random.choice([8, 100, EDITED_STATEMENT_COUNT + 100]))
        value = str(self.random.randrange(6))
        return f"<urn:bulk:{index}x>", BULK, value, self.random.choice(model.EDITED_GRAPHS)

    def edit_replaced_graph(self) -> None:
        quad, base = self.choose_edited_quad(), self.choose_base(0.2)
        kind = self.random.choice(["data", "data", "increment", "assignment"])
        if kind == "data":
            operations = [Data(self.choose_verb(), [self.choose_edited_quad()]) for _ in range(4)]
            self.run_update(kind, *operations, base=base)
        elif kind == "increment":
            self.run_update(kind, create_increment(quad[0], BULK, quad[3], 6), base=base)
        else:
            self.run_conditional(kind, create_assignment(quad), base)

    def read_replaced_graph(self) -> None:
        subject, _, value, graph = self.choose_edited_quad()
        patterns: list[Pattern] = [
            Count(Basic(("?x", BULK, value, graph))),
            Count(Basic(("?x", "?z", value, graph))),
            Count(Basic(("?z", "?y", "?x", graph)), "?x"),
            Basic((subject, BULK, "?n", "?y")),
        ]
        self.run_query(self.random.choices(patterns, [1, 1, 0.3, 10])[0])

    def replace_edited_graph(self) -> None:
        graph, count = self.random.choice(model.EDITED_GRAPHS), self.random.choice(
            [50, EDITED_STATEMENT_COUNT]
        )
        quads = BulkQuads(graph, self.random.randrange(2), count)
        self.run_load(graph, quads, True, self.random.choice([1, 1, 1, 2]))

    def write_new_terms(self) -> None:
        """Concurrent clients introduce the same terms."""
        graph = f"<urn:g:terms{self.random.randrange(3)}>"
        quads = NewTermQuads(graph, f"v{int(time.time() / 2)}x", self.random.choice([300, 2000]))
        if self.draw_chance(0.15):
            self.run_load(graph, quads, is_replacement=False, loader_count=1)
        elif self.draw_chance(0.5):
            self.run_upload("PUT", graph, quads)
        else:
            self.run_update("new-terms", Drop(graph), Data("INSERT", quads), is_large=True)
        subject, predicate, value, _ = self.random.choice(quads.list_quads())
        self.run_query(Basic((subject, predicate, "?x", "?y")))
        self.run_query(Basic(("?x", predicate, value, "?y")))

    def write_large(self) -> None:
        graph, target = self.random.sample(BULK_GRAPHS, 2)
        quads = BulkQuads(graph, self.random.randrange(5), self.random.choice([26000, 51000]))
        earlier_timestamp = self.choose_timestamp((1,))
        kinds = ["increment", "increment", "PUT", "PUT", "POST", "COPY", "MOVE", "patch", "load"]
        kind = self.random.choice(kinds)
        if kind == "increment":
            increment = create_increment("?x", BULK, graph, 5)
            attempt = self.run_update("large-increment", increment, is_large=True)
        elif kind in ("PUT", "POST"):
            attempt = self.run_upload(kind, graph, quads)
        elif kind == "patch":
            deleted = BulkQuads(graph, self.random.randrange(5), 26000)
            attempt = self.run_patch([Data("DELETE", deleted), Data("INSERT", quads)], None, True)
        elif kind == "load":
            attempt = self.run_load(graph, quads, self.draw_chance(0.5), loader_count=1)
        else:
            attempt = self.run_update(
                "large-transfer", Transfer(kind, graph, target), is_large=True
            )
        if attempt.is_successful() and "undo" in self.settings.features and self.draw_chance(0.4):
            if self.draw_chance(0.5):
                self.run_undo(attempt.timestamp, 60)
            else:
                self.run_revert(graph, earlier_timestamp, 60)

    def write_joined_load(self) -> None:
        graph = self.random.choice(BULK_GRAPHS)
        quads: BulkQuads | NewTermQuads = BulkQuads(graph, self.random.randrange(5), 6000)
        if self.draw_chance(0.5):
            graph = f"<urn:g:terms{self.random.randrange(3)}>"
            quads = NewTermQuads(graph, f"v{int(time.time() / 2) + 1}x", 2000)
        self.run_load(graph, quads, self.draw_chance(0.5), loader_count=2)

    def change_names(self) -> None:
        names = self.shared.names
        if len(names) > 8:
            name = names.pop(self.random.randrange(8))
            exchange = self.http.send_request("DELETE", f"/snapshots?name={name}")
            self.record_request(NameDrop(exchange, name))
            return
        name = f"{NAME_PREFIX}{int(time.time() / 2)}"
        snapshot = self.choose_snapshot()
        path = add_parameter(f"/snapshots?name={name}", "snapshot", snapshot)
        exchange = self.http.send_request("POST", path)
        self.record_request(NameCreation(exchange, snapshot, name))
        if exchange.status == 201:
            names.append(name)
