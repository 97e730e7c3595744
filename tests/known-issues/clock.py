"""Wall clocks that a test can set, and reads by time."""

import signal
import time
import uuid
from collections.abc import Callable
from datetime import datetime, timezone
from pathlib import Path

from harness import require_settled
from node import Node, Response
from preconditions import require_condition, run_command, wait_until

CLOCK_STEP_SECONDS = 5


class FakeClock:
    """Applies libfaketime to the later starts of a node. Its monotonic clock is unchanged."""

    def __init__(self, node: Node, directory: Path) -> None:
        libraries = list(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        require_condition(bool(libraries), "libfaketime is not installed")
        self._offset_path = directory / f"{node.host}.offset"
        self.set_offset(0)
        node.environment |= {
            "LD_PRELOAD": str(libraries[0]),
            "FAKETIME_TIMESTAMP_FILE": str(self._offset_path),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "NO_FAKE_STAT": "1",
        }

    def set_offset(self, offset_seconds: int) -> None:
        """Takes effect within a second."""
        temporary_path = self._offset_path.with_suffix(".tmp")
        temporary_path.write_text(f"{offset_seconds:+d}\n")
        temporary_path.replace(self._offset_path)


def simulate_reboot(directory: Path) -> None:
    """Gives later processes of this test's mount namespace another boot ID."""
    boot_id = uuid.uuid4()
    path = directory / f"{boot_id}.boot_id"
    path.write_text(f"{boot_id}\n")
    run_command("mount", "--bind", path, "/proc/sys/kernel/random/boot_id")


def format_current_time(offset_seconds: float = 0) -> str:
    instant = datetime.fromtimestamp(time.time() + offset_seconds, timezone.utc)
    return instant.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def count_statements_at(node: Node, snapshot: str) -> Response:
    """Retries while the node is unavailable. With status 200, the body is the count."""
    responses = []

    def send_query() -> bool:
        query = "SELECT (COUNT(*) AS ?count) { ?s ?p ?o }"
        responses.append(node.send_query(query, query_string=f"snapshot={snapshot}"))
        return 200 <= responses[-1].status < 500

    require_condition(wait_until(send_query, 60), f"the node is unavailable: {responses[-1]}")
    response = responses[-1]
    return response._replace(body=response.body.split()[1]) if response.status == 200 else response


def assert_count_or_refusal(node: Node, snapshot: str, count: int, permits_refusal: bool) -> None:
    response = count_statements_at(node, snapshot)
    is_refused = response.status == 400 and permits_refusal
    assert is_refused or response.body == str(count), f"expected {count} statements: {response}"


def check_steps_between_restarts(
    node: Node, clock: FakeClock, is_control: bool, handle_stop: Callable[[], None] = lambda: None
) -> None:
    """Sets the clock back during one stop of a running node, and corrects it during another."""

    def restart_node(offset_seconds: int) -> None:
        node.stop_process(signal.SIGTERM)
        handle_stop()
        clock.set_offset(offset_seconds)
        time.sleep(CLOCK_STEP_SECONDS)
        node.start_process()
        require_settled([node])

    node.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    restart_node(0 if is_control else -CLOCK_STEP_SECONDS)
    read_time = format_current_time()
    time.sleep(2)
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 2 }")
    restart_node(0)

    assert_count_or_refusal(node, read_time, 1, permits_refusal=not is_control)


def commit_around_time(node: Node) -> str:
    """Inserts two statements, and returns a time between their commits."""
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    time.sleep(2)
    read_time = format_current_time()
    time.sleep(2)
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 2 }")
    return read_time


def correct_clock_after_reboot(
    node: Node, clock: FakeClock, directory: Path, offset_seconds: int
) -> None:
    """Reboots with a hardware clock that is `offset_seconds` ahead, and then corrects the clock."""
    node.stop_process(signal.SIGTERM)
    simulate_reboot(directory)
    clock.set_offset(offset_seconds)
    node.start_process()
    require_settled([node])
    time.sleep(2)
    clock.set_offset(0)
    time.sleep(offset_seconds + 3)
