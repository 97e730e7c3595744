package org.nunatak.node;

import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;

/**
 * A file that records that this node has the only copy of some of its data, or a replication factor
 * of 1, so that the node knows that even after it has lost its checkpoint or its identity.
 */
final class UnreplicatedMarker {
  private static final String FILE_NAME = "unreplicated";
  private static final FileFormat FORMAT = new FileFormat("unreplicated-marker", 1);

  private UnreplicatedMarker() {}

  static boolean isPresent(Disk disk) {
    return disk.exists(FILE_NAME);
  }

  static void deleteMarker(Disk disk) {
    disk.delete(FILE_NAME);
    disk.syncDirectory();
  }

  static void writeMarker(Disk disk) {
    FORMAT.writeFile(disk, FILE_NAME, new byte[0]);
  }
}
