"""A file system that a test can change below the page cache."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from preconditions import run_command

BLOCK_SIZE = 4096


class LoopDevice:
    """An ext4 image that is mounted at mount_point."""

    def __init__(
        self, mount_point: Path, size: str = "2G", mkfs_options: Sequence[str] = ()
    ) -> None:
        self.mount_point = mount_point
        self.image_path = mount_point.with_name(f"{mount_point.name}.img")
        self._snapshot_path = self.image_path.with_suffix(".snapshot")
        mount_point.mkdir()
        run_command("truncate", f"--size={size}", self.image_path)
        run_command("mkfs.ext4", "-q", "-b", str(BLOCK_SIZE), *mkfs_options, self.image_path)
        self.mount_image()

    def mount_image(self) -> None:
        run_command("mount", "-o", "loop", self.image_path, self.mount_point)

    def unmount_image(self) -> None:
        run_command("umount", self.mount_point)

    @contextmanager
    def freeze_writes(self) -> Iterator[None]:
        run_command("fsfreeze", "--freeze", self.mount_point)
        try:
            yield
        finally:
            run_command("fsfreeze", "--unfreeze", self.mount_point)

    def save_snapshot(self) -> None:
        """Requires that the node is paused, so that the copy equals a state after a power loss."""
        run_command("sync", "--file-system", self.mount_point)
        run_command("cp", "--sparse=always", self.image_path, self._snapshot_path)

    def restore_snapshot(self) -> None:
        """Requires that the image is not mounted."""
        self._snapshot_path.replace(self.image_path)
