package org.nunatak.clustersimulation;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.nunatak.simulatedruntime.SimulatedDisk;

/** The ways in which one file of a stopped node loses synced data. */
enum SimulatedFileDamage {
  FLIP_BIT,
  FLIP_BIT_IN_TAIL,
  ZERO_TAIL,
  TRUNCATE,
  TRUNCATE_TAIL,
  DELETE,
  DELETE_DIRECTORY,
  DELETE_STORE,
  /** Overwrites the file with its contents in an older copy of the disk, or deletes a newer one. */
  REPLACE_WITH_OLDER;

  /** About one record. */
  private static final int TAIL_BYTES = 100;

  /**
   * Returns a file whose path contains {@code pathPart}, or "" if there is none. Each kind of file
   * is equally likely, and the newest file of a kind is preferred.
   */
  static String pickFile(RandomGenerator random, SimulatedDisk disk, String pathPart) {
    Map<String, List<String>> pathsByKind =
        disk.getFileSizes().keySet().stream()
            .filter(path -> path.contains(pathPart))
            .collect(
                Collectors.groupingBy(
                    path -> path.replaceAll("[0-9]+", ""), TreeMap::new, Collectors.toList()));
    if (pathsByKind.isEmpty()) {
      return "";
    }
    List<String> paths = Choices.pick(random, List.copyOf(pathsByKind.values()));
    return random.nextBoolean() ? paths.getLast() : Choices.pick(random, paths);
  }

  /** Damages the file at {@code path}, and returns the path of what has been damaged. */
  String damageFile(
      RandomGenerator random, SimulatedDisk disk, SimulatedDisk olderDisk, String path) {
    byte[] contents = disk.readFile(path);
    int offset = random.nextInt(Math.max(1, contents.length));
    int tailOffset = Math.max(0, disk.findLastUsedOffset(path) - random.nextInt(TAIL_BYTES));
    String damagedPath = path;
    switch (contents.length == 0 ? DELETE : this) {
      case FLIP_BIT -> disk.corruptByte(path, offset);
      case FLIP_BIT_IN_TAIL -> disk.corruptByte(path, tailOffset);
      case ZERO_TAIL -> {
        Arrays.fill(contents, tailOffset, contents.length, (byte) 0);
        disk.overwriteFile(path, contents);
      }
      case TRUNCATE -> disk.truncateFile(path, offset);
      case TRUNCATE_TAIL -> disk.truncateFile(path, tailOffset);
      case DELETE -> disk.deletePath(path);
      case DELETE_DIRECTORY, DELETE_STORE -> {
        int endIndex = this == DELETE_STORE ? path.indexOf('/') : path.lastIndexOf('/');
        damagedPath = endIndex < 0 ? path : path.substring(0, endIndex);
        disk.deletePath(damagedPath);
      }
      case REPLACE_WITH_OLDER -> {
        if (olderDisk.getFileSizes().containsKey(path)) {
          disk.overwriteFile(path, olderDisk.readFile(path));
        } else {
          disk.deletePath(path);
        }
      }
    }
    return damagedPath;
  }
}
