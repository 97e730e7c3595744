package org.nunatak.log;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.RecordFile;
import org.nunatak.runtime.ScrubbedFile;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.UnsupportedFormatException;
import org.nunatak.runtime.VerifiableFiles;
import org.nunatak.runtime.lifecycle.LogEvidence;
import org.nunatak.runtime.lifecycle.TrustPolicy;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a log. One thread at a time may write; any thread may read.
 *
 * <p>The file {@code state} holds a {@link StateFile}. Each {@code segment-N} is a {@link
 * RecordFile} whose records are the node's ID, from version 3 on, and then runs of consecutive
 * entries. Segments are never rewritten: a record supersedes all earlier entries at or after its
 * first position. {@link IntegrityFiles} records how much of both has been synced.
 */
final class LogFiles implements AutoCloseable, VerifiableFiles {
  /**
   * Segments before {@code firstSegmentNumber} are garbage, so that a release is atomic.
   *
   * @param nodeId the node that wrote the file, or 0 if a release before 0.4.0 wrote it
   */
  record StateFile(DurableState state, long firstSegmentNumber, @Since(4) long nodeId) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(LogFiles.class);
  static final String STATE_FILE_NAME = "state";
  static final String SEGMENT_PREFIX = "segment-";
  private static final FileFormat STATE_FORMAT = new FileFormat("log state", 2, 1);
  private static final FileFormat SEGMENT_FORMAT = new FileFormat("log segment", 3, 1);
  private static final Codec<StateFile> STATE_CODEC = Codecs.of(StateFile.class);
  private static final Codec<Entry[]> RECORD_CODEC = Codecs.of(Entry[].class);

  /** After a release a segment ends early, so that an almost idle log does not keep a large one. */
  private static final int EARLY_ROLL_DIVISOR = 32;

  private final Disk directory;
  private final long nodeId;
  private final Executor deletionExecutor;
  private final LogOptions options;
  private final RecordIndex index = new RecordIndex();
  private final LargeEntries largeEntries = new LargeEntries();
  private final NavigableMap<Long, RecordFile> segments = new ConcurrentSkipListMap<>();
  private final Set<Long> damagedSegmentNumbers = new ConcurrentSkipListSet<>();
  private final ScrubbedFile storedState;
  private final IntegrityFiles integrity;
  private long nextSegmentNumber;
  private long voteRank;
  private long commitPosition;
  private boolean hasStateChanged;

  LogFiles(Disk directory, long nodeId, Executor deletionExecutor, LogOptions options) {
    this.directory = directory;
    this.nodeId = nodeId;
    this.deletionExecutor = deletionExecutor;
    this.options = options;
    storedState = new ScrubbedFile(directory, STATE_FILE_NAME, STATE_FORMAT);
    integrity = new IntegrityFiles(directory, this::createMark);
  }

  /** Returns the stored state, or null if the directory holds no log. */
  @Nullable StateFile readStateFile() {
    // A killed process may have left a rename that is visible but not durable.
    directory.syncDirectory();
    byte[] bytes = storedState.recoverPayload();
    if (bytes == null && !listSegmentNumbers().isEmpty()) {
      throw new CorruptDataException("the log has segments but no file " + STATE_FILE_NAME);
    }
    StateFile stateFile = bytes == null ? null : STATE_CODEC.decode(bytes);
    if (stateFile != null && stateFile.nodeId() != 0) {
      checkOwner(STATE_FILE_NAME, stateFile.nodeId());
    }
    return stateFile;
  }

  /** Creates a verified log without entries. */
  void createLog(DurableState state) {
    integrity.markVerified();
    writeState(state, true);
  }

