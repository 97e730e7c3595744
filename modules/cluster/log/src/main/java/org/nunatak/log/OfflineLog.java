package org.nunatak.log;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Disk;

/**
 * Reads and rewrites the log of a stopped node, to continue it without its voters. That breaks
 * Raft's rules, so the node must then leave their cluster.
 */
public final class OfflineLog implements AutoCloseable {
  private static final int BATCH_BYTES = 4 << 20;

  private final LogFiles files;
  private final LogOutline outline = new LogOutline();
  private final DurableState state;

  /** Opens the log in {@code directory}, which {@link StoredLog#isPresent} must confirm. */
  public OfflineLog(Disk directory, long nodeId) {
    files = new LogFiles(directory, nodeId, Runnable::run, LogOptions.DEFAULT);
    try {
      LogFiles.StateFile stateFile = requireNonNull(files.readStateFile());
      state = stateFile.state();
      LogRecovery recovery = new LogRecovery(outline, state.base());
      files.recoverSegments(stateFile, recovery::visitEntry);
      recovery.verifyContinuity();
    } catch (RuntimeException failure) {
      files.close();
      throw failure;
    }
  }

  /**
   * Creates a log without entries or voters that ends at {@code position}, in an empty directory.
   */
  public static void createLog(Disk directory, long nodeId, long position, long hash) {
    LogBase base = new LogBase(new EntryId(position == 0 ? 0 : 1, position), hash, Voters.NONE);
    try (LogFiles files = new LogFiles(directory, nodeId, Runnable::run, LogOptions.DEFAULT)) {
      files.createLog(DurableState.INITIAL.withBase(base));
    }
  }

  public long getFirstPosition() {
    return outline.getBasePosition() + 1;
  }

  public long getLastPosition() {
    return outline.getLastPosition();
  }

  /** Returns the log hash at the position before the first retained entry. */
  public long getBaseHash() {
    return state.base().lastHash();
  }

  /** Returns the position through which the files prove the entries to be committed. */
  public long getCommitPosition() {
    return Math.clamp(files.getCommitPosition(), outline.getBasePosition(), getLastPosition());
  }

  /** Returns the term of the last entry. */
  public long getLastTerm() {
    return outline.getLastId().term();
  }

  /** Passes each retained entry, committed or not, to {@code visitor}. */
  public void visitEntries(Consumer<LogEntry> visitor) {
    long position = getFirstPosition();
    while (position <= getLastPosition()) {
      List<Entry> entries = files.readEntries(position, getLastPosition(), BATCH_BYTES);
      entries.forEach(entry -> visitor.accept(entry.toLogEntry()));
      position = entries.getLast().position() + 1;
    }
  }

  /**
   * Durably replaces the entries after {@code position} by {@code payloads} in a new term, and
   * makes {@code voter} the only voter. Can be repeated after a failure.
   */
  public void forceEntries(long position, List<byte[]> payloads, Peer voter) {
    long term = Math.max(state.term(), getLastTerm()) + 1;
    long hash =
        position < getFirstPosition()
            ? getBaseHash()
            : files.readEntries(position, position, BATCH_BYTES).getFirst().hash();
    files.writeMark(Math.min(files.getCommitPosition(), position));
    files.syncMark();
    files.writeState(new DurableState(term, voter.nodeId(), EntryId.NONE, state.base()), false);
    List<Entry> entries = new ArrayList<>();
    for (byte[] payload : payloads) {
      entries.add(Entry.create(position + entries.size() + 1, term, hash, payload, null));
      hash = entries.getLast().hash();
    }
    entries.add(
        Entry.create(
            position + entries.size() + 1,
            term,
            hash,
            Entry.NO_PAYLOAD,
            new Voters(List.of(voter))));
    files.appendEntries(entries);
    entries.forEach(outline::addEntry);
    files.markVerified();
    files.clearUnverifiedHistory();
  }

  @Override
  public void close() {
    files.close();
  }
}
