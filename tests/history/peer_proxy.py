"""A proxy for the connections between nodes, which delays, loses and repeats messages.

It terminates TLS with the cluster's node certificate to see the frames, and changes no frame.
"""

import asyncio
import random
import socket
import ssl
import struct
from collections.abc import Collection
from concurrent.futures import Future
from contextlib import suppress
from threading import Thread

from node import Node
from preconditions import run_command
from record import Settings

PROXY_PORT = 9070
PROXY_SOURCE_HOST = "127.0.0.1"
CHUNK_HEADER = struct.Struct(">i")
CHUNK_FLAGS = 3 << 29
BULK_CLASS = 2
PREAMBLE_BYTES = 5
FRAME_HEADER = struct.Struct(">BI32xIB")
"""Kind, payload length, IDs, method ID and cluster version; see MessageFrame."""
ADMIN_METHODS = """leader.abortLoad leader.beginLoad leader.createSnapshot leader.dropSnapshot
leader.findOutcome leader.fixLoadSegments leader.internBulk leader.prepareLoad leader.putJob
leader.removeJob leader.reservePatterns leader.setAccessRules leader.setShapeBindings
leader.submitBulk load.findCollision load.forwardReport replica.discardTerms replica.sealLoad
replica.stageSegment replica.stageTerms replica.discardRun load.beginShuffle load.pollShuffleTask
load.readShufflePage load.completeShuffle load.cancelShuffle load.scanSpans
lexicon.searchNewTerms.background load.openScan load.sortScan
load.shareScan load.closeScan""".split()
"""The steps of loads, jobs and administrative changes, at which node faults are aimed."""
MODES = ["stall", "stall", "reorder", "duplicate", "lose-response"]
DELAYS_SECONDS = [0.2, 1, 3, 6, 12, 35]


def compute_method_id(name: str) -> int:
    """Returns String.hashCode of name."""
    value = 0
    for character in name:
        value = (31 * value + ord(character)) % 2**32
    return value


def abort_transport(transport: asyncio.Transport) -> None:
    # In Python 3.11, a TLS transport that is already closed raises AttributeError.
    with suppress(AttributeError):
        transport.abort()


async def receive_preamble(end: socket.socket) -> bytes:
    data = b""
    while len(data) < PREAMBLE_BYTES:
        if not (
            part := await asyncio.get_running_loop().sock_recv(end, PREAMBLE_BYTES - len(data))
        ):
            raise ConnectionResetError("the connection ended within the preamble")
        data += part
    return data


class RequestStream:
    """The frames from the end that opened a connection to the end that accepted it."""

    def __init__(self, client: asyncio.StreamReader, server: asyncio.StreamWriter) -> None:
        self.client = client
        self.server = server

    async def read_bytes(self, byte_count: int) -> bytes:
        return await self.client.readexactly(byte_count)

    def send_frame(self, frame: bytes) -> None:
        self._write_bytes(frame)

    def _write_bytes(self, data: bytes) -> None:
        if not self.server.is_closing():
            self.server.write(data)


class ChunkedRequestStream(RequestStream):
    """The format of BulkStream. Acknowledgements and flags pass at once."""

    def __init__(self, client: asyncio.StreamReader, server: asyncio.StreamWriter) -> None:
        super().__init__(client, server)
        self._buffer = bytearray()

    async def read_bytes(self, byte_count: int) -> bytes:
        while len(self._buffer) < byte_count:
            (header,) = CHUNK_HEADER.unpack(await self.client.readexactly(CHUNK_HEADER.size))
            if header < 0:
                self._write_bytes(CHUNK_HEADER.pack(header))
            else:
                self._buffer += await self.client.readexactly(header & ~CHUNK_FLAGS)
                self._write_bytes(CHUNK_HEADER.pack(header & CHUNK_FLAGS))
        data = bytes(self._buffer[:byte_count])
        del self._buffer[:byte_count]
        return data

    def send_frame(self, frame: bytes) -> None:
        self._write_bytes(CHUNK_HEADER.pack(len(frame)) + frame)


