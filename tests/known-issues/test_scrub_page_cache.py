"""The scrub does not find damage on the device under a cached page."""

import time

from harness import Harness, start_nodes
from loop_device import LoopDevice, flip_bit
from preconditions import require_condition, wait_until

DAMAGE_OFFSET = 2000


def run_test(harness: Harness) -> None:
    (node,) = harness.create_nodes(1, ["--scrub-interval", "2s"])
    device = LoopDevice(node.data_directory.parent)
    start_nodes([node])
    harness.load_triples(node, "data", 50_000)
    # Compactions must have finished, or they would replace the damaged file.
    time.sleep(12)
    segment_paths = node.data_directory.glob("store-*/statements/*.segment")
    path = max(segment_paths, key=lambda path: path.stat().st_size)

    if harness.is_control:
        flip_bit(path, DAMAGE_OFFSET)
    else:
        flip_bit(device.image_path, device.find_image_offset(path) + DAMAGE_OFFSET)

    def is_damage_reported() -> bool:
        return "is damaged" in node.read_log()

    if wait_until(is_damage_reported, 20):
        return
    node.stop_process()
    device.unmount_image()
    device.mount_image()
    node.start_process()
    require_condition(wait_until(is_damage_reported, 40), "the flipped bit is not in use")
    raise AssertionError("the damage was reported after a remount, but not in 10 scrub intervals")
