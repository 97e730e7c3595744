package org.nunatak.admin.backup;

import java.util.function.BiConsumer;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.SegmentReader;

/**
 * The source's positions (after, through] that one commit of a restore replays.
 *
 * @param lastTimedPosition see {@link JobRequest.Replay}
 */
record ReplayWindow(long after, long through, long lastTimedPosition) {
  static final ReplayWindow EMPTY = new ReplayWindow(0, 0, 0);

  /**
   * Passes each statement that changed in the window, and whether its last change was a retraction.
   */
  void selectLastVersions(BackupFrame.Versions frame, BiConsumer<Key, Boolean> consumer) {
    Key previous = null;
    // The versions of a key descend by position, and an add precedes a retraction of the same
    // commit.
    for (SegmentReader reader = new SegmentReader(frame.segment()); reader.next(); ) {
      long position = reader.getTimestamp();
      if (position > after && position <= through && !reader.getKey().equals(previous)) {
        if (position > lastTimedPosition) {
          throw new StoreException(
              StoreException.Code.INVALID_INPUT,
              "the archive lacks the times of the commits around that time; restore to a timestamp");
        }
        previous = reader.getKey();
        consumer.accept(previous, reader.isRetraction());
      }
    }
  }
}
