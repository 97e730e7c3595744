"""Runs a standby under faults of its own, and records its exports, which must be snapshots."""

import copy
import json
import random
import time
from dataclasses import asdict
from pathlib import Path
from threading import Event, Thread
from typing import Any

from admin_client import ARCHIVE_LOCATION
from client import UPDATE_TYPE
from cluster import Cluster, require_success
from faults import FaultInjector
from http_client import HttpClient
from preconditions import require_condition, wait_until
from record import Dump, Record, Settings

UPDATE_HEADERS = {"Content-Type": UPDATE_TYPE}
MARKER_UPDATE = "INSERT DATA { <urn:promoted> <urn:marker> 'a term of the standby' }"


class StandbySettings(Settings):
    def get_address_list_path(self) -> Path:
        return self.work_directory / "standby-addresses"


class Standby:
    def __init__(self, primary: Cluster, record: Record) -> None:
        """Starts three nodes, which share the proxy and the credentials of the primary."""
        settings = primary.settings
        require_condition("jobs" in settings.features, "a standby needs the feature jobs")
        # That fault unmounts the storage, which the standby would keep busy.
        require_condition("power-loss-all" not in settings.faults, "omit power-loss-all")
        self._cluster = cluster = copy.copy(primary)
        cluster.settings = StandbySettings(**asdict(settings))
        cluster.settings.faults, cluster.settings.seed = settings.standby_faults, settings.seed + 1
        cluster.nodes, cluster.http = [], HttpClient(cluster.settings)
        cluster.replace_cluster(3)
        self._record = record
        self._injector = FaultInjector(cluster, record)
        self._stop_event = Event()
        self._threads = [Thread(target=self._run_faults), Thread(target=self._read_snapshots)]

    def start_following(self) -> None:
        path = f"/standby/follow?location={self._cluster.settings.get_location(ARCHIVE_LOCATION)}"
        # The archive may still lack its first record.
        wait_until(lambda: self._cluster.http.retry_request("POST", path).is_successful(), 60)
        require_condition(wait_until(lambda: bool(self._fetch_report()), 60), "no standby")
        # Further faults could prolong the restore beyond the workload.
        self._injector.run_fault_and_recover(random.choice(self._cluster.settings.faults))
        has_snapshot = wait_until(lambda: bool(self._fetch_report().get("snapshot")), 180)
        require_condition(has_snapshot, f"the standby has no snapshot: {self._fetch_report()}")
        for thread in self._threads:
            thread.daemon = True
            thread.start()

    def promote_cluster(self, archived_timestamp: int) -> None:
        """Continues the faults meanwhile. No commit up to archived_timestamp may be lost."""
        http = HttpClient(self._cluster.settings)
        self._stop_event.set()
        self._threads[1].join()
        require_success(http.retry_request("POST", "/standby/promote"))
        is_promoted = wait_until(lambda: self._fetch_report().get("mode") == "primary", 180)
        self._threads[0].join()
        wait_until(lambda: bool(self._fetch_report()), 60)
        print("promotion:", report := self._fetch_report(), flush=True)
        if not is_promoted or report["snapshot"] < archived_timestamp:
            self._record.violations.append(f"not promoted with {archived_timestamp}: {report}")
            return
        text = require_success(http.retry_request("GET", "/export")).body
        self._record.dumps.append(Dump("the promoted standby", report["snapshot"], text))
        write = http.retry_request("POST", "/update", MARKER_UPDATE, UPDATE_HEADERS)
        self._cluster.wait_until_settled()
        if (problem := self._cluster.find_inconsistency()) or write.timestamp <= report["snapshot"]:
            self._record.violations.append(f"the promoted standby is wrong: {problem} {write}")
        for node in self._cluster.nodes:
            node.stop_process()

    def _fetch_report(self) -> dict[str, Any]:
        return dict((self._cluster.fetch_status() or {}).get("standby") or {})

    def _run_faults(self) -> None:
        """The last fault begins after the stop, and so hits the promotion."""
        kinds, is_last = self._cluster.settings.faults, False
        while not is_last:
            is_last = self._stop_event.wait(random.uniform(3, 10))
            self._injector.run_fault_and_recover(random.choice(kinds))

    def _read_snapshots(self) -> None:
        http, newest_timestamp = HttpClient(self._cluster.settings), 0
        while not self._stop_event.is_set():
            listing = http.send_request("GET", "/snapshots")
            names = json.loads(listing.body)["snapshots"] if listing.status == 200 else []
            named = random.choice(names) if names and random.random() < 0.3 else None
            path = f"/export?snapshot={named['name']}" if named else "/export"
            export = http.send_request("GET", path, timeout_seconds=20)
            if export.status == 200:
                dump = Dump(f"the standby's {path}", export.timestamp, export.body)
                self._record.dumps.append(dump)
                if not named and export.timestamp < newest_timestamp:
                    self._record.violations.append(f"the standby has gone back: {export}")
                newest_timestamp = max(newest_timestamp, 0 if named else export.timestamp)
            elif not named and not export.is_transient():
                self._record.violations.append(f"the standby has refused a read: {export}")
            write = http.send_request("POST", "/update", MARKER_UPDATE, UPDATE_HEADERS)
            if write.is_successful():
                self._record.violations.append(f"the standby has taken a write: {write}")
            time.sleep(1.5)
