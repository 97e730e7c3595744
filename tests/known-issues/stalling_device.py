"""A file system whose reads a test can stall. Needs /dev/fuse and a loop device."""

import ctypes
import fcntl
import os
import struct
import subprocess
import sys
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from preconditions import require_condition, run_command, wait_until

SYS_PROCESS_MADVISE = 440
MADV_PAGEOUT = 21
FIBMAP = 1


class StallingDevice:
    """An ext4 image behind a FUSE server, mounted at mount_point."""

    def __init__(self, mount_point: Path, mount_options: str = "defaults") -> None:
        self._mount_point = mount_point
        self._stall_path = Path(f"{mount_point}.stall")
        image_path, fuse_path = Path(f"{mount_point}.img"), Path(f"{mount_point}.fuse")
        run_command("truncate", "--size=4G", image_path)
        mkfs_options = ["-N", "8192", "-J", "size=16", "-E", "lazy_itable_init=0"]
        run_command("mkfs.ext4", "-q", *mkfs_options, image_path)
        fuse_path.touch()
        mount_point.mkdir()
        server_path = Path(__file__).with_name("fuse_image_server.py")
        subprocess.Popen([sys.executable, server_path, image_path, fuse_path, self._stall_path])
        require_condition(wait_until(lambda: fuse_path.stat().st_size > 0, 10), "FUSE is missing")
        device = run_command("losetup", "--find", "--show", "--direct-io=on", fuse_path).strip()
        try:
            run_command("mount", "--options", mount_options, device, mount_point)
        finally:
            # Takes effect at the unmount.
            run_command("losetup", "--detach", device)

    def stall_reads(self) -> None:
        self._stall_path.with_suffix(".pending").unlink(missing_ok=True)
        self._stall_path.touch()

    def stall_middle_blocks(self, paths: Iterable[Path]) -> None:
        """Stalls only the reads of the middle block of each file in paths."""
        offsets = []
        for path in paths:
            with path.open("rb") as file:
                status = os.fstat(file.fileno())
                request = struct.pack("i", status.st_size // 2 // status.st_blksize)
                (block_number,) = struct.unpack("i", fcntl.ioctl(file, FIBMAP, request))
                offsets.append(block_number * status.st_blksize)
        require_condition(bool(offsets), "paths is empty")
        temporary_path = self._stall_path.with_suffix(".tmp")
        temporary_path.write_text(" ".join(map(str, offsets)))
        temporary_path.rename(self._stall_path)

    def resume_reads(self) -> None:
        self._stall_path.unlink(missing_ok=True)

    def has_stalled_read(self) -> bool:
        return self._stall_path.with_suffix(".pending").exists()

    def evict_mapped_files(self, process_id: int) -> None:
        """Removes the process's mapped files from the page cache, as data above memory does."""
        process_descriptor = os.pidfd_open(process_id)
        for line in Path(f"/proc/{process_id}/maps").read_text().splitlines():
            if f"{self._mount_point}/" not in line:
                continue
            addresses, _, _, _, _, path = line.split(maxsplit=5)
            start, end = (int(address, 16) for address in addresses.split("-"))
            vector = (ctypes.c_ulong * 2)(start, end - start)
            ctypes.CDLL(None).syscall(
                SYS_PROCESS_MADVISE, process_descriptor, vector, ctypes.c_ulong(1), MADV_PAGEOUT, 0
            )
            with suppress(FileNotFoundError), open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        os.close(process_descriptor)

    def unmount_image(self) -> None:
        """Must precede the end of the FUSE server, which an unmount needs for its writes."""
        run_command("umount", self._mount_point)
