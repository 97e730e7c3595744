package org.nunatak.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.FileFormat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a {@link VersionTable} in {@code versions-0} and {@code versions-1}. They are overwritten
 * in turn, so that a write needs no free space and a torn one leaves the previous table.
 *
 * <p>Payload, as big-endian longs: the number of the write, the entry count, each node ID with its
 * {@link DiskVersion}, and zeros up to a fixed length. Thread-safe.
 */
final class VersionFiles implements AutoCloseable {
  /** More than the voters of a joint configuration. */
  static final int ENTRY_LIMIT = 16;

  private static final Logger LOGGER = LoggerFactory.getLogger(VersionFiles.class);
  private static final FileFormat FORMAT = new FileFormat("log versions", 1);
  private static final int FILE_COUNT = 2;
  private static final int PAYLOAD_BYTES = (2 + 4 * ENTRY_LIMIT) * Long.BYTES;

  private final Disk directory;
  private final List<DiskFile> files = new ArrayList<>();
  private long writeNumber;

  VersionFiles(Disk directory) {
    this.directory = directory;
  }

  /** Opens the files, and returns the last table that was written whole, which is then durable. */
  synchronized Map<Long, DiskVersion> recoverVersions() {
    Map<Long, DiskVersion> versions = Map.of();
    for (int index = 0; index < FILE_COUNT; index++) {
      String name = "versions-" + index;
      ByteBuffer payload = ByteBuffer.wrap(recoverPayload(name));
      files.add(directory.openFile(name));
      long number = payload.getLong();
      if (number > writeNumber) {
        writeNumber = number;
        versions = decodeVersions(payload);
      }
    }
    if (writeNumber > 0) {
      // The sync of this write may have failed, and the next write replaces the previous table.
      writeFile(versions);
    }
    return versions;
  }

  /** Durably replaces the table, unless the files are closed. */
  synchronized void writeVersions(Map<Long, DiskVersion> versions) {
    if (!files.isEmpty()) {
      writeNumber++;
      writeFile(versions);
    }
  }

  @Override
  public synchronized void close() {
    files.forEach(DiskFile::close);
    files.clear();
  }

  private void writeFile(Map<Long, DiskVersion> versions) {
    ByteBuffer payload =
        ByteBuffer.allocate(PAYLOAD_BYTES).putLong(writeNumber).putLong(versions.size());
    versions.forEach((nodeId, version) ->
        payload
            .putLong(nodeId)
            .putLong(version.generation())
            .putLong(version.token())
            .putLong(version.sequenceNumber()));
    DiskFile file = files.get((int) (writeNumber % FILE_COUNT));
    file.write(0, FORMAT.encodeFile(payload.array()));
    file.sync();
  }

  /** Returns the payload of a file. One that is absent, torn or damaged is replaced by zeros. */
  private byte[] recoverPayload(String name) {
    try {
      byte[] payload = FORMAT.readFile(directory, name);
      if (payload != null) {
        return payload;
      }
    } catch (CorruptDataException failure) {
      LOGGER.info("Replacing the log's file '{}': {}", name, failure.getMessage());
    }
    byte[] payload = new byte[PAYLOAD_BYTES];
    FORMAT.writeFile(directory, name, payload);
    return payload;
  }

  private static Map<Long, DiskVersion> decodeVersions(ByteBuffer payload) {
    Map<Long, DiskVersion> versions = new LinkedHashMap<>();
    for (long count = payload.getLong(); count > 0; count--) {
      versions.put(
          payload.getLong(),
          new DiskVersion(payload.getLong(), payload.getLong(), payload.getLong()));
    }
    return versions;
  }
}
