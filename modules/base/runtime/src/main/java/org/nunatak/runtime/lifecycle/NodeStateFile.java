package org.nunatak.runtime.lifecycle;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;

/**
 * The durable flags of a data directory. They are in the file's name, as in {@code
 * node-state+damaged+unreplicated}, so damaged contents lose no flag and a change is one rename. If
 * a restore has added a second file, the flags of both count. Thread-safe.
 */
public final class NodeStateFile {
  /** The lowercase names are stored. Releases up to 0.3.0 have a marker file of each name. */
  public enum Flag {
    /** Damage has halted the node, so the next start verifies all files. */
    DAMAGED,
    /** The node has left its cluster. */
    DECOMMISSIONED,
    /** The node holds commits that the cluster lacks. */
    DIVERGED,
    /** The node may have the only copy of some data. */
    UNREPLICATED;

    private String getStoredName() {
      return Ascii.toLowerCase(name());
    }
  }

  private static final String NAME_PREFIX = "node-state";
  private static final Pattern NAME_PATTERN = Pattern.compile(NAME_PREFIX + "(\\+[a-z]+)*");
  private static final FileFormat FORMAT = new FileFormat("node-state", 1);

  private NodeStateFile() {}

  /** Returns the flags, including those in marker files. Changes no file. */
  public static synchronized Set<Flag> readFlags(Disk disk) {
    return parseFlags(disk.listNames());
  }

  /** Returns the flags of a data directory whose entries are {@code names}. */
  public static Set<Flag> parseFlags(List<String> names) {
    List<String> storedNames =
        selectFileNames(names).stream().flatMap(Splitter.on('+')::splitToStream).toList();
    Set<Flag> flags = EnumSet.noneOf(Flag.class);
    for (Flag flag : Flag.values()) {
      if (storedNames.contains(flag.getStoredName()) || names.contains(flag.getStoredName())) {
        flags.add(flag);
      }
    }
    return flags;
  }

  public static boolean hasFlag(Disk disk, Flag flag) {
    return readFlags(disk).contains(flag);
  }

  /** Durably sets or clears {@code flag}. */
  public static synchronized void writeFlag(Disk disk, Flag flag, boolean isSet) {
    Set<Flag> flags = readFlags(disk);
    if (isSet) {
      flags.add(flag);
    } else {
      flags.remove(flag);
      disk.delete(flag.getStoredName());
    }
    writeFlags(disk, flags);
  }

  /** Replaces the marker files. Earlier releases must already refuse the directory. */
  public static synchronized void convertMarkers(Disk disk) {
    Set<Flag> flags = readFlags(disk);
    writeFlags(disk, flags);
    flags.forEach(flag -> disk.delete(flag.getStoredName()));
  }

  private static void writeFlags(Disk disk, Set<Flag> flags) {
    String name =
        flags.stream()
            .map(flag -> "+" + flag.getStoredName())
            .collect(Collectors.joining("", NAME_PREFIX, ""));
    List<String> oldNames = selectFileNames(disk.listNames());
    if (oldNames.isEmpty()) {
      FORMAT.writeFile(disk, name, new byte[0]);
      return;
    }
    if (oldNames.size() > 1) {
      FORMAT.writeFile(disk, name, new byte[0]);
      oldNames.stream().filter(oldName -> !oldName.equals(name)).forEach(disk::delete);
    } else if (!oldNames.contains(name)) {
      disk.rename(oldNames.getFirst(), name);
    }
    disk.syncDirectory();
  }

  private static List<String> selectFileNames(List<String> names) {
    return names.stream().filter(NAME_PATTERN.asMatchPredicate()).toList();
  }
}
