"""Holds loads, edits and reads their graphs meanwhile, and publishes or aborts them."""

import time
from threading import Thread

from client import (
    LOAD_TIMEOUT_SECONDS,
    QUERY_HEADERS,
    Client,
    format_triples,
    wait_for_loader,
)
from http_client import HttpClient, start_command
from model import BULK
from record import Exchange, HeldLoad, Write
from sparql import Basic, BulkQuads, Data, Drop, Operation, expand_quads

HOLD_SECONDS = 30
TIMEOUT_SECONDS = 20


class HeldClient(Client):
    def is_undo_allowed(self) -> bool:
        return False

    def run_held_load(self) -> None:
        graph = f"<urn:g:held{self.name}x>"
        quads = BulkQuads(graph, self.random.randrange(3), self.random.choice([20, 300]))
        marker, is_replacement = self.create_marker(graph), self.draw_chance(0.7)
        operations: list[Operation] = [Drop(graph)] if is_replacement else []
        operations += [Data("INSERT", quads), Data("INSERT", [marker])]
        kind = "held-replacement" if is_replacement else "held-load"
        write = Write(kind, operations, marker, is_large=True, commit_message=marker[0])
        path = self.settings.work_directory / f"held-{self.name}.nt"
        path.write_text(format_triples([*expand_quads(quads), marker]))
        address = self.http.choose_address()
        arguments = ["load", "--endpoint", f"http://{address}", "--graph", graph[1:-1], str(path)]
        arguments += ["--message", marker[0], "--hold", "--hold-for", f"{HOLD_SECONDS}s"]
        hold = Exchange(address, "load --hold", time.monotonic())
        process = start_command(self.settings, arguments + ["--replace"] * is_replacement)
        wait_for_loader(process, hold, hold.start + LOAD_TIMEOUT_SECONDS, is_hold=True)
        write.attempts.append(hold)
        load = HeldLoad(hold, write, graph)
        self.record_request(write)
        self.record_request(load)
        if process.returncode == 0:
            load_id = hold.body.split()[-1]
            self._inspect_load(load, load_id)
            self._end_load(load, load_id)

    def _inspect_load(self, load: HeldLoad, load_id: str) -> None:
        for _ in range(self.random.randrange(1, 12)):
            kind = self.random.choice(["edit", "query", "preview", "preview", "changes"])
            if kind == "edit":
                subject = f"<urn:bulk:{self.random.randrange(30)}x>"
                quad = subject, BULK, str(self.random.randrange(5)), load.graph
                self.run_update("data", Data(self.random.choice(["INSERT", "DELETE"]), [quad]))
            elif kind == "query":
                self.run_query(Basic(("?x", "?y", "?n", load.graph)))
            elif kind == "preview":
                text = f"SELECT ?x ?y ?n {{ GRAPH {load.graph} {{ ?x ?y ?n }} }}"
                path = f"/sparql?held={load_id}"
                load.previews.append(self.http.send_request("POST", path, text, QUERY_HEADERS))
            else:
                path, headers = f"/held/changes?load={load_id}", {"Accept": "application/rdf-patch"}
                load.patches.append(self.http.send_request("GET", path, None, headers))
            time.sleep(self.random.uniform(0, 0.6))

    def _end_load(self, load: HeldLoad, load_id: str) -> None:
        def abort_load(http: HttpClient) -> None:
            path = f"/held?load={load_id}"
            load.aborts.append(http.send_request("DELETE", path, timeout_seconds=TIMEOUT_SECONDS))

        if self.draw_chance(0.15):
            abort_load(self.http)
        if self.draw_chance(0.3):
            assertion = f"ASK {{ GRAPH {load.graph} {{ <urn:absent> ?p ?o }} }}"
            load.false_assertions.append(self._send_publication(load_id, assertion, True))
        concurrent_abort = Thread(target=abort_load, args=[HttpClient(self.settings)])
        if self.draw_chance(0.15):
            concurrent_abort.start()
        # Only the load makes this assertion true.
        assert load.write.marker
        assertion = f"ASK {{ GRAPH {load.graph} {{ {load.write.marker[0]} ?p ?o }} }}"
        rebases = self.draw_chance(0.5)
        for _ in range(5):
            attempt = self._send_publication(load_id, assertion, rebases)
            is_refused = 400 <= attempt.status < 500
            (load.refusals if is_refused else load.write.attempts).append(attempt)
            rebases |= attempt.status == 409
            if attempt.status in (400, 404) or (attempt.is_successful() and self.draw_chance(0.7)):
                break
            time.sleep(0.2)
        if concurrent_abort.ident:
            concurrent_abort.join()

    def _send_publication(self, load_id: str, assertion: str, rebases: bool) -> Exchange:
        path = f"/held/publish?load={load_id}" + "&rebase" * rebases
        headers = {"Content-Type": "application/sparql-query"}
        return self.http.send_request("POST", path, assertion, headers, TIMEOUT_SECONDS)
