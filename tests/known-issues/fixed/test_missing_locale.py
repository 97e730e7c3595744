"""Arguments keep the character set of LC_ALL if another variable names a missing locale."""

import os
import subprocess

from harness import Harness
from preconditions import run_command

LOCALE_NAME = "de_DE.ISO-8859-1"


def run_test(harness: Harness) -> None:
    run_command("localedef", "-i", "de_DE", "-f", "ISO-8859-1", harness.directory / LOCALE_NAME)
    (node,) = harness.start_cluster(1)
    environment = os.environ | {"LOCPATH": str(harness.directory), "LC_ALL": LOCALE_NAME}
    if not harness.is_control:
        environment["LC_TIME"] = "missing_locale.UTF-8"

    update = 'INSERT DATA { <urn:s> <urn:p> "Müller" }'.encode("latin-1")
    result = subprocess.run(
        [harness.launcher, "update", "--endpoint", node.url, update],
        env=environment,
        capture_output=True,
    )

    assert result.returncode == 0, result.stderr
    assert node.select_rows("SELECT ?o { <urn:s> <urn:p> ?o }") == [["Müller"]]
