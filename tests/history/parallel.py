"""Evaluates a pure function in forked processes, which share the model without copying it."""

import multiprocessing
import os
from collections.abc import Callable, Sequence
from multiprocessing.connection import Connection
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")
MAX_PROCESS_COUNT = 8


def map_in_processes(function: Callable[[Item], Result], items: Sequence[Item]) -> list[Result]:
    """Raises EOFError if a process fails."""
    process_count = min(MAX_PROCESS_COUNT, len(os.sched_getaffinity(0)))
    context = multiprocessing.get_context("fork")

    def send_results(first_index: int, sender: Connection) -> None:
        sender.send([function(item) for item in items[first_index::process_count]])

    receivers = []
    for index in range(process_count):
        receiver, sender = context.Pipe(duplex=False)
        with sender:
            context.Process(target=send_results, args=(index, sender), daemon=True).start()
        receivers.append(receiver)
    parts = [receiver.recv() for receiver in receivers]
    return [parts[index % process_count][index // process_count] for index in range(len(items))]
