package org.nunatak.protocol;

import java.util.regex.Pattern;

/**
 * A snapshot that stays readable until its name is dropped. See journal/named-snapshots.md.
 *
 * @param position a log position, which clients see through the {@link Timeline}
 */
public record NamedSnapshot(String name, long position, long createdEpochMillis) {
  /** Each checkpoint of the log repeats all names. */
  public static final int MAX_COUNT = 1000;

  /** The length of {@link ClusterMetadata#droppedSnapshots}, which each checkpoint repeats. */
  static final int MAX_DROPPED_COUNT = 64;

  /** Neither a timestamp nor a time starts with a letter. */
  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z][A-Za-z0-9._-]{0,63}");

  public static boolean isValidName(String name) {
    return NAME_PATTERN.matcher(name).matches();
  }
}
