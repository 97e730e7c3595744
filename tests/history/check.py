#!/usr/bin/env python3
"""Checks a record that run.py has saved."""

import argparse
import gc
import pickle
import sys
from collections import Counter, defaultdict
from pathlib import Path

from admin_checks import check_bindings, check_jobs, check_roles
from archive_checks import check_archived_history
from held_checks import check_held_loads
from history import History
from planted_errors import PLANTERS
from read_checks import ReadChecker
from record import Record
from write_checks import WriteChecker


def check_record(record: Record) -> History:
    # Automatic collections would traverse millions of long-lived statements again and again.
    gc.collect()
    gc.disable()
    history = History(record)
    if not history.is_feed_complete():
        history.report_violation("the feed ended early, perhaps after an outage beyond --retention")
        return history
    write_checker = WriteChecker(history)
    write_checker.check_writes()
    ReadChecker(history).check_reads()
    check_archived_history(history)
    check_roles(history)
    check_bindings(history)
    check_held_loads(history, write_checker.commits_by_owner)
    check_jobs(history, write_checker.commits_by_owner)
    return history


def check_and_print(record: Record) -> list[str]:
    """Returns the violations."""
    history = check_record(record)
    counts_by_kind: dict[str, dict[int, int]] = defaultdict(dict)
    for (kind, status), count in sorted(history.status_counts.items()):
        counts_by_kind[kind][status] = count
    print("statuses:", dict(counts_by_kind))
    print("cases:", dict(sorted(history.case_counts.items())))
    print("message faults:", dict(Counter(each.split()[1] for each in record.message_faults)))
    for message, count in history.error_counts.most_common(40):
        print("response:", count, message)
    for violation in history.violations[:40]:
        print("VIOLATION", violation)
    print(
        f"{history.status_counts.total()} requests, {len(history.commits)} commits,"
        f" {len(record.faults)} faults, {len(record.message_faults)} message faults,"
        f" {len(history.violations)} violations"
    )
    return history.violations


def count_missed_errors(data: bytes, known_violations: set[str]) -> int:
    missed_count = 0
    for plant_error in PLANTERS:
        record = pickle.loads(data)
        try:
            plant_error(record)
        except StopIteration:
            print(f"{plant_error.__name__}: skipped, the record has no suitable request")
            continue
        found = [each for each in check_record(record).violations if each not in known_violations]
        print(f"{plant_error.__name__}:", found[0][:100] if found else "MISSED", flush=True)
        missed_count += not found
    return missed_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="a record.pickle")
    parser.add_argument("--plant", action="store_true", help="also check that planted errors show")
    arguments = parser.parse_args()
    data = arguments.record.read_bytes()
    violations = check_and_print(pickle.loads(data))
    missed_count = count_missed_errors(data, set(violations)) if arguments.plant else 0
    return int(bool(violations or missed_count))


if __name__ == "__main__":
    sys.exit(main())
