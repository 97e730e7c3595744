"""Compares the documented known issues and limits with the expected failures."""

import re
import sys
from collections.abc import Sequence
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
TABLE_HEADER_LINE_COUNT = 2
HEADINGS_BY_PATH = {
    "docs/known-issues.md": "Known issues",
    "docs/guarantees.md": "Limits of the fault model",
}


def read_rows() -> list[str]:
    rows = []
    for path, heading in HEADINGS_BY_PATH.items():
        text = (PROJECT_DIRECTORY / path).read_text(encoding="utf-8")
        section = text.partition(f"# {heading}\n")[2].partition("\n## ")[0]
        rows += re.findall(r"^\|.*", section, re.MULTILINE)[TABLE_HEADER_LINE_COUNT:]
    return rows


def find_mismatches(test_names: Sequence[str]) -> list[str]:
    """Returns one message for each row without a test or "None: REASON", and vice versa."""
    expected_names = {name.removeprefix("test_") for name in test_names}
    listed_names: set[str] = set()
    messages = []
    for row in read_rows():
        test_cell = row.split("|")[-2].strip()
        row_names = set(re.findall(r"`(\w+)`", test_cell))
        listed_names |= row_names
        if not (row_names or test_cell.startswith("None: ")) or not row_names <= expected_names:
            messages.append(f"the last column must name an expected failure: {row}")
    for name in sorted(expected_names - listed_names):
        messages.append(f"docs/known-issues.md has no row for test_{name}.py")
    return messages


if __name__ == "__main__":
    mismatches = find_mismatches([path.stem for path in Path(__file__).parent.glob("test_*.py")])
    sys.exit("\n".join(mismatches) or 0)
