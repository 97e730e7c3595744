"""Generates changes of roles and bindings, the requests that depend on them, and jobs."""

import json
import time

from client import Client, SharedState, add_parameter, format_graph_parameter
from data_client import SMALL_GRAPH
from model import (
    ACCESS_GRAPHS,
    CODE,
    REBOUND_GRAPH,
    REBOUND_SHAPES,
    RESTORED_GRAPH_COUNT,
    SINGLE,
    get_restored_graph,
    list_backup_quads,
)
from record import (
    ADMIN_USER,
    RESTRICTED_USERS,
    BindingChange,
    BindingRead,
    Job,
    Role,
    RoleChange,
    RoleRead,
    Write,
)
from sparql import Basic, Data, Modify, NewTermQuads, Operation

ARCHIVE_LOCATION = "archive"
VERSION_PREFIX = "urn:version:"
ACCESS_PREDICATE = "<urn:p:access>"
ADMIN_TIMEOUT_SECONDS = 45
JOB_TIMEOUT_SECONDS = 90


def get_initial_backup_location(process_index: int) -> str:
    """Restores from one location cannot overlap, so each process has its own."""
    return f"initial-{process_index}"


class AdminClient(Client):
    def __init__(self, shared: SharedState, name: str, process_index: int) -> None:
        super().__init__(shared, name)
        self._process_index = process_index
        self._graph_indexes = list(
            range(process_index, RESTORED_GRAPH_COUNT, self.settings.process_count)
        )
        self._sequence_number = 0

    def is_undo_allowed(self) -> bool:
        # Every unmarked commit in a restored graph must be that of its job.
        return False

    def create_unique_name(self) -> str:
        self._sequence_number += 1
        return f"{self.name}-{self._sequence_number}"

    def change_role(self) -> None:
        user = self.random.choice(RESTRICTED_USERS)
        path = f"/roles?name={user}"
        if self.draw_chance(0.2):
            exchange = self.http.send_request("DELETE", path, None, None, ADMIN_TIMEOUT_SECONDS)
            self.record_request(RoleChange(exchange, user, None))
            return
        graphs = self.random.sample(ACCESS_GRAPHS, self.random.randrange(4))
        role = Role(VERSION_PREFIX + self.create_unique_name(), tuple(graphs), tuple(graphs[:2]))
        definition = {
            "users": [user],
            "read": [role.version, *(graph[1:-1] for graph in role.read_graphs)],
            "write": [graph[1:-1] for graph in role.write_graphs],
        }
        headers = {"Content-Type": "application/json"}
        exchange = self.http.send_request(
            "PUT", path, json.dumps(definition), headers, ADMIN_TIMEOUT_SECONDS
        )
        self.record_request(RoleChange(exchange, user, role))

    def use_role(self) -> None:
        user, graph = self.random.choice(RESTRICTED_USERS), self.random.choice(ACCESS_GRAPHS)
        subject, value = f"<urn:s:{self.random.randrange(2)}x>", str(self.random.randrange(3))
        quad = subject, ACCESS_PREDICATE, value, graph
        kind = self.random.choices(
            ["roles", "session", "query", "data", "conditional", "upload"], [2, 2, 4, 3, 2, 0.1]
        )[0]
        if kind in ("roles", "session"):
            user = ADMIN_USER if kind == "roles" else user
            self.record_request(
                RoleRead(self.http.send_request("GET", f"/{kind}", user=user), user)
            )
        elif kind == "query":
            self.run_query(Basic(("?x", ACCESS_PREDICATE, "?n", "?y")), user=user)
        elif kind == "upload":
            quads = NewTermQuads(graph, f"v{int(time.time() / 2)}x", 1500)
            self.run_upload("PUT", graph, quads, user)
        else:
            marker = self.create_marker(graph)
            old = subject, ACCESS_PREDICATE, "?n", graph
            operations: list[Operation] = [Modify([old], [], Basic(old))] * (kind == "conditional")
            operations.append(Data("INSERT", [quad, marker]))
            self.run_write(Write("restricted", operations, marker, user=user))

    def change_binding(self) -> None:
        is_bound = self.draw_chance(0.6)
        path = f"/shapes?shapes={REBOUND_SHAPES}"
        path += f"&{format_graph_parameter(REBOUND_GRAPH)}" * is_bound
        method = "PUT" if is_bound else "DELETE"
        exchange = self.http.send_request(method, path, timeout_seconds=ADMIN_TIMEOUT_SECONDS)
        self.record_request(BindingChange(exchange, is_bound))

    def use_binding(self) -> None:
        kind = self.random.choice(
            ["INSERT", "INSERT", "DELETE", "DELETE", "query", "query", "list"]
        )
        if kind == "list":
            self.record_request(BindingRead(self.http.send_request("GET", "/shapes")))
        elif kind == "query":
            self.run_query(Basic(("?x", SINGLE, "?n", REBOUND_GRAPH)))
        else:
            quad = "<urn:s:0x>", SINGLE, str(self.random.randrange(2)), REBOUND_GRAPH
            self.run_update("rebound", Data(kind, [quad]))

    def run_job(self) -> None:
        defaults = {"restore": 6, "export": 1, "backup": 0.5, "incremental-backup": 0.5}
        weights = [self.settings.weights.get(kind, weight) for kind, weight in defaults.items()]
        kind = self.random.choices(list(defaults), weights)[0]
        if kind == "restore":
            self._restore_graph()
        elif kind == "incremental-backup":
            self._follow_job(self._start_job("backup", ARCHIVE_LOCATION, ""))
        else:
            selection = f"&{format_graph_parameter(SMALL_GRAPH)}" * (kind == "export")
            self._follow_job(
                self._start_job(kind, f"{kind}-{self.create_unique_name()}", selection)
            )

    def _restore_graph(self) -> None:
        """Edits the graph before and after its only restore, so that each commit has an effect."""
        if not self._graph_indexes:
            return
        graph_index = self._graph_indexes[0]
        graph = get_restored_graph(graph_index)
        edit = [
            Data("DELETE", list_backup_quads(graph_index)[:1]),
            Data("INSERT", [("<urn:edited>", CODE, "<urn:edited-code>", graph)]),
        ]
        if not self.run_update("edit", *edit).is_successful():
            return
        self._graph_indexes.pop(0)
        location = get_initial_backup_location(self._process_index)
        job = self._start_job("restore", location, f"&{format_graph_parameter(graph)}")
        job.graph_index = graph_index
        self._follow_job(job, edit if self.draw_chance(0.25) else None)
        self.run_update("edit", *edit)

    def _start_job(self, kind: str, location: str, parameters: str) -> Job:
        path = f"/jobs/{kind}?location={self.settings.get_location(location)}{parameters}"
        path = add_parameter(path, "outage-timeout", self.random.choice([None, None, 1, 3]))
        exchange = self.http.send_request("POST", path, timeout_seconds=ADMIN_TIMEOUT_SECONDS)
        job = Job(exchange, kind, location)
        self.record_request(job)
        if exchange.is_successful():
            job.states.append(json.loads(exchange.body))
        return job

    def _follow_job(self, job: Job, concurrent_edit: list[Data] | None = None) -> None:
        if not job.states:
            return
        job_id = job.states[0]["id"]
        cancellation_time = job.exchange.end + self.random.expovariate(2)
        is_cancelling = self.draw_chance(0.35)
        deadline = min(job.exchange.end + JOB_TIMEOUT_SECONDS, self.shared.deadline + 20)
        while job.states[-1]["status"] == "running" and time.monotonic() < deadline:
            time.sleep(0.05)
            if concurrent_edit:
                self.run_update("edit", *concurrent_edit)
            if is_cancelling and time.monotonic() > cancellation_time:
                exchange = self.http.send_request("DELETE", f"/jobs?id={job_id}")
                job.cancellations.append(exchange)
                is_cancelling = exchange.status == 503 and self.draw_chance(0.5)
                if exchange.status == 200:
                    job.states.append(json.loads(exchange.body))
            listing = self.http.send_request("GET", "/jobs")
            if listing.status == 200:
                states = [state for state in json.loads(listing.body) if state["id"] == job_id]
                if not states:
                    return
                job.states += states
