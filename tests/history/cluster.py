"""The nodes of one run, with their devices, clocks and proxy."""

import json
import random
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from clock import FakeClock
from http_client import HttpClient
from loop_device import LoopDevice
from node import Node
from peer_proxy import PeerProxy
from preconditions import require_condition, run_command, wait_until
from record import RESTRICTED_USERS, Exchange, Settings

SETTLE_TIMEOUT_SECONDS = 180
SEED_COUNT = 3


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

    def start_empty_node(self) -> Node:
        """Returns the only node of another cluster, which can read the shared storage."""
        host = get_host(len(self.created_nodes))
        node = self._create_node([host], ["--replication-factor", "1", "--memory", "800m"])
        node.start_process()
        self._initialize_cluster([node])
        return node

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

    def find_leader(self) -> Node | None:
        address = (self.fetch_status() or {}).get("leader")
        return next((node for node in self.nodes if node.address == address), None)

    def wait_until_settled(self, timeout_seconds: float = SETTLE_TIMEOUT_SECONDS) -> bool:
        return wait_until(lambda: all(node.is_settled() for node in self.nodes), timeout_seconds)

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
            "--backup-roots": str(settings.get_storage_path()),
            "--retention": f"{settings.retention}s",
            "--load-timeout": "20s",
            "--memory": settings.memory,
        }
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
