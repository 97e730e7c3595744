"""What the clients of one run sent and received. Times are those of time.monotonic."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from model import Quad
from s3_mock import ROOT_LOCATION
from sparql import Data, Operation, Pattern

CONNECT_FAILED = 0
CONNECTION_BROKEN = -1
ADMIN_USER = "admin"
RESTRICTED_USERS = ["user0", "user1"]
NAME_PREFIX = "name-"

SnapshotReference = int | str | None
"""A timestamp, a name, a time, or None for the current snapshot."""


@dataclass
class Settings:
    """The fields are the options of run.py."""

    launcher: Path
    work_directory: Path
    node_count: int
    zone_count: int
    memory: str
    server_options: str
    retention: int
    preload: int
    duration: int
    seed: int
    process_count: int
    thread_count: int
    think_time: float
    large_interval: float
    features: list[str]
    weights: dict[str, float]
    faults: list[str]
    late_interval: float
    late_methods: list[str]
    s3_fault_probability: float | None = None
    restore_faults: list[str] = field(default_factory=list)
    standby_faults: list[str] = field(default_factory=list)

    def get_location(self, name: str = "") -> str:
        """Returns the location at which the nodes access get_storage_path(name)."""
        if self.s3_fault_probability is None:
            return str(self.get_storage_path(name))
        return f"{ROOT_LOCATION}/{name}".rstrip("/")

    def get_storage_path(self, name: str = "") -> Path:
        return self.work_directory / "storage" / name

    def get_secret_path(self, name: str = "") -> Path:
        return self.work_directory / "secrets" / name

    def get_address_list_path(self) -> Path:
        return self.work_directory / "addresses"


@dataclass
class Exchange:
    """One request and its response. The exit of a command is mapped to an HTTP status."""

    address: str
    path: str
    start: float
    end: float = 0
    status: int = CONNECT_FAILED
    timestamp: int = 0
    body: str = ""

    def is_successful(self) -> bool:
        return self.status // 100 == 2

    def is_unknown(self) -> bool:
        return self.status in (CONNECTION_BROKEN, 504)

    def is_transient(self) -> bool:
        return self.is_unknown() or self.status in (CONNECT_FAILED, 503)

    def __repr__(self) -> str:
        return (
            f"({self.address} {self.start:.2f}-{self.end:.2f} {self.path[:150]}: {self.status}"
            f" at {self.timestamp} {self.body[:250]!r})"
        )


@dataclass(eq=False)
class Write:
    """The marker is a statement that no other write adds, and so identifies the commit."""

    kind: str
    operations: list[Operation]
    marker: Quad | None
    base: int | None = None
    key: str | None = None
    user: str = ADMIN_USER
    is_large: bool = False
    attempts: list[Exchange] = field(default_factory=list)
    commit_message: str | None = None

    def has_reads(self) -> bool:
        return not all(isinstance(operation, Data) for operation in self.operations)

    def get_start(self) -> float:
        return min(attempt.start for attempt in self.attempts)

    def __repr__(self) -> str:
        text = " ; ".join(
            repr(operation) if self.is_large else operation.format_text()
            for operation in self.operations
        )
        return f"{self.kind} key={self.key} user={self.user} {text[:700]} {self.attempts}"


@dataclass(eq=False)
class Request:
    """A request with a single attempt."""

    exchange: Exchange


@dataclass(eq=False)
class Undo(Request):
    commit: int


class ArchivedUndo(Undo):
    """Its commit follows the start of the archive."""


@dataclass(eq=False)
class Revert(Request):
    graph: str
    target: int | str


@dataclass(eq=False)
class HeldLoad(Request):
    """The exchange holds the load. The write has the publications that were not refused."""

    write: Write
    graph: str
    previews: list[Exchange] = field(default_factory=list)
    patches: list[Exchange] = field(default_factory=list)
    false_assertions: list[Exchange] = field(default_factory=list)
    refusals: list[Exchange] = field(default_factory=list)
    aborts: list[Exchange] = field(default_factory=list)


@dataclass(eq=False)
class Read(Request):
    snapshot: SnapshotReference


@dataclass(eq=False)
class Query(Read):
    pattern: Pattern
    has_inference: bool = False
    user: str = ADMIN_USER


@dataclass(eq=False)
class DryRun(Read):
    operations: list[Operation]


@dataclass(eq=False)
class GraphRead(Read):
    graph: str


@dataclass(eq=False)
class ChangeRead(Read):
    """A request to /diff or to /changes. A subject or predicate of None is a wildcard."""

    source: int | str
    subject: str | None
    predicate: str | None
    graph: str
    is_diff: bool


class ArchivedChangeRead(ChangeRead):
    """Its source follows the start of the archive."""


@dataclass(eq=False)
class CommitRead(Read):
    """A request to /commits, after the start of the archive. A filter of None is a wildcard."""

    after: int | str
    subject: str | None
    predicate: str | None
    graph: str
    user: str | None
    limit: int


@dataclass(eq=False)
class NameCreation(Read):
    name: str


@dataclass(eq=False)
class NameDrop(Request):
    name: str


@dataclass(frozen=True)
class Role:
    """The version is unique, and is stored as a read grant on a graph that does not exist."""

    version: str
    read_graphs: tuple[str, ...]
    write_graphs: tuple[str, ...]


@dataclass(eq=False)
class RoleChange(Request):
    """Each restricted user has the role of the same name. A role of None is a removal."""

    user: str
    role: Role | None


@dataclass(eq=False)
class RoleRead(Request):
    """GET /session of user, or GET /roles."""

    user: str


@dataclass(eq=False)
class BindingChange(Request):
    is_bound: bool


class BindingRead(Request):
    """GET /shapes."""


@dataclass(eq=False)
class Job(Request):
    """The exchange starts the job. No other job restores the graph with graph_index."""

    kind: str
    location: str
    graph_index: int | None = None
    states: list[dict[str, Any]] = field(default_factory=list)
    """The job as successive responses described it."""
    cancellations: list[Exchange] = field(default_factory=list)
    is_output_complete: bool | None = None
    """Whether an unshared location has a backup or _SUCCESS at the end of the run."""

    def get_last_state(self) -> dict[str, Any]:
        return self.states[-1] if self.states else {"status": "unknown", "problem": ""}


@dataclass
class Dump:
    """N-Quads that must equal one snapshot, or one graph of it."""

    description: str
    timestamp: int
    text: str
    graph: str = "*"


@dataclass
class FeedPage:
    after: int
    exchange: Exchange


@dataclass
class Record:
    settings: Settings
    setup_timestamp: int
    wall_clock_offset: float
    requests: list[Write | Request] = field(default_factory=list)
    raw_feed: list[FeedPage] = field(default_factory=list)
    net_feed: list[FeedPage] = field(default_factory=list)
    dumps: list[Dump] = field(default_factory=list)
    faults: list[str] = field(default_factory=list)
    message_faults: list[str] = field(default_factory=list)
    violations: list[str] = field(default_factory=list)
    """Those that the run itself has detected, such as the exit of a node."""
