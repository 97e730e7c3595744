package org.nunatak.runtime;

import com.google.common.base.Throwables;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file that tells the next start that the node halted because it found corrupt data. */
public final class DamageMarker {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamageMarker.class);
  private static final String FILE_NAME = "damaged";
  private static final FileFormat FORMAT = new FileFormat("damage-marker", 1);

  private DamageMarker() {}

  /** Writes the marker if a {@link CorruptDataException} is among the causes of {@code failure}. */
  public static void recordFailure(Disk disk, Throwable failure) {
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      if (cause instanceof CorruptDataException) {
        try {
          FORMAT.writeFile(
              disk, FILE_NAME, String.valueOf(cause.getMessage()).getBytes(StandardCharsets.UTF_8));
        } catch (UncheckedIOException writeFailure) {
          LOGGER.error("cannot record that the data directory is damaged", writeFailure);
        }
        return;
      }
    }
  }

  /** Throws a {@link CorruptDataException} with the recorded message if the marker exists. */
  public static void checkAbsent(Disk disk) {
    byte[] message = FORMAT.readFile(disk, FILE_NAME);
    if (message != null) {
      throw new CorruptDataException(
          "the previous run found corrupt data and recorded it in the file '%s': %s"
              .formatted(FILE_NAME, new String(message, StandardCharsets.UTF_8)));
    }
  }

  /** Durably removes the marker. */
  public static void deleteMarker(Disk disk) {
    disk.delete(FILE_NAME);
    disk.syncDirectory();
  }
}
