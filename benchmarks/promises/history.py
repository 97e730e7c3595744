"""The records of a client history, and their files. Times are from the host's monotonic clock."""

import gzip
import json
import threading
from dataclasses import dataclass
from pathlib import Path

# Statements by group. A group determines predicate and graph, so a statement is "subject\tobject".
Statements = dict[str, list[str]]

# Every write adds one statement to this group, whose subject is the write's ID.
MARKER_GROUP = "markers"
STATUS_UNKNOWN = 0
STATUS_NOT_SENT = 1


def is_success(status: int) -> bool:
    return 200 <= status < 300


@dataclass(slots=True)
class Write:
    """An update or a load, recorded before its first attempt."""

    write_id: str
    kind: str
    adds: Statements
    retractions: Statements
    base_snapshot: int | None


@dataclass(slots=True)
class Exchange:
    """One request and its response. `timestamp` is the Nunatak-Snapshot header, or 0."""

    node_index: int
    start_time: float
    end_time: float
    status: int
    timestamp: int
    body: str


@dataclass(slots=True)
class Attempt:
    write_id: str
    exchange: Exchange


@dataclass(slots=True)
class Read:
    group: str
    access_path: str
    terms: list[str]
    requested_snapshot: int | None
    exchange: Exchange


@dataclass(slots=True)
class Patch:
    """One commit as the change feed lists it."""

    timestamp: int
    adds: Statements
    retractions: Statements


@dataclass(slots=True)
class Fault:
    kind: str
    node_indexes: list[int]
    start_time: float
    end_time: float
    stops_majority: bool


@dataclass(slots=True)
class Failure:
    """An unexpected process exit, a recovery timeout or a failed `nunatak check`."""

    message: str


Record = Write | Attempt | Read | Patch | Fault | Failure
RECORD_TYPES = {record_type.__name__: record_type for record_type in Record.__args__}


class HistoryWriter:
    """Appends records to the history file of one process. Thread-safe."""

    def __init__(self, directory: Path, name: str) -> None:
        self._file = gzip.open(directory / f"{name}.history.gz", "wt", compresslevel=1)
        self._lock = threading.Lock()

    def append(self, record: Record) -> None:
        line = json.dumps(
            [type(record).__name__, record],
            default=lambda value: [getattr(value, name) for name in value.__slots__],
        )
        with self._lock:
            self._file.write(line + "\n")

    def close(self) -> None:
        self._file.close()


def read_history(directory: Path) -> list[Record]:
    records = []
    for path in sorted(directory.glob("*.history.gz")):
        with gzip.open(path, "rt") as lines:
            for line in lines:
                type_name, values = json.loads(line)
                record_type = RECORD_TYPES[type_name]
                if record_type in (Attempt, Read):
                    values[-1] = Exchange(*values[-1])
                records.append(record_type(*values))
    return records
