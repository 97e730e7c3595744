"""A restore of a graph cannot resume if its load was aborted and the log has released its start."""

import random
import time

from harness import Harness, require_settled, split_by_leadership
from jobs import get_job, start_job, wait_for_job
from node import Node
from preconditions import require_condition, wait_until

GRAPH = "urn:trials"


def bind_slow_shapes(node: Node) -> None:
    """The validation of the restored graph then keeps its load open for many seconds."""
    properties = "".join(
        f'; sh:property [ sh:path <urn:title>; sh:pattern "a+b{{{count}}}| [0-9]" ]'
        for count in range(1, 26)
    )
    prefix = "@prefix sh: <http://www.w3.org/ns/shacl#> ."
    shapes = f"{prefix} <urn:shape> sh:targetClass <urn:Trial> {properties} ."
    node.commit_upload(shapes, "graph=urn:shapes")
    path = f"/shapes?shapes=urn:shapes&graph={GRAPH}"
    response = node.send_request("PUT", path, timeout_seconds=60)
    require_condition(response.is_successful(), f"the binding failed: {response}")


def release_log(node: Node) -> None:
    """Exceeds max-log-size with keyed commits, for longer than key-lifetime."""
    for index in range(25):
        values = ",".join(str(random.getrandbits(48)) for _ in range(8000))
        update = f"INSERT DATA {{ <urn:other> <urn:value> {values} }}"
        headers = {"Content-Type": "application/sparql-update", "Idempotency-Key": f"key-{index}"}
        response = node.send_request("POST", "/update", update, headers, timeout_seconds=60)
        require_condition(response.status == 204, f"the update failed: {response}")
        time.sleep(0.2)


def run_test(harness: Harness) -> None:
    location = str(harness.directory / "backups")
    options = ["--backup-roots", str(harness.directory), "--max-log-size", "1m"]
    nodes = harness.start_cluster(3, [*options, "--key-lifetime", "2s", "--load-timeout", "3s"])
    leader, (follower, owner) = split_by_leadership(nodes)
    trials = (f'<urn:t:{i}> a <urn:Trial>; <urn:title> "{"a" * 400} {i}" .' for i in range(4000))
    owner.commit_upload("\n".join(trials), f"graph={GRAPH}")
    backup = wait_for_job(owner, start_job(owner, "backup", location=location))
    require_condition(backup["status"] == "succeeded", f"the backup failed: {backup}")
    owner.commit_update(f"CLEAR GRAPH <{GRAPH}>")
    bind_slow_shapes(owner)
    job_id = start_job(owner, "restore", location=location, graph=GRAPH)
    require_condition(wait_until(lambda: bool(owner.get_status()["loads"]), 30), "no load began")
    time.sleep(1.5)
    if not harness.is_control:
        release_log(leader)
    require_condition(bool(leader.get_status()["loads"]), "the load ended before the crash")
    for node in nodes:
        node.stop_process()
    leader.start_process()
    follower.start_process()
    require_condition(leader.wait_for_start(), "the majority did not start")
    is_aborted = wait_until(lambda: not leader.get_status()["loads"], 30)
    require_condition(is_aborted, "the load did not reach load-timeout")
    owner.start_process()
    require_settled(nodes)

    def has_outcome() -> bool:
        job = get_job(leader, job_id)
        return bool(job["status"] != "running" or "unknown" in job["problem"])

    require_condition(wait_until(has_outcome, 180), "the restore did not end")

    job = get_job(leader, job_id)
    assert job["status"] == "succeeded", f"the restore is {job['status']}: {job['problem']}"
