"""The scrub does not read the identity file or the log, so their damage stays unnoticed."""

from harness import Harness
from loop_device import flip_bit
from preconditions import wait_until


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1, ["--scrub-interval", "2s"])
    harness.load_triples(node, "data", 50_000)
    pattern = "store-*/lexicon/manifest" if harness.is_control else "identity"
    wait_until(lambda: any(node.data_directory.glob(pattern)), 60)
    path = next(node.data_directory.glob(pattern))

    flip_bit(path, path.stat().st_size // 2)
    damaged_contents = path.read_bytes()

    is_handled = wait_until(
        lambda: "damaged" in node.read_log() or path.read_bytes() != damaged_contents, 20
    )
    assert is_handled, f"{path.name} is neither reported nor repaired in 10 scrub intervals"
