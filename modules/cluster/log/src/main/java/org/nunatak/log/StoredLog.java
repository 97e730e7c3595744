package org.nunatak.log;

import java.util.List;
import org.nunatak.runtime.Disk;

/** Operates on the files of a log that is not open. */
public final class StoredLog {
  private StoredLog() {}

  /** Returns whether a log has been created in {@code directory}. */
  public static boolean isPresent(Disk directory) {
    return directory.exists(LogFiles.STATE_FILE_NAME);
  }

  /**
   * Creates a log without entries in place of a lost one. It is unverified, so its member does not
   * vote until it has heard from all voters.
   */
  public static void createReplacement(Disk directory, long nodeId) {
    try (LogFiles files = new LogFiles(directory, nodeId, Runnable::run, LogOptions.DEFAULT)) {
      files.writeState(DurableState.INITIAL, true);
    }
  }

  /**
   * Returns the stored entries from {@code firstPosition} through at most {@code lastPosition},
   * committed or not. Returns none if {@code firstPosition} is not retained.
   */
  public static List<LogEntry> readEntries(
      Disk directory, long nodeId, long firstPosition, long lastPosition) {
    try (LogFiles files = new LogFiles(directory, nodeId, Runnable::run, LogOptions.DEFAULT)) {
      LogFiles.StateFile stateFile = files.readStateFile();
      if (stateFile == null || firstPosition <= stateFile.state().base().lastId().position()) {
        return List.of();
      }
      files.recoverSegments(stateFile, _ -> {});
      return files.readEntries(firstPosition, lastPosition, Integer.MAX_VALUE).stream()
          .map(Entry::toLogEntry)
          .toList();
    }
  }

  /** Returns whether the log in {@code directory} shows that its file system has birth times. */
  public static boolean hasBirthTimes(Disk directory) {
    return directory.exists(SyncMark.FILE_NAME)
        && directory.getStamp(SyncMark.FILE_NAME).hasBirthTime();
  }
}