class PeerProxy:
    def __init__(self, settings: Settings) -> None:
        self.injected_faults: list[str] = []
        self.is_injecting = False
        self._settings = settings
        self._random = random.Random(settings.seed)
        self._method_names: dict[int, str] = {}
        self.add_methods(settings.late_methods or ADMIN_METHODS)
        self._armed_methods: set[str] = set()
        self._awaited_methods: Collection[str] = ()
        self._awaited_request: Future[tuple[str, str]] = Future()
        self._tasks: set[asyncio.Task[None]] = set()
        self._server_context = self._create_context(ssl.PROTOCOL_TLS_SERVER)
        self._client_context = self._create_context(ssl.PROTOCOL_TLS_CLIENT)
        self._loop = asyncio.new_event_loop()
        Thread(
            target=self._loop.run_until_complete, args=[self._arm_methods()], daemon=True
        ).start()

    def add_methods(self, names: Collection[str]) -> None:
        """Makes those of names that --late-methods permits targets of faults."""
        selection = self._settings.late_methods or names
        added = {compute_method_id(name): name for name in names if name in selection}
        self._method_names = self._method_names | added

    def add_node(self, node: Node) -> None:
        """The first hop keeps both addresses, so that partitions apply to it."""
        listener = socket.create_server((node.host, PROXY_PORT), backlog=1024)
        listener.setblocking(False)
        asyncio.run_coroutine_threadsafe(self._accept_connections(listener, node.host), self._loop)
        run_command(
            "nft",
            f"add rule ip faults output ip saddr != {PROXY_SOURCE_HOST} ip daddr {node.host}"
            f" tcp dport {Node.PEER_PORT} dnat to {node.host}:{PROXY_PORT}",
        )

    def wait_for_request(
        self, methods: Collection[str], timeout_seconds: float
    ) -> tuple[str, str] | None:
        """Returns the hosts of the sender and the receiver of the next request of methods."""
        self._awaited_request = Future()
        self._awaited_methods = methods
        try:
            return self._awaited_request.result(timeout_seconds)
        except TimeoutError:
            return None

    def _create_context(self, protocol: int) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        directory = self._settings.get_secret_path("node")
        context.check_hostname = False
        context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
        context.load_verify_locations(directory / "ca.pem")
        return context

    async def _arm_methods(self) -> None:
        """The next request of an armed method gets a fault, so rare methods get as many."""
        while True:
            await asyncio.sleep(self._random.uniform(0, 2 * self._settings.late_interval))
            self._armed_methods.add(self._random.choice(list(self._method_names.values())))

    async def _accept_connections(self, listener: socket.socket, target: str) -> None:
        while True:
            client, (source, _) = await self._loop.sock_accept(listener)
            task = self._loop.create_task(self._serve_connection(client, source, target))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

    async def _serve_connection(self, client: socket.socket, source: str, target: str) -> None:
        server = socket.socket()
        server.setblocking(False)
        server.bind((PROXY_SOURCE_HOST, 0))
        try:
            await self._loop.sock_connect(server, (target, Node.PEER_PORT))
            for end in client, server:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await self._loop.sock_sendall(server, request := await receive_preamble(client))
            await self._loop.sock_sendall(client, response := await receive_preamble(server))
        except OSError:
            client.close()
            server.close()
            return
        try:
            server_reader, server_writer = await asyncio.open_connection(
                sock=server, ssl=self._client_context, server_hostname=""
            )
        except OSError:
            client.close()
            return
        with suppress(OSError):
            client_reader = asyncio.StreamReader()
            protocol = asyncio.StreamReaderProtocol(client_reader)
            transport, _ = await self._loop.connect_accepted_socket(
                lambda: protocol, client, ssl=self._server_context
            )
            responses = self._loop.create_task(self._forward_responses(server_reader, transport))
            with suppress(OSError, asyncio.IncompleteReadError):
                is_chunked = request[3] == BULK_CLASS and min(request[2], response[2]) >= 6
                stream_type = ChunkedRequestStream if is_chunked else RequestStream
                await self._forward_requests(
                    stream_type(client_reader, server_writer), transport, source, target
                )
            abort_transport(transport)
            responses.cancel()
        server_writer.close()

    async def _forward_responses(
        self, reader: asyncio.StreamReader, client: asyncio.Transport
    ) -> None:
        with suppress(OSError):
            while data := await reader.read(1 << 20):
                if not client.is_closing():
                    client.write(data)
        abort_transport(client)

    async def _forward_requests(
        self, stream: RequestStream, client: asyncio.Transport, source: str, target: str
    ) -> None:
        while True:
            header = await stream.read_bytes(FRAME_HEADER.size)
            _, payload_length, method_id, _ = FRAME_HEADER.unpack(header)
            frame = header + await stream.read_bytes(payload_length)
            method = self._method_names.get(method_id, "")
            if method in self._awaited_methods and not self._awaited_request.done():
                self._awaited_request.set_result((source, target))
            mode, delay = "", 0.0
            if self.is_injecting and method in self._armed_methods:
                self._armed_methods.remove(method)
                mode, delay = self._random.choice(MODES), self._random.choice(DELAYS_SECONDS)
                self.injected_faults.append(
                    f"{mode} {method} {source} {target} {delay} s at {self._loop.time():.2f}"
                )
            if mode in ("reorder", "duplicate"):
                self._loop.call_later(delay, stream.send_frame, frame)
            if mode == "stall":
                # The sender repeats the request on a new connection, which overtakes this one.
                self._loop.call_later(self._random.choice([0, 0, 0.5, 2]), abort_transport, client)
                await asyncio.sleep(delay)
            elif mode == "lose-response":
                abort_transport(client)
            if mode != "reorder":
                stream.send_frame(frame)
                await stream.server.drain()
            if mode in ("stall", "lose-response"):
                await asyncio.sleep(0.2)
