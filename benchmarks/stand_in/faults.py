"""Pauses, kills and restarts the nodes of one host."""

import contextlib
import signal
import time
from typing import Any

from nodes import Client, LocalNode, start_script, wait_until
from options import NodeAddress, Options
from workloads import WORKLOADS

# The paused fraction of the time, and the mean length of a pause in milliseconds.
SLOW_NODE_PAUSES = "0.5:30"
OTHER_NODE_PAUSES = "0.05:5"

STATUS_INTERVAL_SECONDS = 3


def has_pauses(options: Options) -> bool:
    return options.pauses or (options.step in WORKLOADS and WORKLOADS[options.step].has_pauses)


def list_slow_nodes(options: Options) -> list[NodeAddress]:
    """By default every seventh node is slow, which spreads them over the zones."""
    nodes = options.list_nodes() if has_pauses(options) else []
    if options.slow_nodes:
        return [node for node in nodes if node.index in options.slow_nodes]
    return nodes[3::7]


def pause_nodes(
    options: Options, nodes: list[LocalNode]
) -> contextlib.AbstractContextManager[None]:
    if not has_pauses(options):
        return contextlib.nullcontext()
    slow_nodes = list_slow_nodes(options)
    specifications = [
        f"{process_id}:{SLOW_NODE_PAUSES if node.address in slow_nodes else OTHER_NODE_PAUSES}"
        for node in nodes
        if (process_id := node.find_process_id())
    ]
    return start_script("pause_nodes.py", *specifications)


class Faults:
    """The kill of `victims`. Its figures are added to `result`."""

    def __init__(
        self,
        options: Options,
        client: Client,
        nodes: list[LocalNode],
        victims: list[str],
        result: dict[str, Any],
    ) -> None:
        self._options = options
        self._client = client
        self._victims = victims
        self._local_victims = [node for node in nodes if str(node.address) in victims]
        self._result = result

    def kill_victims(self, deadline: float) -> None:
        if not self._local_victims:
            return
        time.sleep(self._options.duration / 3)
        for node in self._local_victims:
            node.send_signal(signal.SIGKILL)
        if self._options.down_time is not None:
            time.sleep(self._options.down_time)
            wait_until(
                lambda: not any(node.find_process_id() for node in self._local_victims),
                deadline,
                "the killed nodes have exited",
            )
            start = time.monotonic()
            for node in self._local_victims:
                node.start_process()
            for node in self._local_victims:
                node.wait_until_ready(self._client, deadline)
            self._result["restart_seconds"] = time.monotonic() - start

    def measure_repair(self, deadline: float) -> None:
        """Records the time from the detection of the kill until no range depends on the victim."""
        victim = self._victims[0]
        survivors = [node for node in self._options.list_nodes() if str(node) != victim]

        def is_unreachable() -> bool:
            nodes = self._client.fetch_status(survivors)["nodes"]
            return any(node["address"] == victim and not node["reachable"] for node in nodes)

        def is_repaired() -> bool:
            ranges = self._client.fetch_status(survivors)["ranges"]
            return all(victim not in key_range["voters"] for key_range in ranges)

        wait_until(is_unreachable, deadline, f"{victim} is unreachable", STATUS_INTERVAL_SECONDS)
        start = time.monotonic()
        wait_until(is_repaired, deadline, f"{victim} has no range", STATUS_INTERVAL_SECONDS)
        self._result["repair_seconds"] = time.monotonic() - start