  /**
   * Opens the segments and visits all their entries, superseded ones too, in write order.
   *
   * @throws CorruptDataException if the files lack something that is known to have been synced
   */
  void recoverSegments(StateFile stateFile, Consumer<Entry> visitor) {
    LogInspector inspector = new LogInspector(directory);
    SyncMark mark = inspector.getMark();
    voteRank = stateFile.state().getVoteRank();
    if (voteRank < mark.voteRank()) {
      throw new CorruptDataException(
          "the log's file %s, of term %d, is older than the last one that was synced"
              .formatted(STATE_FILE_NAME, stateFile.state().term()));
    }
    nextSegmentNumber = stateFile.firstSegmentNumber();
    for (long number : listSegmentNumbers()) {
      if (number < stateFile.firstSegmentNumber()) {
        directory.delete(getSegmentName(number));
      } else {
        checkSegmentsExistBefore(number);
        recoverSegment(number, number == mark.segmentNumber() ? mark.segmentSize() : 0, visitor);
        nextSegmentNumber = number + 1;
      }
    }
    checkSegmentsExistBefore(mark.segmentNumber() + (mark.segmentSize() > 0 ? 1 : 0));
    // The position of an earlier mark may refer to entries that have been dropped since.
    commitPosition = segments.containsKey(mark.segmentNumber()) ? mark.commitPosition() : 0;
    LogEvidence evidence = inspector.readEvidence(createMark(mark.stampHash()));
    integrity.beginRun(TrustPolicy.classifyLog(evidence), inspector.hasBeenUnverified());
  }

  /**
   * In place of {@link #recoverSegments}, visits the intact entries in write order, and returns
   * whether the last of them is the last that was synced. Later entries go to a new segment.
   */
  boolean salvageSegments(StateFile stateFile, Consumer<Entry> visitor) {
    SyncMark mark = new LogInspector(directory).getMark();
    AtomicBoolean hasIntactEnd = new AtomicBoolean();
    nextSegmentNumber = stateFile.firstSegmentNumber();
    for (long number : listSegmentNumbers()) {
      if (number >= nextSegmentNumber) {
        String name = getSegmentName(number);
        long syncedSize = number == mark.segmentNumber() ? mark.segmentSize() : 0;
        RecordFile.salvageRecords(
            directory,
            name,
            (_, payload) -> {
              for (Entry entry : decodeRecord(name, payload)) {
                hasIntactEnd.set(true);
                visitor.accept(entry);
              }
            },
            (validSize, isDamaged) -> {
              if (isDamaged || validSize < syncedSize) {
                hasIntactEnd.set(false);
              }
            });
        nextSegmentNumber = number + 1;
      }
    }
    return hasIntactEnd.get()
        && nextSegmentNumber >= mark.segmentNumber() + (mark.segmentSize() > 0 ? 1 : 0);
  }

  /** Returns why the log may lack entries or votes that it had synced, or null if it cannot. */
  @Nullable String getUnverifiedReason() {
    return integrity.getUnverifiedReason();
  }

  /** See {@link IntegrityFiles#hasBeenUnverified}. */
  boolean hasBeenUnverified() {
    return integrity.hasBeenUnverified();
  }

  void clearUnverifiedHistory() {
    integrity.clearUnverifiedHistory();
  }

  /** See {@link IntegrityFiles#invalidateCopies}. */
  void invalidateCopies() {
    integrity.invalidateCopies();
  }

  /** Durably undoes {@link #markVerified}. */
  void markUnverified(String reason) {
    integrity.markUnverified(reason);
  }

  /** Durably records that the log has all that this member ever promised to keep. */
  void markVerified() {
    integrity.markVerified();
  }

  /** Returns the position through which the stored entries are known to be committed. */
  long getCommitPosition() {
    return commitPosition;
  }

  /**
   * Records that all writes so far are synced, and the stored entries committed through {@code
   * newCommitPosition}. The record is durable after {@link #syncMark}.
   */
  void writeMark(long newCommitPosition) {
    commitPosition = newCommitPosition;
    integrity.writeMark();
  }

  /** Thread-safe. */
  void syncMark() {
    integrity.syncMark();
  }

