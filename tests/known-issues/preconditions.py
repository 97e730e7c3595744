"""Steps of a test whose failure says nothing about its bug."""

import subprocess
import time
from collections.abc import Callable
from pathlib import Path


class SetupError(Exception):
    """The test could not reach the state in which its bug shows."""


def require_condition(condition: bool, message: str) -> None:
    if not condition:
        raise SetupError(message)


def run_command(*arguments: str | Path) -> str:
    """Returns the standard output of a command that must succeed."""
    result = subprocess.run(arguments, capture_output=True, text=True)
    require_condition(result.returncode == 0, f"{arguments[0]} failed: {result.stderr!r}")
    return result.stdout


def wait_until(is_satisfied: Callable[[], bool], timeout_seconds: float) -> bool:
    """Returns whether is_satisfied became true within timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not is_satisfied():
        if time.monotonic() >= deadline:
            return False
        time.sleep(0.2)
    return True
