"""Clients that run beside the steps of a test."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from threading import Event, Thread

from node import Node


@contextmanager
def run_clients(nodes: Sequence[Node], send_requests: Callable[[Node], None]) -> Iterator[None]:
    """Calls send_requests repeatedly, in one thread for each element of nodes."""
    stop_event = Event()

    def run_client(node: Node) -> None:
        while not stop_event.is_set():
            send_requests(node)

    for node in nodes:
        Thread(target=run_client, args=[node], daemon=True).start()
    try:
        yield
    finally:
        stop_event.set()
