package org.nunatak.replica;

import java.util.List;
import org.nunatak.runtime.Disk;

/**
 * The subdirectories of a storage node. One that is unusable is quarantined, by a rename to {@code
 * NAME.damaged}, until the node has copied its data again.
 */
record ReplicaDirectory(Disk disk) {
  static final String STATEMENTS = "statements";
  static final String LEXICON = "lexicon";
  static final String WAL = "wal";

  /** The statements come first, because they hold the checkpoint that describes the others. */
  static final List<String> ALL = List.of(STATEMENTS, LEXICON, WAL);

  private static final String QUARANTINE_SUFFIX = ".damaged";

  /** Durably empties {@code names}. A directory that is quarantined again gets a number. */
  void quarantine(List<String> names) {
    for (String name : names) {
      if (disk.exists(name)) {
        String newName = name + QUARANTINE_SUFFIX;
        for (int number = 2; disk.exists(newName); number++) {
          newName = name + "." + number + QUARANTINE_SUFFIX;
        }
        disk.rename(name, newName);
      }
      disk.syncDirectory();
    }
  }

  void deleteQuarantinedFiles() {
    for (String name : disk.listNames()) {
      if (name.endsWith(QUARANTINE_SUFFIX)) {
        disk.delete(name);
        disk.syncDirectory();
      }
    }
  }

  /** Returns whether a subdirectory has no file, apart from temporary ones. */
  boolean isEmpty(String directoryName) {
    return disk.openDirectory(directoryName).listNames().stream()
        .allMatch(name -> name.endsWith(".tmp"));
  }
}
