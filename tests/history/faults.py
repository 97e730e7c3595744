"""Injects one fault at a time. Each method inject_KIND undoes its fault, except for cut links."""

import fcntl
import os
import random
import shutil
import signal
import struct
import subprocess
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from cluster import Cluster
from node import Node
from peer_proxy import ADMIN_METHODS, PROXY_PORT
from preconditions import run_command, wait_until
from record import Record

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
DROP, RESET = "drop", "reject with tcp reset"
ALL_PACKETS = "meta l4proto tcp"


def cut_links(
    sources: Sequence[Node], targets: Sequence[Node], action: str, match: str = ALL_PACKETS
) -> None:
    if sources and targets:
        source_set, target_set = (
            ",".join(node.host for node in nodes) for nodes in (sources, targets)
        )
        selection = f"ip saddr {{ {source_set} }} ip daddr {{ {target_set} }}"
        run_command("nft", f"add rule ip faults input {selection} {match} {action}")


def partition_nodes(side: Sequence[Node], other_side: Sequence[Node], action: str = DROP) -> None:
    cut_links(side, other_side, action)
    cut_links(other_side, side, action)


def heal_links() -> None:
    run_command("nft", "flush chain ip faults input")


def shut_down_file_system(mount_point: Path) -> None:
    """Discards all data and metadata that has not been synced."""
    assert mount_point.is_mount(), f"{mount_point} is not a mount point"
    descriptor = os.open(mount_point, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    finally:
        os.close(descriptor)


def list_fault_kinds() -> list[str]:
    names = [name for name in vars(FaultInjector) if name.startswith("inject_")]
    return [name.removeprefix("inject_").replace("_", "-") for name in names]


class FaultInjector:
    def __init__(self, cluster: Cluster, record: Record) -> None:
        self._cluster = cluster
        self._record = record
        self._settings = cluster.settings
        self._random = random.Random(self._settings.seed)

    def run_faults(self, deadline: float) -> None:
        while time.monotonic() < deadline and self._settings.faults:
            self.run_fault_and_recover(self._random.choice(self._settings.faults))
            time.sleep(self._random.uniform(1, 5))

    def run_fault_and_recover(self, kind: str) -> None:
        self._run_fault(kind)
        heal_links()
        nodes = self._cluster.nodes
        if not wait_until(
            lambda: all(node.is_ready() or node.get_exit_status() for node in nodes), 120
        ):
            self._record.violations.append(f"not ready 120 s after {self._record.faults[-1]}")
        self.restart_exited_nodes()

    def restart_exited_nodes(self) -> None:
        for node in self._cluster.nodes:
            if (status := node.get_exit_status()) is not None:
                self._record.violations.append(
                    f"{node.host} exited with {status}: {node.read_last_log_line()}"
                )
                node.start_process()

    def inject_kill(self, node: Node, seconds: float) -> None:
        node.stop_process()
        time.sleep(seconds)
        node.start_process()

    def inject_terminate(self, node: Node, seconds: float) -> None:
        node.stop_process(signal.SIGTERM)
        time.sleep(seconds)
        node.start_process()

    def inject_rolling_restart(self, node: Node, seconds: float) -> None:
        for each in node, *self._list_others(node):
            self.inject_terminate(each, 0)
            each.wait_for_start()
            self._cluster.wait_until_settled(5)

    def inject_pause(self, node: Node, seconds: float) -> None:
        node.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        node.send_signal(signal.SIGCONT)

    def inject_slow(self, node: Node, seconds: float) -> None:
        deadline = time.monotonic() + seconds + 3
        while time.monotonic() < deadline:
            self.inject_pause(node, 0.07)
            time.sleep(0.005)

    def inject_kill_and_pause(self, node: Node, seconds: float) -> None:
        node.stop_process()
        time.sleep(self._random.random())
        other = self._list_others(node)[0]
        other.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        node.start_process()
        time.sleep(self._random.uniform(0, 3))
        other.send_signal(signal.SIGCONT)

    def inject_kill_all(self, node: Node, seconds: float) -> None:
        for each in self._cluster.nodes:
            each.send_signal(signal.SIGKILL)
        for each in self._cluster.nodes:
            each.stop_process()
            each.start_process()

    def inject_power_loss(self, node: Node, seconds: float) -> None:
        self._cut_power([node], includes_storage=False)
        time.sleep(seconds)
        node.start_process()

    def inject_power_loss_all(self, node: Node, seconds: float) -> None:
        """Restarts node last, so that the others may have to serve without it."""
        self._cut_power(self._cluster.nodes, includes_storage=True)
        others = self._list_others(node)
        for other in others:
            other.start_process()
        if self._random.random() < 0.5:
            wait_until(lambda: all(other.is_ready() for other in others), 20)
        node.start_process()

    def inject_isolate(self, node: Node, seconds: float) -> None:
        partition_nodes([node], self._list_others(node))
        time.sleep(seconds)

    def inject_reset(self, node: Node, seconds: float) -> None:
        partition_nodes([node], self._list_others(node), RESET)
        time.sleep(seconds)

    def inject_split(self, node: Node, seconds: float) -> None:
        others = self._list_others(node)
        count = self._random.randrange((len(others) + 1) // 2)
        partition_nodes([node, *others[:count]], others[count:])
        time.sleep(seconds)

    def inject_bridge(self, node: Node, seconds: float) -> None:
        """One node reaches both sides."""
        others = self._list_others(node)
        count = len(others) // 2
        partition_nodes([node, *others[: count - 1]], others[count:])
        time.sleep(seconds)

    def inject_zone(self, node: Node, seconds: float) -> None:
        nodes, get_zone = self._cluster.nodes, self._cluster.get_zone
        zone = [each for each in nodes if get_zone(each) == get_zone(node)]
        partition_nodes(zone, [each for each in nodes if each not in zone])
        time.sleep(seconds)

    def inject_one_way(self, node: Node, seconds: float) -> None:
        sources, targets = self._random.sample([[node], self._list_others(node)], 2)
        cut_links(sources, targets, DROP)
        time.sleep(seconds)

    def inject_one_way_calls(self, node: Node, seconds: float) -> None:
        """The connections that the other side has opened keep working."""
        sources, targets = self._random.sample([[node], self._list_others(node)], 2)
        match = f"tcp dport {{ {Node.PEER_PORT}, {PROXY_PORT} }}"
        cut_links(sources, targets, self._random.choice([DROP, RESET]), match)
        time.sleep(seconds)

    def inject_packet_loss(self, node: Node, seconds: float) -> None:
        cut_links(self._cluster.nodes, self._cluster.nodes, "numgen random mod 100 < 8 drop")
        time.sleep(seconds)

    def inject_flap(self, node: Node, seconds: float) -> None:
        for _ in range(6):
            target = self._random.choice([node, self._random.choice(self._cluster.nodes)])
            partition_nodes([target], self._list_others(target), self._random.choice([DROP, RESET]))
            time.sleep(self._random.uniform(0, 1.2))
            heal_links()
            time.sleep(self._random.uniform(0, 0.4))

    def inject_stall(self, node: Node, seconds: float) -> None:
        """Delays the fsyncs of the logs."""
        command = ["strace", "-qq", "-o", os.devnull, "-e", "trace=fsync,fdatasync"]
        seconds = self._random.choice([2, 5, 13])
        command += ["-e", f"inject=fsync,fdatasync:delay_enter={seconds}s"]
        for task in Path(f"/proc/{node.get_process_id()}/task").iterdir():
            with suppress(OSError):
                if (task / "comm").read_text().strip() in ("log-sync", "wal-sync"):
                    command += ["-p", task.name]
        with subprocess.Popen(command) as tracer:
            time.sleep(seconds)
            tracer.terminate()

    def inject_clock(self, node: Node, seconds: float) -> None:
        """The offset stays until the next fault of this kind."""
        for clock in self._cluster.clocks.values():
            clock.set_offset(0)
        # Nodes cache the offset, and only one clock may be wrong at a time.
        time.sleep(3)
        self._cluster.clocks[node].set_offset(self._random.choice([-3600, -20, -3, 3, 20, 3600]))

    def inject_wipe(self, node: Node, seconds: float) -> None:
        if self._cluster.wait_until_settled(10):
            node.stop_process()
            shutil.rmtree(node.data_directory)
            self._repair_node(node)

    def inject_wipe_two(self, node: Node, seconds: float) -> None:
        """Needs the replication factor 5."""
        if self._cluster.wait_until_settled(10):
            other = self._list_others(node)[0]
            for each in node, other:
                each.stop_process()
                shutil.rmtree(each.data_directory)
            other.start_process()
            self._repair_node(node)

    def inject_rollback(self, node: Node, seconds: float) -> None:
        if self._cluster.wait_until_settled(10):
            copy = node.data_directory.with_suffix(".old")
            node.send_signal(signal.SIGSTOP)
            time.sleep(0.1)
            run_command("cp", "-a", node.data_directory, copy)
            node.send_signal(signal.SIGCONT)
            time.sleep(seconds + 2)
            node.stop_process()
            shutil.rmtree(node.data_directory)
            copy.rename(node.data_directory)
            self._repair_node(node)

    def inject_corrupt(self, node: Node, seconds: float) -> None:
        if self._cluster.wait_until_settled(10):
            paths = [
                Path(directory, name)
                for directory, _, names in os.walk(node.data_directory)
                for name in names
            ]
            for path in self._random.sample(paths, min(6, len(paths))):
                with suppress(OSError), path.open("r+b") as file:
                    if (size := path.stat().st_size) > 2000:
                        file.seek(self._random.randrange(min(size - 8, 1 << 20)))
                        file.write(self._random.randbytes(8))
            time.sleep(seconds)
            node.stop_process()
            self._repair_node(node)

    def inject_membership(self, node: Node, seconds: float) -> None:
        """Adds a node, or decommissions one while another has a fault."""
        cluster = self._cluster
        if len(cluster.nodes) <= self._settings.node_count:
            cluster.add_node()
            return
        members = (cluster.fetch_status() or {}).get("nodes", [])
        ids = [member["id"] for member in members if member["address"] == node.address]
        if len(ids) != 1:
            return
        if not cluster.http.retry_request("POST", f"/decommission?id={ids[0]}").is_successful():
            return
        time.sleep(self._random.uniform(0, 3))
        inject = self._random.choice([self.inject_kill, self.inject_pause, self.inject_isolate])
        inject(self._list_others(node)[0], seconds)
        heal_links()
        wait_until(lambda: node.get_exit_status() is not None, 120)
        if (status := node.get_exit_status()) != 0:
            self._record.violations.append(f"decommissioned {node.host} has exit status {status}")
        cluster.nodes.remove(node)
        cluster.publish_addresses()

    def _run_fault(self, kind: str) -> None:
        nodes, proxy = self._cluster.nodes, self._cluster.proxy
        self._cluster.collect_request_counts()
        leader = self._cluster.find_leader()
        node = leader if leader and self._random.random() < 0.5 else self._random.choice(nodes)
        seconds = self._random.choice([0.3, 1, 2, 4, 7])
        if kind.startswith("long-"):
            seconds += self._settings.retention + 5
        if proxy and self._random.random() < 0.7:
            # Hits a load, a job or an administrative change between two of its steps.
            selection = self._settings.late_methods or ADMIN_METHODS
            methods = [name for name in selection if name in ADMIN_METHODS]
            if hosts := proxy.wait_for_request(self._random.sample(methods, len(methods) // 3), 5):
                host = self._random.choice(hosts)
                node = next((each for each in nodes if each.host == host), node)
        role = "leader" if node is leader else "node"
        description = f"{kind} {role} {node.host} {seconds} s at {time.monotonic():.2f}"
        self._record.faults.append(description)
        print("fault:", description, flush=True)
        getattr(self, "inject_" + kind.removeprefix("long-").replace("-", "_"))(node, seconds)

    def _list_others(self, node: Node) -> list[Node]:
        others = [each for each in self._cluster.nodes if each is not node]
        return self._random.sample(others, len(others))

    def _cut_power(self, nodes: Sequence[Node], includes_storage: bool) -> None:
        devices = [self._cluster.devices[node] for node in nodes]
        if includes_storage and self._cluster.storage_device:
            devices.append(self._cluster.storage_device)
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        for device in devices:
            shut_down_file_system(device.mount_point)
        for node in nodes:
            node.stop_process()
        for device in devices:
            device.unmount_image()
            device.mount_image()

    def _repair_node(self, node: Node) -> None:
        """The promises cover the loss of one disk between two repairs."""
        node.start_process()
        time.sleep(3)
        self._cluster.wait_until_settled(60)
