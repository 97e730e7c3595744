#!/usr/bin/env python3
"""Shows that the checker accepts a valid history and detects a violation of each promise in it."""

import unittest

from check import Checker
from history import MARKER_GROUP, Attempt, Exchange, Failure, Fault, Patch, Read, Record, Write

GROUP = "group0"
FIRST_ROW = "<a>\t<b>"
SECOND_ROW = "<b>\t<c>"


class CheckerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.records: list[Record] = []
        self.load = self.add_commit("<load>", 10, [FIRST_ROW, SECOND_ROW], [])
        self.scan = self.add_read(GROUP, "predicate", 12, [FIRST_ROW, SECOND_ROW])
        self.join = self.add_read(GROUP, "join", 14, ["<a>\t<b>\t<c>"])
        self.distinct = self.add_read(GROUP, "distinct", 16, ["<b>", "<c>"])
        self.insert = self.add_commit("<insert>", 20, [FIRST_ROW], [])
        self.add_commit("<delete>", 30, [], [FIRST_ROW], base_snapshot=20)
        self.later_scan = self.add_read(GROUP, "predicate", 32, [SECOND_ROW])
        markers = ["<load>\t1", "<insert>\t1", "<delete>\t1"]
        self.final_read = self.add_read(MARKER_GROUP, "predicate", 40, markers)

    def add_commit(
        self,
        write_id: str,
        timestamp: int,
        added_rows: list[str],
        retracted_rows: list[str],
        base_snapshot: int | None = None,
    ) -> Exchange:
        adds = {GROUP: added_rows, MARKER_GROUP: [f"{write_id}\t1"]}
        exchange = Exchange(0, timestamp, timestamp + 1, 204, timestamp, "")
        self.records += [
            Write(write_id, "update", adds, {GROUP: retracted_rows}, base_snapshot),
            Attempt(write_id, exchange),
            Patch(timestamp, adds, {GROUP: retracted_rows}),
        ]
        return exchange

    def add_read(self, group: str, access_path: str, timestamp: int, rows: list[str]) -> Exchange:
        body = "\n".join(["header", *rows])
        exchange = Exchange(0, timestamp, timestamp + 1, 200, timestamp, body)
        self.records.append(Read(group, access_path, [], None, exchange))
        return exchange

    def assert_violations(self, *expected_names: str) -> None:
        violations = Checker(self.records).find_violations()
        self.assertEqual({name for name in violations if violations[name]}, set(expected_names))

    def test_accepts_valid_history(self) -> None:
        self.assert_violations()

    def test_detects_lost_commit(self) -> None:
        self.final_read.body = self.final_read.body.replace("<insert>\t1\n", "")
        self.assert_violations("durability", "snapshot_contents")

    def test_detects_partial_commit(self) -> None:
        self.scan.body = f"header\n{FIRST_ROW}"
        self.assert_violations("snapshot_contents")

    def test_detects_retracted_row(self) -> None:
        self.later_scan.body = self.scan.body
        self.assert_violations("snapshot_contents")

    def test_detects_stale_snapshot(self) -> None:
        self.later_scan.body, self.later_scan.timestamp = self.scan.body, 20
        self.assert_violations("real_time_order")

    def test_detects_commit_below_observed_snapshot(self) -> None:
        self.distinct.timestamp = 20
        self.assert_violations("real_time_order")

    def test_detects_second_term_id_in_join(self) -> None:
        self.join.body = "header"
        self.assert_violations("snapshot_contents")

    def test_detects_second_term_id_in_distinct(self) -> None:
        self.distinct.body += "\n<b>"
        self.assert_violations("snapshot_contents")

    def test_detects_missed_conflict(self) -> None:
        Checker(self.records).writes["<delete>"].base_snapshot = 12
        self.assert_violations("conflicts")

    def test_detects_conflict_between_adds(self) -> None:
        self.records.append(Write("<aborted>", "insert", {GROUP: [FIRST_ROW]}, {}, None))
        self.records.append(Attempt("<aborted>", Exchange(0, 19, 22, 409, 0, "")))
        self.assert_violations("conflicts")

    def test_detects_applied_refusal(self) -> None:
        self.insert.status = 503
        self.assert_violations("refusals")

    def test_accepts_applied_timeout(self) -> None:
        self.insert.status = 504
        self.assert_violations()

    def test_detects_commit_without_majority(self) -> None:
        self.records.append(Fault("pause:majority", [1, 2], 19, 22, True))
        self.assert_violations("minority_refusal")

    def test_detects_second_commit_of_key(self) -> None:
        self.add_commit("<insert>", 50, [FIRST_ROW], [])
        self.assert_violations("idempotency")

    def test_detects_missing_patch(self) -> None:
        self.records.remove(Checker(self.records).feed[1])
        self.assert_violations("change_feed")

    def test_detects_internal_error(self) -> None:
        self.load.status = 500
        self.assert_violations("service")

    def test_detects_failed_recovery(self) -> None:
        self.records.append(Failure("/health is not 200"))
        self.assert_violations("service")


if __name__ == "__main__":
    unittest.main()
