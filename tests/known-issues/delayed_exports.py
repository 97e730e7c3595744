"""Exports to S3 whose requests arrive after their location was emptied."""

import gzip
import itertools
import os
import re
import shutil
import time
from threading import Event

from harness import Harness
from jobs import cancel_job, start_job, wait_for_job
from preconditions import require_condition
from s3_mock import ROOT_LOCATION, S3Mock

LOCATION = f"{ROOT_LOCATION}/export"
SECOND_FILE_PATTERN = re.compile(r"-00001\.nq\.gz(\.source)?$")

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


def check_delayed_file(
    harness: Harness,
    request_index: int,
    supports_if_match: bool,
    supports_copy: bool = True,
    delays_first_request: bool = False,
    duplicates_first_request: bool = False,
) -> None:
    """Delays a cancelled export's request for its second file, until the next export has ended.

    With delays_first_request, request 0 is delayed too, and executed before the other one.
    With duplicates_first_request, a duplicate of request 0 is executed before the other one.
    """
    received_event, first_release_event, release_event = Event(), Event(), Event()
    request_indexes = itertools.count()

    def delay_second_file(key: str) -> None:
        if not SECOND_FILE_PATTERN.search(key):
            return
        index = next(request_indexes)
        if index >= request_index:
            received_event.set()
            release_event.wait()
        elif index == 0 and delays_first_request:
            first_release_event.wait()

    def release_requests() -> None:
        if duplicates_first_request and not release_event.is_set():
            keys = filter(SECOND_FILE_PATTERN.search, list(storage.first_puts_by_key))
            storage.repeat_first_put(next(keys))
        if delays_first_request:
            first_release_event.set()
            time.sleep(1)
        release_event.set()
        time.sleep(2)

    storage = S3Mock(delay_second_file, supports_if_match, supports_copy)
    (node,) = harness.start_cluster(1, storage.create_node_options(harness.directory))
    # Over 32 MiB of text, so the first export has a file name that the second one lacks.
    node.commit_upload("".join(f'<urn:s> <urn:p> "{index:01000}" .\n' for index in range(40_000)))
    job_id = start_job(node, "export", location=LOCATION)
    require_condition(received_event.wait(60), "the export wrote no second file")
    cancel_job(node, job_id)
    if harness.is_control:
        release_requests()
    storage.objects.clear()
    node.commit_update("CLEAR DEFAULT; INSERT DATA { <urn:s> <urn:p> 1 }")
    job = wait_for_job(node, start_job(node, "export", location=LOCATION))
    require_condition(job["status"] == "succeeded", f"the second export failed: {job}")
    release_requests()
    node.stop_process()
    shutil.rmtree(node.data_directory.parent)

    listed_names = storage.objects["root/export/_SUCCESS"].decode().split()
    listed_text = b"".join(
        gzip.decompress(storage.objects[f"root/export/{name}"]) for name in listed_names
    )
    require_condition(listed_text.count(b"\n") == 1, f"_SUCCESS lists {listed_names}")
    files = [body for key, body in storage.objects.items() if key.endswith(".nq.gz")]
    line_count = sum(len(gzip.decompress(body).splitlines()) for body in files)
    assert line_count == 1, f"the finished export of 1 statement has {line_count}"


def check_delayed_success(harness: Harness) -> None:
    """Delays the request for _SUCCESS until its job has failed and the location is empty."""
    release_event = Event()

    def delay_success(key: str) -> None:
        if key.endswith("_SUCCESS"):
            release_event.wait()

    storage = S3Mock(delay_success, supports_if_match=True)
    (node,) = harness.start_cluster(1, storage.create_node_options(harness.directory))
    node.commit_update("INSERT DATA { <urn:s> <urn:p> 1 }")
    parameters = {"location": LOCATION, "outage-timeout": "10"}
    job = wait_for_job(node, start_job(node, "export", **parameters))
    require_condition("unknown whether" in job["problem"], f"the export ended early: {job}")
    if harness.is_control:
        release_event.set()
        time.sleep(2)
    storage.objects.clear()
    release_event.set()
    time.sleep(2)

    assert not storage.objects, f"the emptied location has {list(storage.objects)}"
