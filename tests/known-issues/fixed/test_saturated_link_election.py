"""Large updates that saturate the links between healthy nodes must not end a leadership."""

import random
import re
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Harness
from links import count_resignations, limit_links

CLIENT_COUNT = 16


def run_test(harness: Harness) -> None:
    nodes = harness.start_cluster(3)
    if not harness.is_control:
        limit_links(nodes)
    initial_count = count_resignations(nodes)
    deadline = time.monotonic() + 45

    def send_updates(client_index: int) -> None:
        while time.monotonic() < deadline and count_resignations(nodes) == initial_count:
            objects = ",".join(str(random.getrandbits(50)) for _ in range(20_000))
            node = nodes[client_index % len(nodes)]
            node.send_update(f"INSERT DATA {{ <urn:s> <urn:p> {objects} }}")

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(send_updates, range(CLIENT_COUNT)))
    causes = [cause for node in nodes for cause in re.findall(r"cause: (\w+)", node.read_log())]
    assert count_resignations(nodes) == initial_count, f"a leadership ended; causes: {causes}"
