package org.nunatak.runtime;

import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small file of a {@link FileFormat} whose payload stays on the heap, so that the scrub can write
 * it again if it is damaged, outdated or missing. Nothing else may write the file. Thread-safe.
 */
public final class ScrubbedFile implements VerifiableFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScrubbedFile.class);

  private final Disk disk;
  private final String name;
  private final FileFormat format;
  private byte @Nullable [] savedPayload;

  public ScrubbedFile(Disk disk, String name, FileFormat format) {
    this.disk = disk;
    this.name = name;
    this.format = format;
  }

  /** Like {@link FileFormat#readFile}. The scrub expects the result from now on. */
  public synchronized byte @Nullable [] recoverPayload() {
    savedPayload = format.readFile(disk, name);
    return savedPayload;
  }

  /** Like {@link FileFormat#writeFile}. */
  public synchronized void writePayload(byte[] payload) {
    // After a failed write, the file may hold either payload.
    savedPayload = null;
    format.writeFile(disk, name, payload);
    savedPayload = payload;
  }

  /** Keeps the scrub from writing the file, which may then get another owner. */
  public synchronized void stopRepairs() {
    savedPayload = null;
  }

  @Override
  public List<Task> listVerificationTasks() {
    return List.of(new Task(FileFormat.HEADER_BYTES, this::scrubFile));
  }

  private synchronized void scrubFile() {
    try {
      if (savedPayload != null) {
        repairFile(savedPayload);
      }
    } catch (UncheckedIOException failure) {
      LOGGER.warn("cannot verify or repair {} in {}: {}", name, disk, failure.getMessage());
    }
  }

  private void repairFile(byte[] payload) {
    try {
      if (!Arrays.equals(format.readFile(disk, name), payload)) {
        throw new CorruptDataException("it is missing or outdated");
      }
      disk.scrubDevice(name, 0, format.encodeFile(payload).limit());
    } catch (CorruptDataException | UnsupportedFormatException failure) {
      LOGGER.error("{} in {} is damaged; writing it again: {}", name, disk, failure.getMessage());
      format.writeFile(disk, name, payload);
    }
  }
}
