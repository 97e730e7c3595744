package org.nunatak.runtime;

import com.google.common.base.Throwables;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that keeps a node from starting after a {@link DivergenceException}. Once the cluster has
 * released that part of its log, the node could no longer notice, and would replace its commits.
 */
public final class DivergenceMarker {
  private static final Logger LOGGER = LoggerFactory.getLogger(DivergenceMarker.class);
  private static final String FILE_NAME = "diverged";
  private static final FileFormat FORMAT = new FileFormat("divergence-marker", 1);

  private DivergenceMarker() {}

  /** Writes the marker if a {@link DivergenceException} is among the causes of {@code failure}. */
  public static void recordFailure(Disk disk, Throwable failure) {
    if (Throwables.getCausalChain(failure).stream()
        .anyMatch(DivergenceException.class::isInstance)) {
      try {
        FORMAT.writeFile(disk, FILE_NAME, new byte[0]);
      } catch (UncheckedIOException writeFailure) {
        LOGGER.error("cannot write the file '{}'", FILE_NAME, writeFailure);
      }
    }
  }

  public static boolean isPresent(Disk disk) {
    return disk.exists(FILE_NAME);
  }

  /** Throws a {@link DivergenceException} if the marker exists. */
  public static void checkAbsent(Disk disk) {
    if (isPresent(disk)) {
      throw new DivergenceException(
          "an earlier run recorded that in the file '%s'".formatted(FILE_NAME));
    }
  }

  /** Durably removes the marker. */
  public static void deleteMarker(Disk disk) {
    disk.delete(FILE_NAME);
    disk.syncDirectory();
  }
}
