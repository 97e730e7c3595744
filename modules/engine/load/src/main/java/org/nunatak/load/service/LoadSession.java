package org.nunatak.load.service;

import com.google.common.base.Ascii;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.blank.BlankQuadBuffer;
import org.nunatak.load.blank.ProvisionalQuadBuffer;
import org.nunatak.load.parse.InvalidLineHandler;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.LoadMethods.BlankQuads;
import org.nunatak.load.protocol.LoadMethods.Part;
import org.nunatak.load.protocol.LoadMethods.PartResult;
import org.nunatak.load.protocol.LoadMethods.RunSetAddress;
import org.nunatak.load.protocol.LoadMethods.SessionProgress;
import org.nunatak.load.protocol.LoadSummary;
import org.nunatak.load.protocol.TextDigest;
import org.nunatak.load.scan.DistributedScan;
import org.nunatak.load.scan.ScanServer;
import org.nunatak.load.service.LoadEnvelopes.StagedSegments;
import org.nunatak.load.shuffle.SharedRuns;
import org.nunatak.load.shuffle.Shuffle;
import org.nunatak.load.shuffle.ShuffleServer;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.load.write.DocumentEncoder;
import org.nunatak.load.write.ReplicaDiskSpace;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.RequestAccount;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;

/** The parts that one loader has sent to this node. Thread-safe. */
final class LoadSession implements AutoCloseable {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;
  static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(30);

  private static final int MAX_INVALID_LINE_BYTES = 96 << 20;
  private static final int MAX_OPEN_PART_COUNT = 64;
  private static final int GRAPH_NAME_LENGTH_LIMIT = 500;

  /** Ten of the loader's polls. */
  private static final Duration DISCONNECT_DELAY = Duration.ofSeconds(5);

  private final long loaderId;
  private final String userName;
  private final Gateway gateway;
  private final DocumentEncoder encoder;

  private final BulkWriter writer;
  private final RequestAccount memory;
  private final BlankQuadBuffer blankQuads;
  private final DistributedScan retraction;
  private final ShuffleServer shuffleServer;

  /** Guarded by {@link #blankQuads}. */
  private final ProvisionalQuadBuffer provisionalQuads;

  private final Set<Deadline> partDeadlines = ConcurrentHashMap.newKeySet();

  /** Guarded by this. */
  private final Map<Long, StreamedPart> openPartsById = new HashMap<>();

  private final CompletableFuture<@Nullable Void> closure = new CompletableFuture<>();
  private final long startNanos = System.nanoTime();
  private final LongAdder quadCount = new LongAdder();

  /**
   * Unlike {@link #quadCount}, this counts a statement with a blank node in the session that stages
   * it.
   */
  private final LongAdder keptQuadCount = new LongAdder();

  private final LongAdder skippedLineCount = new LongAdder();

  /** Guarded by this. */
  private final LongSet clearedGraphIds = new LongLinkedOpenHashSet();

  private volatile long lastContactNanos = startNanos;
  private volatile String phase = "parsing";
  private volatile long loadId;
  private volatile boolean isCancelled;

  /** Keeps the retracted versions readable until the load is validated. */
  private @Nullable Snapshot retractionSnapshot;

  private @Nullable SharedRuns sharedRuns;
  private boolean isClosed;
  private long lastPartId;

  /** The union of the write grants under which this session has received changes. */
  private GraphScope usedGrants = GraphScope.NONE;

  LoadSession(
      long loaderId,
      String user,
      BulkWriters writers,
      ScanServer scanServer,
      ShuffleServer shuffleServer) {
    this.shuffleServer = shuffleServer;
    this.loaderId = loaderId;
    userName = user;
    gateway = writers.getGateway();
    encoder = writers.getDocumentEncoder();

    writer = writers.createWriter();
    memory = gateway.getMemory().openRequest(user);
    blankQuads = new BlankQuadBuffer(memory);
    retraction = new DistributedScan(scanServer, writer, blankQuads);
    provisionalQuads = new ProvisionalQuadBuffer(blankQuads, encoder::createProvisionalNodes);
  }

  /** Closing the session cancels {@code inputDeadline}, which frees the thread that parses. */
  PartResult addPart(
      Part part, InputStream input, Deadline inputDeadline, LoadEnvelopes envelopes) {
    synchronized (this) {
      checkNotClosed();
      partDeadlines.add(inputDeadline);
    }
    try (RequestAccount partMemory = gateway.getMemory().openRequest(userName);
        BlankQuadBuffer buffer = new BlankQuadBuffer(partMemory)) {
      return parsePart(part, input, buffer, envelopes);
    } finally {
      partDeadlines.remove(inputDeadline);
    }
  }