  /** Durably appends {@code entries}, which supersede any at or after their first position. */
  void appendEntries(List<Entry> entries) {
    int segmentBytes = options.segmentBytes() / (hasStateChanged ? EARLY_ROLL_DIVISOR : 1);
    hasStateChanged = false;
    if (segments.isEmpty()
        || damagedSegmentNumbers.contains(segments.lastKey())
        || segments.lastEntry().getValue().getSize() >= segmentBytes
        || segments.lastEntry().getValue().getVersion() < SEGMENT_FORMAT.version()) {
      long number = nextSegmentNumber++;
      segments.put(
          number, RecordFile.open(directory, getSegmentName(number), SEGMENT_FORMAT, (_, _) -> {}));
    }
    Map.Entry<Long, RecordFile> segment = segments.lastEntry();
    if (segment.getValue().getSize() == FileFormat.HEADER_BYTES) {
      segment.getValue().append(Longs.toByteArray(nodeId));
    }
    int nextIndex = 0;
    while (nextIndex < entries.size()) {
      EntryBatch batch = new EntryBatch(options.batchBytes());
      while (nextIndex < entries.size() && batch.tryAdd(entries.get(nextIndex))) {
        nextIndex++;
      }
      Entry[] run = batch.getEntries().toArray(Entry[]::new);
      long offset = segment.getValue().append(RECORD_CODEC.encodeChunks(run));
      indexRecord(run, segment.getKey(), offset);
    }
    segment.getValue().sync();
  }

  /**
   * Durably replaces the state, and deletes the segments that hold no entry after its base, or all
   * segments if {@code dropsEntries}.
   */
  void writeState(DurableState state, boolean dropsEntries) {
    RecordIndex.Location first =
        dropsEntries ? null : index.findRecord(state.base().lastId().position() + 1);
    long firstSegmentNumber = first == null ? nextSegmentNumber : first.segmentNumber();
    storedState.writePayload(STATE_CODEC.encode(new StateFile(state, firstSegmentNumber, nodeId)));
    hasStateChanged = true;
    boolean hasNewVote = state.getVoteRank() > voteRank;
    voteRank = state.getVoteRank();
    if (dropsEntries) {
      commitPosition = 0;
    }
    index.removeSegmentsBefore(firstSegmentNumber);
    largeEntries.removeSegmentsBefore(firstSegmentNumber);
    for (long number : List.copyOf(segments.headMap(firstSegmentNumber).keySet())) {
      RecordFile segment = requireNonNull(segments.remove(number));
      deletionExecutor.execute(() -> {
        segment.close();
        directory.delete(getSegmentName(number));
      });
    }
    if (!hasNewVote) {
      // Of the state, the name of the run file covers only the term and the vote.
      integrity.invalidateCopies();
    }
  }

  /** Reads entries from {@code position} through {@code lastPosition}, or none if released. */
  List<Entry> readEntries(long position, long lastPosition, int byteLimit) {
    EntryBatch batch = new EntryBatch(byteLimit);
    long nextPosition = position;
    while (nextPosition <= lastPosition) {
      RecordIndex.Location location = index.findRecord(nextPosition);
      Entry[] run = location == null ? null : readRecordFor(batch, location);
      if (location == null || run == null) {
        break;
      }
      long endPosition = Math.min(location.endPosition(), lastPosition + 1);
      for (; nextPosition < endPosition; nextPosition++) {
        if (!batch.tryAdd(run[(int) (nextPosition - run[0].position())])) {
          return batch.getEntries();
        }
      }
    }
    return batch.getEntries();
  }

  @Override
  public List<Task> listVerificationTasks() {
    List<Task> tasks = new ArrayList<>(storedState.listVerificationTasks());
    segments.forEach(
        (number, segment) -> tasks.add(new Task(segment.getSize(), () -> scrubSegment(number))));
    return tasks;
  }

  /** Returns whether the scrub has found damage in a segment that is not released yet. */
  boolean hasDamagedSegment() {
    return damagedSegmentNumbers.stream().anyMatch(segments::containsKey);
  }

  /**
   * A damaged segment gets no further entries, so that a release deletes it. A halt would replace
   * the whole log, whose intact entries the other voters may lack.
   */
  private void scrubSegment(long number) {
    RecordFile segment = segments.get(number);
    try {
      if (segment != null) {
        segment.scrubRecords(directory, SEGMENT_FORMAT);
      }
    } catch (CorruptDataException | UnsupportedFormatException failure) {
      if (segments.containsKey(number) && damagedSegmentNumbers.add(number)) {
        LOGGER.error("the log in {} is damaged: {}", directory, failure.getMessage());
      }
    } catch (UncheckedIOException failure) {
      LOGGER.warn(
          "cannot verify the log's file {}: {}", getSegmentName(number), failure.getMessage());
    }
  }

