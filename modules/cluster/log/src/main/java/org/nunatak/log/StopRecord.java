package org.nunatak.log;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.primitives.Longs;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.FileStamp;

/**
 * The file {@code stopped}, which shows that a log has not changed since its member stopped, also
 * after a change of the files' attributes. See journal/voter-files.md.
 *
 * <p>It holds a hash of its own inode number and birth time and of the log's small files, and the
 * next start deletes it. So a restored record is in another inode, and a record that a restore has
 * left alone describes other files.
 */
final class StopRecord {
  private static final String FILE_NAME = "stopped";
  private static final FileFormat FORMAT = new FileFormat("log stop record", 1);

  private StopRecord() {}

  /** Writes the record. The log must be verified, and nothing may write to it any more. */
  static void writeRecord(Disk directory) {
    directory.delete(FILE_NAME);
    try (DiskFile file = directory.openFile(FILE_NAME)) {
      file.write(0, createContents(directory));
      file.sync();
    }
    directory.syncDirectory();
  }

  /** Durably deletes the record, and returns whether there was one that matches the files. */
  static boolean consumeRecord(Disk directory) {
    if (!directory.exists(FILE_NAME)) {
      return false;
    }
    boolean isValid;
    try {
      isValid = readFile(directory, FILE_NAME).equals(createContents(directory));
    } catch (UncheckedIOException _) {
      // The recovery of an unreadable file reports it.
      isValid = false;
    }
    directory.delete(FILE_NAME);
    directory.syncDirectory();
    return isValid;
  }

  /** The segments are left out, because the recovery checks them against the sync mark. */
  private static ByteBuffer createContents(Disk directory) {
    FileStamp stamp = directory.getStamp(FILE_NAME);
    HashStream64 hash =
        Hashing.xxh3_64().hashStream().putLong(stamp.inodeNumber()).putLong(stamp.birthNanos());
    for (String name : directory.listNames()) {
      if (!name.equals(FILE_NAME)
          && !name.equals(LogRunFile.DIRECTORY_NAME)
          && !name.startsWith(LogFiles.SEGMENT_PREFIX)) {
        hash.putString(name).putByteArray(readFile(directory, name).array());
      }
    }
    return FORMAT.encodeFile(Longs.toByteArray(hash.getAsLong()));
  }

  private static ByteBuffer readFile(Disk directory, String name) {
    try (DiskFile file = directory.openFileForReading(name)) {
      ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
      file.read(0, contents);
      return contents.flip();
    }
  }
}
