"""Ctrl-C on a pipe into update --file PATH can commit a prefix. It shows only in some attempts."""

import os
import signal
import subprocess
import time

from harness import Harness

ATTEMPT_COUNT = 15


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    # The client has one core, which it shares.
    pinned_shell = ["taskset", "--cpu-list", str(min(os.sched_getaffinity(0))), "bash", "-c"]
    subprocess.Popen([*pinned_shell, "while :; do :; done"])
    # A background job inherits an ignored SIGINT, but a handler is reset in a child.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    path = "-" if harness.is_control else "/dev/stdin"
    producer = "echo 'CLEAR DEFAULT ;'; sleep 60; echo 'INSERT DATA { <urn:s> <urn:p> 2 }'"
    script = f'({producer}) | "$0" update --endpoint {node.url} --file {path}'
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")

    for attempt in range(ATTEMPT_COUNT):
        pipeline = subprocess.Popen(
            [*pinned_shell, script, harness.launcher],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
        time.sleep(3)
        os.killpg(pipeline.pid, signal.SIGINT)
        output, _ = pipeline.communicate(timeout=30)

        rows = node.require_rows("SELECT ?o { ?s ?p ?o }")
        assert rows == [["1"]], f"attempt {attempt} left the objects {rows}: {output!r}"