  @Override
  public void close() {
    storedState.stopRepairs();
    integrity.close();
    for (var segment = segments.pollFirstEntry();
        segment != null;
        segment = segments.pollFirstEntry()) {
      segment.getValue().close();
    }
  }

  private SyncMark createMark(long stampHash) {
    Map.Entry<Long, RecordFile> last = segments.lastEntry();
    return new SyncMark(
        stampHash,
        voteRank,
        last == null ? nextSegmentNumber : last.getKey(),
        last == null ? 0 : last.getValue().getSize(),
        commitPosition);
  }

  /** Another voter's file may lack a vote or entries that this one has promised to keep. */
  private void checkOwner(String fileName, long ownerNodeId) {
    if (ownerNodeId != nodeId) {
      throw new CorruptDataException(
          "the log's file %s belongs to node %d, expected %d"
              .formatted(fileName, ownerNodeId, nodeId));
    }
  }

  private void checkSegmentsExistBefore(long number) {
    if (nextSegmentNumber < number) {
      throw new CorruptDataException(
          "the log's file %s is missing".formatted(getSegmentName(nextSegmentNumber)));
    }
  }

  private void recoverSegment(long number, long syncedSize, Consumer<Entry> visitor) {
    String name = getSegmentName(number);
    RecordFile.Visitor recordVisitor =
        (offset, payload) -> {
          Entry[] entries = decodeRecord(name, payload);
          if (entries.length > 0) {
            indexRecord(entries, number, offset);
            Arrays.asList(entries).forEach(visitor);
          }
        };
    RecordFile.TailCheck tailCheck =
        (validSize, isDamaged) -> {
          if (validSize < syncedSize) {
            throw new CorruptDataException(
                "the log's file %s is valid up to offset %d, but was synced up to offset %d"
                    .formatted(name, validSize, syncedSize));
          }
          if (isDamaged) {
            integrity.markUnverified(
                "the file '%s' is damaged from offset %d on".formatted(name, validSize));
          }
        };
    segments.put(
        number, RecordFile.open(directory, name, SEGMENT_FORMAT, recordVisitor, tailCheck));
  }

  /** Returns no entries for the record that names the owner. */
  private Entry[] decodeRecord(String fileName, byte[] payload) {
    // An entry is longer than a node ID.
    if (payload.length == Long.BYTES) {
      checkOwner(fileName, Longs.fromByteArray(payload));
      return new Entry[0];
    }
    return RECORD_CODEC.decode(payload);
  }

  private void indexRecord(Entry[] run, long segmentNumber, long offset) {
    largeEntries.addRecord(run, segmentNumber, offset);
    index.addRecord(run[0].position(), run.length, segmentNumber, offset);
  }

  /** Returns null if the record is released, or is a large entry that {@code batch} cannot take. */
  private Entry @Nullable [] readRecordFor(EntryBatch batch, RecordIndex.Location location) {
    LargeEntries.Handle handle = largeEntries.findHandle(location);
    if (handle == null) {
      return readRecord(location);
    }
    return batch.hasCapacity(handle.getSizeInBytes())
        ? handle.readRecord(() -> readRecord(location))
        : null;
  }

  private Entry @Nullable [] readRecord(RecordIndex.Location location) {
    RecordFile segment = segments.get(location.segmentNumber());
    try {
      return segment == null ? null : RECORD_CODEC.decode(segment.read(location.offset()));
    } catch (UncheckedIOException failure) {
      if (segments.containsKey(location.segmentNumber())) {
        throw failure;
      }
      return null; // The segment was released during the read.
    }
  }

  private List<Long> listSegmentNumbers() {
    return directory.listNames().stream()
        .filter(name -> name.matches(SEGMENT_PREFIX + "[0-9]+"))
        .map(name -> Long.parseLong(name.substring(SEGMENT_PREFIX.length())))
        .sorted()
        .toList();
  }

  private static String getSegmentName(long number) {
    return SEGMENT_PREFIX + number;
  }
}
