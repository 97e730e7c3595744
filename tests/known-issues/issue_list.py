"""Compares the table of known issues in README.md with the expected failures."""

import re
import sys
from collections.abc import Sequence
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
TABLE_HEADER_LINE_COUNT = 2


def read_rows() -> list[str]:
    readme = (PROJECT_DIRECTORY / "README.md").read_text(encoding="utf-8")
    section = readme.partition("\n## Known issues\n")[2].partition("\n## ")[0]
    return re.findall(r"^\|.*", section, re.MULTILINE)[TABLE_HEADER_LINE_COUNT:]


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
            messages.append(f"README.md: the last column must name an expected failure: {row}")
    for name in sorted(expected_names - listed_names):
        messages.append(f'README.md: "Known issues" has no row for test_{name}.py')
    return messages


if __name__ == "__main__":
    mismatches = find_mismatches([path.stem for path in Path(__file__).parent.glob("test_*.py")])
    sys.exit("\n".join(mismatches) or 0)
