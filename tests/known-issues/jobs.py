"""Backups, exports, restores and archives on shared storage."""

import json
from typing import Any
from urllib.parse import urlencode

from node import Node
from preconditions import require_condition, wait_until


def start_job(node: Node, kind: str, **parameters: str) -> int:
    """Returns the ID of the job."""
    path = f"/jobs/{kind}?{urlencode(parameters)}"
    response = node.send_request("POST", path, timeout_seconds=60)
    require_condition(response.status == 202, f"the {kind} job did not start: {response}")
    return int(json.loads(response.body)["id"])


def list_jobs(node: Node) -> list[dict[str, Any]]:
    response = node.send_request("GET", "/jobs")
    require_condition(response.status == 200, f"GET /jobs failed: {response}")
    return list(json.loads(response.body))


def get_job(node: Node, job_id: int) -> dict[str, Any]:
    return next(job for job in list_jobs(node) if job["id"] == job_id)


def wait_for_job(node: Node, job_id: int) -> dict[str, Any]:
    has_ended = wait_until(lambda: bool(get_job(node, job_id)["status"] != "running"), 120)
    require_condition(has_ended, f"job {job_id} did not end within 120 s")
    return get_job(node, job_id)


def cancel_job(node: Node, job_id: int) -> None:
    response = node.send_request("DELETE", f"/jobs?id={job_id}", timeout_seconds=60)
    is_cancelled = get_job(node, job_id)["status"] == "cancelled"
    require_condition(is_cancelled, f"job {job_id} was not cancelled: {response}")


def wait_for_archive(node: Node, job_id: int, snapshot: str | None) -> bool:
    """Returns whether the archive has reached snapshot within 30 s."""
    timestamp = int(snapshot or 0)
    return wait_until(
        lambda: int(get_job(node, job_id)["archivedTimestamp"] or -1) >= timestamp, 30
    )


def start_archive(node: Node, location: str) -> int:
    job_id = start_job(node, "archive", location=location)
    require_condition(wait_for_archive(node, job_id, None), "the archive did not begin")
    return job_id
