"""Damage to the files of a stopped node."""

from collections.abc import Iterable
from pathlib import Path

from preconditions import SetupError


def flip_bit(paths: Iterable[Path], content: bytes) -> None:
    """Flips one bit of the first occurrence of content, and keeps the file's inode."""
    for path in sorted(paths):
        if (offset := path.read_bytes().find(content)) >= 0:
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(bytes([content[0] ^ 1]))
            return
    raise SetupError(f"no file contains {content!r}")
