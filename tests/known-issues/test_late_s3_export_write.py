"""On S3, a delayed write of a cancelled export adds a file to the next export in its location."""

import gzip
import os
import time
from threading import Event

from harness import Harness
from jobs import cancel_job, start_job, wait_for_job
from preconditions import require_condition
from s3_mock import ROOT_LOCATION, S3Mock

LOCATION = f"{ROOT_LOCATION}/export"
SECOND_FILE_SUFFIX = "-00001.nq.gz"


def run_test(harness: Harness) -> None:
    received_event, release_event = Event(), Event()

    def delay_second_file(key: str) -> None:
        if key.endswith(SECOND_FILE_SUFFIX):
            received_event.set()
            release_event.wait()

    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    storage = S3Mock(delay_second_file)
    (node,) = harness.start_cluster(1, storage.create_node_options(harness.directory))
    # Over 32 MiB of text, so the first export has a file name that the second one lacks.
    node.commit_upload("".join(f'<urn:s> <urn:p> "{index:01000}" .\n' for index in range(40_000)))
    job_id = start_job(node, "export", location=LOCATION)
    require_condition(received_event.wait(60), "the export wrote no second file")
    cancel_job(node, job_id)
    if harness.is_control:
        release_event.set()
        time.sleep(2)
    storage.objects.clear()
    node.commit_update("CLEAR DEFAULT; INSERT DATA { <urn:s> <urn:p> 1 }")
    job = wait_for_job(node, start_job(node, "export", location=LOCATION))
    require_condition(job["status"] == "succeeded", f"the second export failed: {job}")
    release_event.set()
    time.sleep(2)

    files = [body for key, body in storage.objects.items() if key.endswith(".nq.gz")]
    line_count = sum(len(gzip.decompress(body).splitlines()) for body in files)
    assert line_count == 1, f"the finished export of 1 statement has {line_count}"
