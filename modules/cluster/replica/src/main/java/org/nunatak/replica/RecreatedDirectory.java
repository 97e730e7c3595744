package org.nunatak.replica;

import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.function.BooleanSupplier;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.ForwardingDisk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A subdirectory of a running replica that the next write creates again after its deletion. The
 * {@link Scrubber} finds the files that were in it missing, and starts their repair. Thread-safe.
 */
final class RecreatedDirectory extends ForwardingDisk {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecreatedDirectory.class);

  private final Disk parent;
  private final String directoryName;
  private volatile BooleanSupplier isReplaceable = () -> false;

  RecreatedDirectory(Disk parent, String directoryName) {
    super(parent.openDirectory(directoryName));
    this.parent = parent;
    this.directoryName = directoryName;
  }

  /**
   * Sets the test for whether peers have the data. A node with the only copy must halt instead, or
   * its next checkpoint would delete the write-ahead log that a directory needs if it is put back.
   */
  void setReplacementCheck(BooleanSupplier check) {
    isReplaceable = check;
  }

  @Override
  public DiskFile openFile(String name) {
    try {
      return super.openFile(name);
    } catch (UncheckedIOException failure) {
      recreateDirectory(failure);
      return super.openFile(name);
    }
  }

  @Override
  public void syncDirectory() {
    try {
      super.syncDirectory();
    } catch (UncheckedIOException failure) {
      recreateDirectory(failure);
      super.syncDirectory();
    }
  }

  /** Throws {@code failure} unless it is a deletion that the node can repair while it runs. */
  private void recreateDirectory(UncheckedIOException failure) {
    if (!(failure.getCause() instanceof NoSuchFileException)
        || !parent.exists(ReplicaDirectory.WAL)
        || !isReplaceable.getAsBoolean()) {
      throw failure;
    }
    LOGGER.error("creating the directory {} again, which has been deleted", this);
    parent.openDirectory(directoryName);
  }
}
