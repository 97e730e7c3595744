"""Copies standard input to standard output at no more than the given number of lines per second."""

import sys
import time

CHUNK_BYTES = 1 << 20


def copy_lines(lines_per_second: float) -> None:
    due_time = time.monotonic()
    while chunk := sys.stdin.buffer.read(CHUNK_BYTES):
        time.sleep(max(0.0, due_time - time.monotonic()))
        sys.stdout.buffer.write(chunk)
        due_time += chunk.count(b"\n") / lines_per_second


if __name__ == "__main__":
    copy_lines(float(sys.argv[1]))
