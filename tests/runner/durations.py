"""The recorded duration of each long job, which orders the queue and selects for --quick."""

from collections.abc import Mapping
from pathlib import Path

DURATIONS_PATH = Path(__file__).with_name("durations.txt")
# Shorter jobs are not recorded. A new job counts as this long.
DEFAULT_SECONDS = 15


def read_durations() -> dict[str, int]:
    rows = map(str.split, DURATIONS_PATH.read_text().splitlines())
    return {full_name: int(seconds) for full_name, seconds in rows}


def write_durations(durations: Mapping[str, int]) -> None:
    rows = [(name, seconds) for name, seconds in durations.items() if seconds > DEFAULT_SECONDS]
    DURATIONS_PATH.write_text("".join(f"{name} {seconds}\n" for name, seconds in sorted(rows)))
