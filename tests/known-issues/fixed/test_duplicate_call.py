"""A copy of a refused submission does not commit."""

import signal
import socket
import struct
import time
from contextlib import suppress
from threading import Lock, Thread

from harness import Harness, require_settled, split_by_leadership
from node import Node
from preconditions import require_condition, run_command, wait_until

PROXY_ADDRESS = ("127.0.0.1", 9070)
PREAMBLE_BYTES = 5
CONTROL_CLASS = b"\0"
FRAME_HEADER = struct.Struct(">xI32xIx")
"""Payload length and method ID; see MessageFrame."""
SUBMIT_METHOD_ID = 0x8D35949D
"""String.hashCode of leader.submit."""


class RepeatingProxy:
    """Forwards the connections from sender to leader."""

    def __init__(self, sender: Node, leader: Node) -> None:
        self._leader = leader
        self._send_lock = Lock()
        self._last_submission: tuple[socket.socket, bytes] | None = None
        self._listener = socket.create_server(PROXY_ADDRESS)
        Thread(target=self._accept_connections, daemon=True).start()
        run_command("nft", "add table ip calls")
        run_command("nft", "add chain ip calls output { type nat hook output priority -100; }")
        run_command(
            "nft",
            f"add rule ip calls output ip saddr {sender.host} ip daddr {leader.host}"
            f" tcp dport {Node.PEER_PORT} dnat to {PROXY_ADDRESS[0]}:{PROXY_ADDRESS[1]}",
        )

    def has_submission(self) -> bool:
        return self._last_submission is not None

    def repeat_last_submission(self) -> None:
        if self._last_submission:
            with self._send_lock:
                self._last_submission[0].sendall(self._last_submission[1])

    def _accept_connections(self) -> None:
        while True:
            client = self._listener.accept()[0]
            server = socket.create_connection((self._leader.host, Node.PEER_PORT))
            for arguments in (client, server), (server, client):
                Thread(target=self._forward_frames, args=arguments, daemon=True).start()

    def _forward_frames(self, source: socket.socket, target: socket.socket) -> None:
        with suppress(OSError), source.makefile("rb") as reader:
            target.sendall(preamble := reader.read(PREAMBLE_BYTES))
            while preamble[3:4] != CONTROL_CLASS and (data := reader.read1()):
                target.sendall(data)
            while len(header := reader.read(FRAME_HEADER.size)) == FRAME_HEADER.size:
                length, method_id = FRAME_HEADER.unpack(header)
                frame = header + reader.read(length)
                if method_id == SUBMIT_METHOD_ID:
                    self._last_submission = target, frame
                with self._send_lock:
                    target.sendall(frame)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def run_test(harness: Harness) -> None:
    nodes = harness.start_cluster(4)
    leader, followers = split_by_leadership(nodes)
    # The leader keeps its term only if the sender is a log voter.
    roles = {node["address"]: node["logRole"] for node in leader.get_status()["nodes"]}
    sender = next(node for node in followers if roles[node.address] == "voter")
    paused_nodes = [node for node in followers if node is not sender]
    proxy = RepeatingProxy(sender, leader)
    sender.stop_process(signal.SIGTERM)
    sender.start_process()
    require_settled(nodes)

    for node in paused_nodes:
        node.send_signal(signal.SIGSTOP)
    time.sleep(2)
    response = sender.send_update("INSERT DATA { <urn:s> <urn:p> 1 }", timeout_seconds=30)
    for node in paused_nodes:
        node.send_signal(signal.SIGCONT)
    require_condition(response.status == 503, f"the update was not refused: {response}")
    require_condition(proxy.has_submission(), "the proxy saw no submission")
    require_settled(nodes)
    require_condition(split_by_leadership(nodes)[0] is leader, "the leader changed")
    if not harness.is_control:
        proxy.repeat_last_submission()

    is_applied = wait_until(lambda: bool(leader.require_rows("SELECT * { ?s ?p ?o }")), 5)
    assert not is_applied, "the update got 503, and was applied"
