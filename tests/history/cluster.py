"""The nodes of one run, with their devices, clocks and proxy."""

import json
import random
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import s3_server
from clock import FakeClock
from http_client import HttpClient
from loop_device import LoopDevice
from node import Node
from peer_proxy import PeerProxy
from preconditions import require_condition, run_command, wait_until
from record import RESTRICTED_USERS, Exchange, Settings

SETTLE_TIMEOUT_SECONDS = 180
SEED_COUNT = 3
REQUEST_COUNT_PATTERN = re.compile(r'^nunatak_rpc_requests_total{method="(.*)"} (.*)$', re.M)


def get_host(node_index: int) -> str:
    return f"127.0.0.{10 + node_index}"


def require_success(exchange: Exchange) -> Exchange:
    require_condition(exchange.is_successful(), f"a required request failed: {exchange}")
    return exchange


class Cluster:
    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        self.nodes: list[Node] = []
        """The current members."""
        self.created_nodes: list[Node] = []
        self.devices: dict[Node, LoopDevice] = {}
        self.clocks: dict[Node, FakeClock] = {}
        self.http = HttpClient(settings)
        self._request_counts: Counter[tuple[str, str]] = Counter()
        self._create_credentials()
        run_command(
            "nft",
            "add table ip faults;"
            " add chain ip faults input { type filter hook input priority 0; };"
            " add chain ip faults output { type nat hook output priority -100; }",
        )
        self.proxy = PeerProxy(settings) if settings.late_interval else None
        self._has_devices = any("power" in kind for kind in settings.faults)
        self.storage_device = LoopDevice(settings.get_storage_path()) if self._has_devices else None
        settings.get_storage_path().mkdir(exist_ok=True)
        self._s3_fault_flag_path = settings.work_directory / "s3-faults"
        if settings.s3_fault_probability is not None:
            self._start_s3_server()

    def set_injecting(self, is_injecting: bool) -> None:
        """Switches the faults of the proxy and of the S3 server."""
        if self.proxy:
            self.proxy.is_injecting = is_injecting
        if is_injecting:
            self._s3_fault_flag_path.touch()
        else:
            self._s3_fault_flag_path.unlink(missing_ok=True)

    def replace_cluster(self, node_count: int) -> None:
        """Stops all members, and makes the nodes of an empty cluster the members."""
        for node in self.nodes:
            node.stop_process()
        hosts = [get_host(len(self.created_nodes) + index) for index in range(node_count)]
        options = ["--replication-factor", str(min(3, node_count))]
        options += ["--memory", "800m"] if node_count == 1 else []
        self.nodes = [self._create_node(hosts[:SEED_COUNT], options[:]) for _ in hosts]
        for node in self.nodes:
            if self.proxy:
                self.proxy.add_node(node)
            node.start_process()
        self.publish_addresses()
        self._initialize_cluster(self.nodes)

    def start_cluster(self) -> None:
        for _ in range(self.settings.node_count):
            self.add_node()
        self._initialize_cluster(self.nodes)

    def add_node(self) -> None:
        settings = self.settings
        seeds = [node.host for node in self.nodes[:SEED_COUNT]]
        if len(self.created_nodes) < settings.node_count:
            seeds = [get_host(index) for index in range(min(SEED_COUNT, settings.node_count))]
        node = self._create_node(seeds, settings.server_options.split())
        if settings.zone_count:
            node.add_options("--zone", f"zone{self.get_zone(node)}")
        if self._has_devices:
            self.devices[node] = LoopDevice(node.data_directory.parent)
        if "clock" in settings.faults:
            self.clocks[node] = FakeClock(node, settings.work_directory)
        if self.proxy:
            self.proxy.add_node(node)
        node.start_process()
        self.nodes.append(node)
        self.publish_addresses()

    def get_zone(self, node: Node) -> int:
        return self.created_nodes.index(node) % self.settings.zone_count

    def publish_addresses(self) -> None:
        path = self.settings.get_address_list_path()
        temporary_path = path.with_suffix(".tmp")
        temporary_path.write_text(" ".join(node.address for node in self.nodes))
        temporary_path.replace(path)

    def fetch_status(self) -> Any:
        """Returns None if no node answers."""
        for node in random.sample(self.nodes, len(self.nodes)):
            exchange = HttpClient(self.settings, node.address).send_request("GET", "/status")
            if exchange.status == 200:
                return json.loads(exchange.body)
        return None

    def collect_request_counts(self) -> None:
        """Reads the nodes' counters, and lets the proxy aim at every method that is in use."""
        for node in self.nodes:
            exchange = HttpClient(self.settings, node.address).send_request(
                "GET", "/metrics", timeout_seconds=2
            )
            for method, count in REQUEST_COUNT_PATTERN.findall(exchange.body):
                key = node.host, method
                self._request_counts[key] = max(self._request_counts[key], int(float(count)))
        if self.proxy:
            self.proxy.add_methods(self.sum_request_counts())

    def sum_request_counts(self) -> Counter[str]:
        """Returns a lower bound for each method, since a restart resets a node's counters."""
        counts: Counter[str] = Counter()
        for (_, method), count in self._request_counts.items():
            counts[method] += count
        return +counts

    def find_inconsistency(self, query_string: str = "") -> Exchange | None:
        """Returns the response of POST /check if it fails or reports a problem."""
        result = self.http.retry_request("POST", f"/check{query_string}")
        return result if result.status != 200 or json.loads(result.body)["problems"] else None

    def find_leader(self) -> Node | None:
        address = (self.fetch_status() or {}).get("leader")
        return next((node for node in self.nodes if node.address == address), None)

    def wait_until_settled(self, timeout_seconds: float = SETTLE_TIMEOUT_SECONDS) -> bool:
        return wait_until(lambda: all(node.is_settled() for node in self.nodes), timeout_seconds)

    def _start_s3_server(self) -> None:
        """The server ends with the PID namespace."""
        settings = self.settings
        settings.get_secret_path("s3").write_text("mock-key\nmock-secret\n")
        arguments = [
            settings.get_storage_path(),
            self._s3_fault_flag_path,
            settings.s3_fault_probability,
        ]
        with (settings.work_directory / "s3.log").open("w") as log_file:
            command = [sys.executable, "-B", s3_server.__file__, *map(str, arguments)]
            subprocess.Popen(command, stdout=log_file)

    def _create_credentials(self) -> None:
        command: list[str | Path] = [self.settings.launcher, "credentials"]
        directory = self.settings.get_secret_path()
        run_command(*command, "create", directory, "--hosts", "localhost")
        for user in RESTRICTED_USERS:
            run_command(*command, "add-user", directory, user, "--role", "restricted")

    def _create_node(self, seed_hosts: Sequence[str], options: list[str]) -> Node:
        settings = self.settings
        defaults = {
            "--credentials": str(settings.get_secret_path("node")),
            "--https": "false",
            "--backup-roots": settings.get_location(),
            "--retention": f"{settings.retention}s",
            "--load-timeout": "20s",
            "--memory": settings.memory,
        }
        if settings.s3_fault_probability is not None:
            defaults["--s3-endpoint"] = f"http://{s3_server.HOST}:{s3_server.PORT}"
            defaults["--s3-credentials"] = str(settings.get_secret_path("s3"))
        for name, value in defaults.items():
            options += [] if name in options else [name, value]
        host = get_host(len(self.created_nodes))
        join_list = ",".join(f"{seed}:{Node.PORT}" for seed in seed_hosts)
        data_directory = settings.work_directory / host / "data"
        self.created_nodes.append(Node(settings.launcher, data_directory, host, join_list, options))
        return self.created_nodes[-1]

    def _initialize_cluster(self, nodes: Sequence[Node]) -> None:
        HttpClient(self.settings, nodes[0].address).retry_request("POST", "/init")
        timeout_seconds = SETTLE_TIMEOUT_SECONDS + 10 * len(nodes)
        is_settled = wait_until(lambda: all(node.is_settled() for node in nodes), timeout_seconds)
        require_condition(is_settled, f"the cluster did not start: {nodes[0].read_last_log_line()}")
