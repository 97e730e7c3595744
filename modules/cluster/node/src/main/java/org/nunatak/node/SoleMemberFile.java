package org.nunatak.node;

import java.util.List;
import org.nunatak.log.StoredLog;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.FileStamp;

/**
 * Shows that a data directory is the original one of a cluster's only member. The name of the file
 * states its own inode, which no copy shares. A copy cannot know whether the cluster has grown
 * since, so it serves alone only on a confirmation. All methods are blocking.
 */
public final class SoleMemberFile {
  private static final String NAME_PREFIX = "sole-member";
  private static final String CONFIRMATION_NAME = "confirm-copy";
  private static final FileFormat FORMAT = new FileFormat("sole-member", 1);

  private SoleMemberFile() {}

  /** Lets the next start of {@code disk} serve alone, as an operator does with {@code touch}. */
  public static void writeConfirmation(Disk disk) {
    FORMAT.writeFile(disk, CONFIRMATION_NAME, new byte[0]);
  }

  static boolean hasConfirmation(Disk disk) {
    return disk.exists(CONFIRMATION_NAME);
  }

  /** Returns whether {@code disk} is the original, or has a confirmation, which this uses up. */
  static boolean checkSoleMember(Disk disk) {
    if (hasConfirmation(disk)) {
      updateFile(disk, true);
      disk.delete(CONFIRMATION_NAME);
      disk.syncDirectory();
      return true;
    }
    return isOriginal(disk);
  }

  static void updateFile(Disk disk, boolean isSoleMember) {
    List<String> names = listNames(disk);
    if (isSoleMember ? isOriginal(disk) : names.isEmpty()) {
      return;
    }
    names.forEach(disk::delete);
    if (isSoleMember) {
      FORMAT.writeFile(disk, NAME_PREFIX, new byte[0]);
      disk.rename(NAME_PREFIX, formatName(disk.getStamp(NAME_PREFIX)));
    }
    disk.syncDirectory();
  }

  private static boolean isOriginal(Disk disk) {
    return listNames(disk).stream()
        .anyMatch(name -> {
          FileStamp stamp = disk.getStamp(name);
          // Otherwise a copy may have the inode number of the deleted original.
          return name.equals(formatName(stamp))
              && (stamp.generation() != 0 || stamp.hasBirthTime() || hasLogBirthTimes(disk));
        });
  }

  /** Only a file that was written after its creation, like those of a log, can show that. */
  private static boolean hasLogBirthTimes(Disk disk) {
    return NodeIdentity.listStoreDirectories(disk).stream()
        .map(disk::openDirectory)
        .filter(store -> store.exists(ClusterNode.LOG_DIRECTORY_NAME))
        .anyMatch(
            store -> StoredLog.hasBirthTimes(store.openDirectory(ClusterNode.LOG_DIRECTORY_NAME)));
  }

  private static List<String> listNames(Disk disk) {
    return disk.listNames().stream().filter(name -> name.startsWith(NAME_PREFIX)).toList();
  }

  private static String formatName(FileStamp stamp) {
    return "%s-%x-%x-%x"
        .formatted(NAME_PREFIX, stamp.inodeNumber(), stamp.birthNanos(), stamp.generation());
  }
}
