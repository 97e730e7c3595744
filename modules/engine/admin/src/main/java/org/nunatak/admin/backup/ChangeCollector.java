package org.nunatak.admin.backup;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.nunatak.admin.AdminReads;
import org.nunatak.admin.ArchivedHistory;
import org.nunatak.admin.ChangeFeed;
import org.nunatak.admin.MarkedVersions;
import org.nunatak.admin.StatementReader;
import org.nunatak.admin.job.RunningJob;
import org.nunatak.admin.job.TaskDispatcher;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.admin.storage.SharedLocation;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Since;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StoreView;

/**
 * Collects the new terms and statement versions of an interval of the log from their replicas.
 * Methods block.
 */
final class ChangeCollector {
  private static final String DATA_DIRECTORY = "archive-data/";
  private static final int READ_BYTE_LIMIT = 1 << 20;

  /** The positions (after, through]. */
  record Window(long after, long through) {}

  /**
   * The work of one node, which returns its frames if they take less than {@code inlineByteLimit},
   * and else stores them. With {@code hasHistory}, it also marks and counts the net changes.
   */
  record Task(
      SharedLocation location,
      long nodeId,
      Window window,
      List<Span> spans,
      List<IndexWriter.TermInterval> termIntervals,
      int inlineByteLimit,
      @Since(6) boolean hasHistory) {}

  /** The changes of a task or of a window, and the digests of its shards. */
  record Changes(
      List<byte[]> frames,
      List<IndexReference> indexes,
      List<ShardDigest> termDigests,
      @Since(6) List<ArchivedHistory.GraphCount> counts,
      @Since(6) List<ArchiveRecord.VersionFrame> versionFrames,
      @Since(6) long[] predicateIds) {}

  private record Plan(List<Task> tasks) {}

  private static final RpcMethod<Task, Changes> COLLECT_CHANGES =
      RpcMethod.ofBulk("admin.collectChanges", Task.class, Changes.class);

  private final AdminReads reads;
  private final StorageRoots roots;
  private final TaskDispatcher dispatcher;
  private final IndexWriter indexWriter;
  private final RangeReader.Operation<Window, StoreView.VersionChunk> versionRead;
  private final RangeReader.Operation<ChangeFeed.Window, MarkedVersions.Chunk> markedVersionRead;

  ChangeCollector(
      AdminReads reads, StorageRoots roots, TaskDispatcher dispatcher, IndexWriter indexWriter) {
    this.reads = reads;
    this.roots = roots;
    this.dispatcher = dispatcher;
    this.indexWriter = indexWriter;
    versionRead =
        reads.registerScan(
            RpcMethod.ofBulk("admin.readVersions", Window.class, StoreView.VersionChunk.class),
            (read, spans, window) ->
                read.getView()
                    .exportVersions(
                        IndexOrder.SPO,
                        spans.getFirst().interval(),
                        window.after(),
                        window.through(),
                        READ_BYTE_LIMIT));
    markedVersionRead = MarkedVersions.registerRead(reads);
    dispatcher.registerUrgentTask(COLLECT_CHANGES, this::runTask);
  }

  /**
   * Returns the versions in {@code window}, whose start must be held, and the terms after {@code
   * startDigests}.
   */
  Changes collectChanges(
      RunningJob job,
      SharedLocation location,
      Window window,
      List<ShardDigest> startDigests,
      boolean hasHistory) {
    // An attempt that repeats a window needs the same tasks, to reuse what they have stored.
    List<Task> tasks =
        job.retainValue(
                List.of(window, startDigests, hasHistory),
                Plan.class,
                () -> planTasks(location, window, startDigests, hasHistory))
            .tasks();
    List<Changes> results =
        dispatcher.runTasks(job, COLLECT_CHANGES, tasks, task -> List.of(task.nodeId()));
    List<ShardDigest> digests = new ArrayList<>(startDigests);
    Streams.forEachPair(
        tasks.stream().flatMap(task -> task.termIntervals().stream()),
        results.stream().flatMap(result -> result.termDigests().stream()),
        (interval, digest) -> digests.set(interval.shard(), digest));
    GraphCounter counter = new GraphCounter();
    List<byte[]> frames = new ArrayList<>();
    List<ArchiveRecord.VersionFrame> versionFrames = new ArrayList<>();
    for (Changes result : results) {
      result.counts().forEach(counter::addCount);
      Arrays.stream(result.predicateIds()).forEach(counter::addPredicate);
      for (ArchiveRecord.VersionFrame frame : result.versionFrames()) {
        versionFrames.add(
            new ArchiveRecord.VersionFrame(
                frame.keys(),
                frame.rowCount(),
                frames.size() + frame.inlineIndex(),
                frame.stored()));
      }
      frames.addAll(result.frames());
    }
    versionFrames.sort(Comparator.comparing(frame -> frame.keys().start()));
    return new Changes(
        frames,
        results.stream().flatMap(result -> result.indexes().stream()).toList(),
        digests,
        counter.listCounts(),
        versionFrames,
        counter.listPredicateIds());
  }

