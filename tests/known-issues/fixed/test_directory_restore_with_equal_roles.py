"""A restore from a directory accepts the roles that a failed job of cluster version 4 leaves."""

import os

from harness import Harness
from node import Node
from preconditions import require_condition


def set_role(harness: Harness, node: Node) -> None:
    grant = ["--user", "ada", "--read", "default"]
    harness.require_cli("roles", "set", "analyst", "--endpoint", node.url, *grant)


def run_test(harness: Harness) -> None:
    secrets = harness.directory / "secrets"
    harness.require_cli("credentials", "create", secrets)
    harness.require_cli("credentials", "add-user", secrets, "ada", "--role", "restricted")
    os.environ["NUNATAK_TOKEN_FILE"] = str(secrets / "admin.token")
    options = ["--credentials", str(secrets / "node"), "--https", "false"]
    (source,) = harness.start_cluster(1, options)
    harness.load_triples(source, "source", 4)
    set_role(harness, source)
    harness.require_cli("backup", "--endpoint", source.url, "backups")
    source.stop_process()
    source.data_directory.rename(harness.directory / "source")

    (target,) = harness.start_cluster(1, options)
    if not harness.is_control:
        # Stands for the failed job, which has set the roles of the same backup.
        set_role(harness, target)
    result = harness.run_cli("restore", "--endpoint", target.url, "backups")

    assert "such as 'analyst'" not in result.stdout, result.stdout
    require_condition(result.returncode == 0, f"restore failed: {result.stdout!r}")
