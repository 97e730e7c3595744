"""Verification fails if backups 1 and 2 are of another chain, also if 2 had no changes."""

import shutil

from harness import Harness


def run_test(harness: Harness) -> None:
    (source,) = harness.start_cluster(1)
    chain_directory, other_directory = harness.directory / "chain", harness.directory / "other"
    harness.load_triples(source, "first", 2000)
    for directory in (chain_directory, other_directory) * 2:
        harness.require_cli("backup", "--endpoint", source.url, directory)
    # With new terms in all shards, backup 3 shares no index with backup 2.
    harness.load_triples(source, "second", 2000)
    harness.require_cli("backup", "--endpoint", source.url, chain_directory)
    source.stop_process()
    shutil.rmtree(source.data_directory.parent)
    if not harness.is_control:
        shutil.rmtree(chain_directory / "1")
        shutil.copytree(other_directory, chain_directory, dirs_exist_ok=True)
    (target,) = harness.start_cluster(1)

    verification = harness.run_cli("backup", "--verify", chain_directory)
    restore = harness.run_cli("restore", "--endpoint", target.url, chain_directory)

    assert (verification.returncode == 0) == (
        restore.returncode == 0
    ), f"the verification and the restore disagree: {verification.stdout!r}, {restore.stdout!r}"