  private Plan planTasks(
      SharedLocation location, Window window, List<ShardDigest> startDigests, boolean hasHistory) {
    RangeMap rangeMap = reads.getGateway().getClusterState().getRangeMap();
    int inlineByteLimit = FrameWriter.OBJECT_BYTE_LIMIT / Math.max(2, reads.getNodeCount());
    Map<Long, Task> tasksByNode = new TreeMap<>();
    Function<Range, Task> findTask =
        range ->
            tasksByNode.computeIfAbsent(
                range
                    .voters()
                    .get(Math.floorMod(range.span().getStart().hashCode(), range.voters().size())),
                nodeId ->
                    new Task(
                        location,
                        nodeId,
                        window,
                        new ArrayList<>(),
                        new ArrayList<>(),
                        inlineByteLimit,
                        hasHistory));
    if (window.through() > window.after()) {
      rangeMap
          .getRanges(Keyspace.SPO)
          .forEach(range -> findTask.apply(range).spans().add(range.span()));
    }
    long[] termCounts =
        indexWriter.termReader().countTerms(window.through(), indexWriter.deadline());
    for (int shard = 0; shard < termCounts.length; shard++) {
      if (termCounts[shard] > startDigests.get(shard).termCount()) {
        findTask
            .apply(rangeMap.findRange(Keyspace.LEXICON, Span.getShardKey(shard)))
            .termIntervals()
            .add(new IndexWriter.TermInterval(shard, startDigests.get(shard), termCounts[shard]));
      }
    }
    return new Plan(List.copyOf(tasksByNode.values()));
  }

  private Changes runTask(Task task) {
    ObjectStore store = roots.openStore(task.location());
    String indexName =
        FrameWriter.formatName(
            DATA_DIRECTORY,
            Hashing.sha256().hashBytes(COLLECT_CHANGES.requestCodec().encode(task)),
            ".index");
    FrameWriter writer = new FrameWriter(store, indexName);
    List<FrameReference> frames = new ArrayList<>();
    List<ShardDigest> digests =
        task.termIntervals().stream()
            .map(interval ->
                indexWriter.writeTerms(task.window().through(), interval, writer, frames::add))
            .toList();
    GraphCounter counter = new GraphCounter();
    Map<Integer, KeyInterval> keysByFrameIndex = new TreeMap<>();
    for (Span span : task.spans()) {
      AdminReads.scanSpan(
          span,
          remainder -> {
            MarkedVersions.Chunk chunk = readChunk(task, remainder);
            MarkedVersions versions = chunk.versions();
            int rowCount = StatementReader.countRows(versions.segment());
            if (rowCount > 0) {
              if (task.hasHistory()) {
                keysByFrameIndex.put(frames.size(), counter.addVersions(versions));
              }
              frames.add(
                  writer.addFrame(
                      BackupStream.encodeFrame(
                          new BackupFrame.Versions(
                              versions.segment(), versions.redundantSegment())),
                      FrameReference.NO_SHARD,
                      rowCount));
            }
            return chunk.end();
          });
    }
    // Waiting for the scheduler would delay durability, so only backups and exports make up for it.
    indexWriter.workAccount().chargeBytes(writer.getByteCount());
    // A replay decodes these frames on one node, so their compressed size is no bound.
    long decodedByteCount = frames.stream().mapToLong(FrameReference::getDecodedBytes).sum();
    if (decodedByteCount < task.inlineByteLimit()
        && writer.getPendingFrames().size() == frames.size()) {
      return new Changes(
          writer.getPendingFrames(),
          List.of(),
          digests,
          counter.listCounts(),
          listVersionFrames(keysByFrameIndex, frames, /* isInline= */ true),
          counter.listPredicateIds());
    }
    List<FrameReference> storedFrames = writer.storeFrames(frames);
    FrameIndex index = new FrameIndex(storedFrames, digests, writer.getByteCount());
    if (!FrameIndex.FORMAT.createValue(store, indexName, index)) {
      // Another attempt has stored the same changes, perhaps in other frames.
      index = FrameIndex.FORMAT.readValue(store, indexName);
    }
    return new Changes(
        List.of(),
        List.of(index.createReference(Span.ofAll(Keyspace.SPO), indexName)),
        digests,
        counter.listCounts(),
        listVersionFrames(keysByFrameIndex, storedFrames, /* isInline= */ false),
        counter.listPredicateIds());
  }

  private MarkedVersions.Chunk readChunk(Task task, Span span) {
    Window window = task.window();
    if (task.hasHistory()) {
      return reads.readFirstRange(
          markedVersionRead,
          window.through(),
          span,
          new ChangeFeed.Window(window.after(), window.through()));
    }
    StoreView.VersionChunk chunk =
        reads.readFirstRange(versionRead, window.through(), span, window);
    return new MarkedVersions.Chunk(new MarkedVersions(chunk.data(), new byte[0]), chunk.end());
  }

  private static List<ArchiveRecord.VersionFrame> listVersionFrames(
      Map<Integer, KeyInterval> keysByFrameIndex, List<FrameReference> frames, boolean isInline) {
    return keysByFrameIndex.entrySet().stream()
        .map(entry -> {
          FrameReference frame = frames.get(entry.getKey());
          return new ArchiveRecord.VersionFrame(
              entry.getValue(), frame.contentSize(), entry.getKey(), isInline ? null : frame);
        })
        .toList();
  }
}
