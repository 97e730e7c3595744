package org.nunatak.runtime;

import com.google.common.base.Throwables;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file that tells the next start to verify all data, because damage has halted the node. */
public final class DamageMarker {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamageMarker.class);
  private static final String FILE_NAME = "damaged";
  private static final FileFormat FORMAT = new FileFormat("damage-marker", 1);

  private DamageMarker() {}

  /**
   * Writes the marker if a {@link CorruptDataException} is among the causes of {@code failure}, or
   * an {@link InternalError}, by which the JVM reports an unreadable page of a mapped file.
   */
  public static void recordFailure(Disk disk, Throwable failure) {
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      if (cause instanceof CorruptDataException || cause instanceof InternalError) {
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

  public static boolean isPresent(Disk disk) {
    return disk.exists(FILE_NAME);
  }

  /** Durably removes the marker. */
  public static void deleteMarker(Disk disk) {
    disk.delete(FILE_NAME);
    disk.syncDirectory();
  }
}
