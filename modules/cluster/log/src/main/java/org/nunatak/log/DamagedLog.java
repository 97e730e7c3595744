package org.nunatak.log;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;

/**
 * The damaged log of a cluster's only voter, which is not open. Each of its synced entries counts
 * as committed. It is of use if the entries after an applied position are all intact.
 */
public final class DamagedLog implements AutoCloseable {
  private final LogFiles files;
  private final LogFiles.StateFile stateFile;

  /** The last entry that the scan has visited. */
  private long lastPosition;

  private long lastHash;

  /** Whether the visited entries form a hash chain from the applied position. */
  private boolean isContinuous;

  private boolean hasAppliedEntry;

  /** Opens the log in {@code directory}, whose state file must be intact. */
  public DamagedLog(Disk directory, long nodeId) {
    files = new LogFiles(directory, nodeId, Runnable::run, LogOptions.DEFAULT);
    LogFiles.StateFile stored = files.readStateFile();
    if (stored == null) {
      throw new CorruptDataException("the log is missing from " + directory);
    }
    stateFile = stored;
  }

  /**
   * Passes all entries after the one at {@code position} with {@code hash} to {@code visitor}.
   *
   * @throws CorruptDataException before the first call, if one of them may be damaged or missing
   */
  public void visitEntriesAfter(long position, long hash, Consumer<LogEntry> visitor) {
    scanEntries(position, hash, _ -> {});
    scanEntries(position, hash, visitor);
  }

  /**
   * Atomically replaces all visited entries by {@code payloads}, which continue their positions,
   * and makes {@code voter} the only voter.
   */
  public void replaceEntries(List<byte[]> payloads, Peer voter) {
    DurableState state = stateFile.state();
    List<Entry> entries = new ArrayList<>();
    long hash = lastHash;
    for (byte[] payload : payloads) {
      entries.add(
          Entry.create(lastPosition + entries.size() + 1, state.term(), hash, payload, null));
      hash = entries.getLast().hash();
    }
    files.appendEntries(entries);
    EntryId lastId = new EntryId(state.term(), lastPosition);
    files.writeState(
        state.withBase(new LogBase(lastId, lastHash, new Voters(List.of(voter)))), false);
  }

  @Override
  public void close() {
    files.close();
  }

  private void scanEntries(long position, long hash, Consumer<LogEntry> visitor) {
    lastPosition = position;
    lastHash = hash;
    isContinuous = true;
    boolean hasIntactEnd =
        files.salvageSegments(
            stateFile,
            entry -> {
              if (entry.position() > position) {
                isContinuous &= entry.position() == lastPosition + 1 && entry.followsHash(lastHash);
                lastPosition = entry.position();
                lastHash = entry.hash();
                visitor.accept(entry.toLogEntry());
              } else if (lastPosition > position) {
                // It supersedes the entries that have been visited.
                isContinuous = false;
              } else {
                hasAppliedEntry = entry.position() == position && entry.hash() == hash;
              }
            });
    if (!hasIntactEnd || !isContinuous || (lastPosition == position && !hasAppliedEntry)) {
      throw new CorruptDataException(
          "the damage may include entries after position %d, the last that this node has applied"
              .formatted(position));
    }
  }
}