  /** See {@link LoadMethods#BEGIN_PART}. */
  synchronized long beginPart(Part part, LoadEnvelopes envelopes) throws IOException {
    checkNotClosed();
    LoadService.checkCount("open parts of a session", openPartsById.size(), MAX_OPEN_PART_COUNT);
    openPartsById.put(
        ++lastPartId,
        new StreamedPart(input -> addPart(part, input, Deadline.createUnlimited(), envelopes)));
    return lastPartId;
  }

  /** Closing the session cancels {@code inputDeadline}. */
  void appendPart(long partId, InputStream input, Deadline inputDeadline, GraphAccess access)
      throws IOException {
    recordGrants(access);
    partDeadlines.add(inputDeadline);
    try {
      getOpenPart(partId).appendBytes(input);
    } finally {
      partDeadlines.remove(inputDeadline);
    }
  }

  PartResult endPart(long partId, GraphAccess access) throws IOException {
    recordGrants(access);
    PartResult result = getOpenPart(partId).finishParsing();
    synchronized (this) {
      openPartsById.remove(partId);
    }
    return result;
  }

  private synchronized StreamedPart getOpenPart(long partId) {
    checkNotClosed();
    StreamedPart part = openPartsById.get(partId);
    if (part == null) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT, "part %d is not open".formatted(partId));
    }
    return part;
  }

  private synchronized void checkNotClosed() {
    if (isClosed) {
      throw new StoreException(StoreException.Code.CANCELLED, "the session is closed");
    }
  }

  private PartResult parsePart(
      Part part, InputStream input, BlankQuadBuffer buffer, LoadEnvelopes envelopes) {
    GraphAccess access = envelopes.user().access();
    recordGrants(access);
    ObjIntConsumer<long[]> writeCheck = access.createDocumentCheck(gateway.getDictionary());
    // The part's terms reach the replicas before its quads reach the writer.
    ReplicaDiskSpace.checkReserve(gateway);
    LongAdder partQuadCount = new LongAdder();
    LongSet graphIds = new LongOpenHashSet();
    LongAdder invalidLineCount = new LongAdder();
    ByteArrayOutputStream invalidLines = new ByteArrayOutputStream();
    InvalidLineHandler skipLine =
        (message, data, start, end) -> {
          if (invalidLines.size() > MAX_INVALID_LINE_BYTES) {
            throw new StoreException(
                StoreException.Code.LIMIT_EXCEEDED,
                message + "; too many lines are invalid to skip them");
          }
          invalidLineCount.increment();
          skippedLineCount.increment();
          invalidLines.writeBytes(
              ("# " + message.replaceAll("[\r\n]", " ") + "\n").getBytes(StandardCharsets.UTF_8));
          invalidLines.write(data, start, end - start);
          invalidLines.write('\n');
        };
    TextDigest.Builder digest = new TextDigest.Builder();
    ProvisionalQuadBuffer partQuads =
        new ProvisionalQuadBuffer(buffer, encoder::createProvisionalNodes);

    String warning =
        encoder.encodePart(
            digest.observeInput(input),
            part.source(),
            part.skipsInvalidLines() ? skipLine : null,
            /* acceptsStoredTerms= */ access.readable().includesAll(),
            part.returnsBlankQuads() ? partQuads.getNodes() : null,
            quads -> {
              checkNotCancelled();
              int count = quads.length / WIDTH;
              writeCheck.accept(quads, count);
              long[] keptQuads = part.returnsBlankQuads() ? partQuads.addNewQuads(quads) : quads;
              writeQuads(keptQuads);
              keptQuadCount.add(keptQuads.length / WIDTH);
              addGraphIds(quads, graphIds);
              partQuadCount.add(count);
              quadCount.add(count);
            });
    return new PartResult(
        digest.build(),
        partQuadCount.sum(),
        envelopes.sealGraphIds(graphIds.toLongArray()),
        new BlankQuads(
            envelopes.sealQuads(buffer.removeNewQuads(), partQuads.getNodes()),
            buffer.isComplete()),
        invalidLineCount.sum(),
        invalidLines.toByteArray(),
        warning);
  }

  /** See {@link LoadMethods#ADD_QUADS}. */
  boolean addBlankQuads(byte[] content, boolean isComplete, GraphAccess access) {
    recordGrants(access);
    long[] quads = encoder.createProvisionalNodes().decodeQuads(content);
    access.createWriteCheck(gateway.getDictionary()).accept(quads, quads.length / WIDTH);
    keptQuadCount.add(quads.length / WIDTH);
    synchronized (blankQuads) {
      writeQuads(provisionalQuads.addEncodedQuads(content, isComplete));
      return isComplete && blankQuads.isComplete();
    }
  }

  private void writeBlankQuads() {
    synchronized (blankQuads) {
      writeQuads(provisionalQuads.removeNewQuads());
    }
  }

  private void writeQuads(long[] quads) {
    if (quads.length > 0) {
      writer.addQuads(quads, quads.length / WIDTH);
    }
  }

  private static void addGraphIds(long[] quads, LongSet graphIds) {
    for (int index = WIDTH - 1; index < quads.length; index += WIDTH) {
      if (index < WIDTH || quads[index] != quads[index - WIDTH]) {
        graphIds.add(quads[index]);
      }
    }
  }

  /** Returns the number of statements. All calls read the same snapshot. */
  long retractGraphs(long[] graphIds, long timestamp, GraphAccess access) {
    recordGrants(access);
    access.checkWritableIds(graphIds, gateway.getDictionary());
    if (getBaseSnapshot() == 0) {
      keepSnapshot(
          Futures.await(
              gateway.getRetrier().retryAsync(RetryPolicy.BULK, () -> openSnapshot(timestamp))));
    }
    writer.markReplacedGraphs(graphIds);
    synchronized (this) {
      clearedGraphIds.addAll(LongArrayList.wrap(graphIds));
    }
    return retraction.retractGraphs(graphIds, getBaseSnapshot());
  }

  private CompletableFuture<Snapshot> openSnapshot(long timestamp) {
    if (timestamp == 0) {
      return gateway.openSnapshot(SNAPSHOT_TIMEOUT);
    }
    // It is collected only if no session holds it, so the load no longer depends on it.
    return gateway
        .openSnapshotAt(timestamp, SNAPSHOT_TIMEOUT)
        .exceptionallyCompose(error ->
            switch (StoreException.from(error).getCode()) {
              case SNAPSHOT_COLLECTED -> gateway.openSnapshot(SNAPSHOT_TIMEOUT);
              // The log has not reached that position.
              case INVALID_INPUT ->
                  CompletableFuture.failedFuture(
                      new StoreException(
                          StoreException.Code.INVALID_INPUT,
                          "a loader has reported a snapshot that a start from older data directories has abandoned; run the load again"));
              default -> CompletableFuture.failedFuture(error);
            });
  }

  private synchronized void keepSnapshot(Snapshot snapshot) {
    if (isClosed) {
      snapshot.close();
    }
    checkNotClosed();
    if (retractionSnapshot == null) {
      retractionSnapshot = snapshot;
    } else {
      snapshot.close();
    }
  }

  List<KeySample> sort() {
    checkNotCancelled();
    writeBlankQuads();
    List<KeySample> samples = writer.finishSorting();
    phase = "sorted";
    return samples;
  }

  StagedSegments stage(long stagedLoadId, GraphAccess access) {
    prepareStaging(stagedLoadId, access);
    replaceSharedRuns(null);
    StagedSegments segments;
    if (retraction.shareRuns(stagedLoadId, getBaseSnapshot()).isEmpty()) {
      segments =
          new StagedSegments(
              writer.stage(stagedLoadId),
              writer.getRetractionCheck(getBaseSnapshot()),
              createSummary(),
              null);
    } else {
      Shuffle.Result result = shuffleAlone(stagedLoadId, access);
      segments =
          new StagedSegments(result.listReceipts(), result.getCheck(), createSummary(), null);
    }
    phase = "staged";
    retraction.close();
    replaceSharedRuns(null);
    writer.close();
    return segments;
  }

  /** Stages this session's rows together with its retractions on other nodes. */
  private Shuffle.Result shuffleAlone(long stagedLoadId, GraphAccess access) {
    Shuffle shuffle =
        new Shuffle(
            gateway,
            stagedLoadId,
            Set.copyOf(shareRuns(stagedLoadId, access)),
            /* isWholeLoad= */ false);
    closure.thenRun(shuffle::cancelShuffle);
    return shuffle.stageRows();
  }

  /**
   * Returns the addresses of this session's {@link SharedRuns}, which replace those of an earlier
   * call.
   */
  List<RunSetAddress> shareRuns(long stagedLoadId, GraphAccess access) {
    prepareStaging(stagedLoadId, access);
    SharedRuns shared =
        shuffleServer.shareRuns(
            stagedLoadId,
            writer,
            () ->
                new SharedRuns.Metadata(
                    writer.getRetractionCheck(getBaseSnapshot()), createSummary()));
    replaceSharedRuns(shared);
    List<RunSetAddress> addresses =
        new ArrayList<>(retraction.shareRuns(stagedLoadId, getBaseSnapshot()));
    addresses.add(new RunSetAddress(gateway.getNodeId(), shared.getRunSetId()));
    return addresses;
  }

  private void prepareStaging(long stagedLoadId, GraphAccess access) {
    recordGrants(access);
    beginStaging(stagedLoadId);
    writeBlankQuads();
    Futures.await(gateway.getBulkCommits().awaitRanges(stagedLoadId));
  }

  private synchronized void replaceSharedRuns(@Nullable SharedRuns newRuns) {
    if (sharedRuns != null) {
      sharedRuns.close();
    }
    sharedRuns = newRuns;
    if (isClosed && newRuns != null) {
      newRuns.close();
    }
  }

  private synchronized long countStagedRows() {
    return sharedRuns == null
        ? writer.getStagedRowCount()
        : (long) (sharedRuns.getReadFraction() * writer.getSortedRowCount());
  }

  private LoadSummary createSummary() {
    long[] graphIds;
    synchronized (this) {
      graphIds = clearedGraphIds.toLongArray();
    }
    int nameCount = Math.min(graphIds.length, LoadSummary.GRAPH_NAME_LIMIT);
    TermBatch names =
        nameCount == 0
            ? TermBatch.EMPTY
            : gateway
                .getRetrier()
                .retryBlocking(
                    RetryPolicy.BULK, () -> gateway.getDictionary().getTerms(graphIds, nameCount));
    return new LoadSummary(
        keptQuadCount.sum(),
        skippedLineCount.sum(),
        IntStream.range(0, nameCount)
            .mapToObj(index ->
                names.isUnbound(index)
                    ? LoadSummary.DEFAULT_GRAPH_NAME
                    : Ascii.truncate(
                        names.getNode(index).toString(), GRAPH_NAME_LENGTH_LIMIT, "..."))
            .toList(),
        graphIds.length - nameCount);
  }

  private synchronized void beginStaging(long stagedLoadId) {
    checkNotCancelled();
    loadId = stagedLoadId;
    phase = "staging";
  }

  /** Makes the loader abort its load. Returns false if this session has begun staging. */
  synchronized boolean tryCancel() {
    isCancelled = loadId == 0;
    return isCancelled;
  }

  private void checkNotCancelled() {
    if (isCancelled) {
      // After a failure of the node, the loader would send the parts to another one.
      throw new StoreException(StoreException.Code.INVALID_INPUT, "the load was cancelled");
    }
  }

  /** Fails if {@code access} lacks a write grant that an earlier request had. */
  private synchronized void recordGrants(GraphAccess access) {
    if (!access.writable().includesScope(usedGrants)) {
      throw new StoreException(
          StoreException.Code.FORBIDDEN, "a write grant was revoked during this load");
    }
    usedGrants = access.writable();
  }

  private synchronized long getBaseSnapshot() {
    return retractionSnapshot == null ? 0 : retractionSnapshot.getTimestamp();
  }

  SessionProgress getProgress(boolean isPartitioned, int nodeSessionCount) {
    return new SessionProgress(
        writer.getSortedRowCount(), countStagedRows(), isPartitioned, nodeSessionCount);
  }

  LoadStatus getStatus() {
    return new LoadStatus(
        loadId,
        loaderId,
        userName,
        isCancelled ? "cancelled" : isIdleFor(DISCONNECT_DELAY) ? LoadStatus.DISCONNECTED : phase,
        quadCount.sum(),
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
  }

  /** Fails if a part of this session on another node is lost. */
  void recordPoll(int loadSessionCount) {
    writer.setRateShare(1.0 / Math.max(1, loadSessionCount));
    retraction.pollWorkers(loadSessionCount);
  }

  boolean isParsing() {
    return phase.equals("parsing");
  }

  void recordContact() {
    lastContactNanos = System.nanoTime();
  }

  boolean isIdleFor(Duration timeout) {
    return System.nanoTime() - lastContactNanos > timeout.toNanos();
  }

  @Override
  public synchronized void close() {
    partDeadlines.forEach(Deadline::cancel);
    openPartsById.values().forEach(StreamedPart::close);
    closure.complete(null);
    retraction.close();
    replaceSharedRuns(null);
    writer.close();
    blankQuads.close();
    memory.close();
    if (retractionSnapshot != null && !isClosed) {
      retractionSnapshot.close();
    }
    isClosed = true;
  }
}
