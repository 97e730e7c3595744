package org.nunatak.runtime;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the records of a {@link RecordFile} and tells a torn tail from corruption. */
final class RecordFileScanner {
  private static final int WINDOW_BYTES = 1 << 18;

  private final DiskFile file;
  private final String fileName;
  private final long fileSize;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowOffset;
  private int version;
  private long provenSize = FileFormat.HEADER_BYTES;

  RecordFileScanner(DiskFile file, String fileName) {
    this.file = file;
    this.fileName = fileName;
    this.fileSize = file.getSize();
  }

  /** Passes each intact record to {@code visitor} and returns the offset after the last one. */
  long scanRecords(FileFormat format, RecordFile.Visitor visitor) {
    checkHeader(format);
    long validSize = visitRecords(FileFormat.HEADER_BYTES, visitor);
    checkTailWasUnsynced(validSize);
    return validSize;
  }

  void checkHeader(FileFormat format) {
    version =
        format.checkHeader(
            readBytes(0, (int) Math.min(fileSize, FileFormat.HEADER_BYTES)), fileName);
  }

  /** Returns the version of the file that {@link #scanRecords} has read. */
  int getVersion() {
    return version;
  }

  /** Visits the intact records from {@code startOffset} and returns the offset after them. */
  long visitRecords(long startOffset, RecordFile.Visitor visitor) {
    long offset = startOffset;
    while (true) {
      RecordFrame frame = readFrame(offset);
      long payloadOffset = offset + RecordFrame.HEADER_BYTES;
      if (frame == null || frame.payloadBytes() > fileSize - payloadOffset) {
        break;
      }
      byte[] payload = readBytes(payloadOffset, frame.payloadBytes());
      if (Checksums.computeChecksum(payload, 0, payload.length) != frame.payloadChecksum()) {
        break;
      }
      visitor.visitRecord(offset, payload);
      provenSize = Math.max(provenSize, offset - frame.unsyncedBytes());
      offset = payloadOffset + payload.length;
    }
    return offset;
  }

  /** Implements {@link RecordFile#salvageRecords}. */
  void salvageRecords(RecordFile.Visitor visitor, RecordFile.TailCheck tailCheck) {
    long validSize = visitRecords(FileFormat.HEADER_BYTES, visitor);
    for (long offset = validSize + 1; offset < fileSize; offset++) {
      if (readFrame(offset) != null) {
        tailCheck.checkTail(validSize, true);
        validSize = visitRecords(offset, visitor);
        offset = validSize;
      }
    }
    tailCheck.checkTail(validSize, !isUnwrittenAt(validSize));
  }

  /** Returns the size through which the visited frames prove that a sync succeeded. */
  long getProvenSize() {
    return provenSize;
  }

  /**
   * Returns whether a part of the invalid record at {@code recordOffset} may never have been
   * written. Such a part lies beyond the end of the file, or is zero up to the end of a sector.
   */
  boolean isUnwrittenAt(long recordOffset) {
    RecordFrame frame = readFrame(recordOffset);
    long endOffset =
        recordOffset + RecordFrame.HEADER_BYTES + (frame == null ? 0 : frame.payloadBytes());
    if (endOffset > fileSize) {
      return true;
    }
    int sectorBytes = file.getSectorBytes();
    // The sectors of a valid header have been written.
    long offset =
        frame == null
            ? recordOffset
            : Math.ceilDiv(recordOffset + RecordFrame.HEADER_BYTES, sectorBytes) * sectorBytes;
    while (offset < endOffset) {
      int byteCount = (int) Math.min(sectorBytes - offset % sectorBytes, fileSize - offset);
      if (Arrays.equals(readBytes(offset, byteCount), new byte[byteCount])) {
        return true;
      }
      offset += byteCount;
    }
    return false;
  }

  private void checkTailWasUnsynced(long tailOffset) {
    long offset = tailOffset;
    while (offset + RecordFrame.HEADER_BYTES <= fileSize) {
      RecordFrame frame = readFrame(offset);
      if (frame == null) {
        offset++;
      } else if (offset - frame.unsyncedBytes() > tailOffset) {
        throw new CorruptDataException(
            "invalid record in %s at offset %d, although the file was synced through offset %d"
                .formatted(fileName, tailOffset, offset - frame.unsyncedBytes()));
      } else {
        offset += (long) RecordFrame.HEADER_BYTES + frame.payloadBytes();
      }
    }
  }

  private @Nullable RecordFrame readFrame(long offset) {
    if (offset + RecordFrame.HEADER_BYTES > fileSize) {
      return null;
    }
    int index = loadWindow(offset, RecordFrame.HEADER_BYTES);
    return RecordFrame.parseHeader(window, index, offset);
  }

  private byte[] readBytes(long offset, int length) {
    byte[] bytes = new byte[length];
    int index = loadWindow(offset, length);
    window.get(index, bytes);
    return bytes;
  }

  /** Makes the window cover {@code length} bytes from {@code offset}, whose index it returns. */
  private int loadWindow(long offset, int length) {
    if (offset < windowOffset || offset + length > windowOffset + window.capacity()) {
      window =
          ByteBuffer.allocate((int) Math.min(fileSize - offset, Math.max(length, WINDOW_BYTES)));
      windowOffset = offset;
      file.read(offset, window);
    }
    return (int) (offset - windowOffset);
  }
}
