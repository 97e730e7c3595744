"""A FUSE server with one file, whose reads get no response while STALL_FILE exists.

Usage: fuse_image_server.py IMAGE MOUNT_POINT STALL_FILE. MOUNT_POINT is a regular file.
If STALL_FILE lists byte offsets, only the reads that include one of them stall.
Writes and fsyncs always complete. A stalled read creates STALL_FILE.pending.
The opcodes and layouts are those of linux/fuse.h, version 7.31.
"""

import ctypes
import errno
import os
import select
import struct
import sys
from pathlib import Path

GETATTR, OPEN, READ, WRITE, RELEASE, FSYNC, FLUSH, INIT = 3, 14, 15, 16, 18, 20, 25, 26
FORGET, INTERRUPT, BATCH_FORGET = 2, 36, 42
ASYNC_READ, BIG_WRITES, ASYNC_DIO = 1, 1 << 5, 1 << 15
MAX_TRANSFER_BYTES = 1 << 17
RANGE_OFFSET = 48
WRITE_DATA_OFFSET = 80


class ImageServer:
    def __init__(self, image_path: str, mount_point: str, stall_path: str) -> None:
        self._image = os.open(image_path, os.O_RDWR)
        self._device = os.open("/dev/fuse", os.O_RDWR)
        self._stall_path = Path(stall_path)
        self._pending_reads: list[tuple[int, int, int]] = []
        options = f"fd={self._device},rootmode=100000,user_id=0,group_id=0".encode()
        if ctypes.CDLL(None).mount(b"image", mount_point.encode(), b"fuse", 0, options):
            sys.exit(f"cannot mount FUSE at {mount_point}")

    def serve_requests(self) -> None:
        while True:
            if select.select([self._device], [], [], 0.1)[0]:
                self._handle_request(os.read(self._device, 2 * MAX_TRANSFER_BYTES))
            reads, self._pending_reads = self._pending_reads, []
            for request_id, offset, size in reads:
                if self._is_stalled(offset, size):
                    self._stall_path.with_suffix(".pending").touch()
                    self._pending_reads.append((request_id, offset, size))
                else:
                    self._send_response(request_id, os.pread(self._image, size, offset))

    def _is_stalled(self, offset: int, size: int) -> bool:
        try:
            offsets = self._stall_path.read_text().split()
        except FileNotFoundError:
            return False
        return not offsets or any(offset <= int(stalled) < offset + size for stalled in offsets)

    def _handle_request(self, request: bytes) -> None:
        opcode, request_id = struct.unpack_from("=IQ", request, 4)
        if opcode == INIT:
            flags = ASYNC_READ | BIG_WRITES | ASYNC_DIO
            limits = (MAX_TRANSFER_BYTES, flags, 4096, 4096, MAX_TRANSFER_BYTES)
            self._send_response(request_id, struct.pack("IIIIHHI40x", 7, 31, *limits))
        elif opcode == GETATTR:
            # Cache seconds, inode, size, mode, link count and block size.
            attributes = (3600, 1, os.fstat(self._image).st_size, 0o100600, 1, 4096)
            self._send_response(request_id, struct.pack("=Q8xQQ44xII12xI4x", *attributes))
        elif opcode == OPEN:
            self._send_response(request_id, bytes(16))
        elif opcode == READ:
            offset, size = struct.unpack_from("QI", request, RANGE_OFFSET)
            self._pending_reads.append((request_id, offset, size))
        elif opcode == WRITE:
            offset, size = struct.unpack_from("QI", request, RANGE_OFFSET)
            os.pwrite(self._image, request[WRITE_DATA_OFFSET : WRITE_DATA_OFFSET + size], offset)
            self._send_response(request_id, struct.pack("I4x", size))
        elif opcode in (RELEASE, FSYNC, FLUSH):
            self._send_response(request_id)
        elif opcode not in (FORGET, INTERRUPT, BATCH_FORGET):
            self._send_response(request_id, error_number=errno.ENOSYS)

    def _send_response(self, request_id: int, body: bytes = b"", error_number: int = 0) -> None:
        os.write(self._device, struct.pack("IiQ", 16 + len(body), -error_number, request_id) + body)


if __name__ == "__main__":
    ImageServer(*sys.argv[1:]).serve_requests()
