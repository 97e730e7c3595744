"""A command aborts its query if /running reaches a node that cannot verify the token."""

import os
import socket
import threading
from contextlib import suppress

from harness import Harness
from identity_provider import IdentityProvider
from node import Node
from preconditions import require_condition

QUERY_TIMEOUT_SECONDS = 20
STALL_TIMEOUT_SECONDS = 6
NUMBERS = " ".join(map(str, range(100)))
ENDLESS_QUERY = (
    "SELECT (SUM(?a * ?b + ?c * ?d + ?e * ?f) AS ?sum) {"
    + " ".join(f"VALUES ?{name} {{ {NUMBERS} }}" for name in "abcdef")
    + "}"
)


def copy_stream(source: socket.socket, target: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(1 << 16):
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def relay_connections(listener: socket.socket, busy_node: Node, idle_node: Node) -> None:
    """Balances by least connections: only the first, which stays open, goes to busy_node."""
    node = busy_node
    while True:
        client, _ = listener.accept()
        upstream = socket.create_connection((node.host, node.PORT))
        for sockets in ((client, upstream), (upstream, client)):
            threading.Thread(target=copy_stream, args=sockets, daemon=True).start()
        node = idle_node


def run_test(harness: Harness) -> None:
    provider = IdentityProvider(harness.directory)
    secrets = harness.directory / "secrets"
    harness.require_cli("credentials", "create", secrets)
    os.environ["NUNATAK_TOKEN_FILE"] = str(secrets / "admin.token")
    options = ["--credentials", str(secrets / "node"), "--https", "false", *provider.node_options]
    busy_node, idle_node = harness.start_cluster(2, options)
    grant = ["--user", "oidc/ada", "--read", "*"]
    harness.require_cli("roles", "set", "readers", "--endpoint", busy_node.url, *grant)
    token_path = harness.directory / "ada.token"
    token_path.write_text(provider.create_token("ada"))
    os.environ["NUNATAK_TOKEN_FILE"] = str(token_path)
    # Only busy_node caches the key. That equals an outage that outlasts idle_node's cache.
    harness.require_cli("query", "--endpoint", busy_node.url, "ASK {}")
    provider.is_available = harness.is_control

    listener = socket.create_server(("127.0.0.1", 0))
    arguments = (listener, busy_node, idle_node)
    threading.Thread(target=relay_connections, args=arguments, daemon=True).start()
    output = harness.run_cli(
        "query",
        f"--endpoint=127.0.0.1:{listener.getsockname()[1]}",
        f"--timeout={QUERY_TIMEOUT_SECONDS}",
        f"--stall-timeout={STALL_TIMEOUT_SECONDS}s",
        ENDLESS_QUERY,
    ).stdout.strip()

    assert "does not confirm" not in output, f"the command aborted a running query: {output}"
    require_condition("HTTP 504" in output, f"the query did not reach its timeout: {output}")
