package org.nunatak.storage.staging;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.WorkAccount;
import org.nunatak.storage.file.RecoveredFiles;
import org.nunatak.storage.file.SegmentDirectory;
import org.nunatak.storage.file.SegmentFile;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.SealedRows;
import org.nunatak.storage.segment.Segment;
import org.nunatak.storage.segment.TermSectionEncoder;

/** Keeps the segments of loads from their arrival until a checkpoint covers them. Thread-safe. */
public final class LoadStager {
  /** A staged file is named {@code PREFIX.staged.LOAD_ID.SEGMENT_ID.ORDER[.RUN_ID].segment}. */
  private static final String STAGED_LABEL = "staged";

  static final String MERGED_LABEL = "merged";

  /** The space for the commits and compactions that continue beside the merge of a large load. */
  private static final long CONCURRENT_WRITE_BYTES = 256 << 20;

  private record StagedSegment(IndexOrder order, long runId, SegmentFile file) {}

  private static final class Load {
    /** Those of a seal stay until the publication, for replicas that have missed them. */
    final Map<Long, StagedSegment> stagedSegments = new TreeMap<>();

    /** The segments of the last seal, which may still be running. */
    long[] sealedSegmentIds = {};

    @Nullable CompletableFuture<Void> sealResult;

    /** The seal whose file is being written. An earlier seal stays valid until that is durable. */
    @Nullable SealedLoad pendingSeal;

    @Nullable SealedLoad sealed;
    boolean isDiscarded;
  }

  private final SegmentDirectory directory;
  private final EventLoop eventLoop;
  private final WorkAccount mergeAccount;
  private final int segmentRowCount;
  private final Map<Long, Load> loads = new TreeMap<>();

  /** Published loads, which a replay of the caller's log needs until the next checkpoint. */
  private final Map<Long, SealedLoad> publishedLoads = new TreeMap<>();

  /** Orders the writes and deletions of load files, whose names can repeat. */
  private CompletableFuture<Void> lastFileOperation = CompletableFuture.completedFuture(null);

  private volatile IntSupplier mergeThreadLimit = () -> 2;
  private volatile LongSupplier reclaimableBytes = () -> 0;

  public LoadStager(
      SegmentDirectory directory,
      EventLoop eventLoop,
      WorkAccount mergeAccount,
      int segmentRowCount) {
    this.directory = directory;
    this.eventLoop = eventLoop;
    this.mergeAccount = mergeAccount;
    this.segmentRowCount = segmentRowCount;
  }

  public void setMergeThreadLimit(IntSupplier limit) {
    mergeThreadLimit = limit;
  }

  public void setReclaimableBytes(LongSupplier supplier) {
    reclaimableBytes = supplier;
  }

  /** Recovers the sealed and staged loads, after the checkpoint has opened its {@code files}. */
  public synchronized void recoverLoads(RecoveredFiles files) {
    List<String> names = directory.getDisk().listNames();
    for (String name : names) {
      if (name.endsWith(SealedLoad.FILE_SUFFIX)) {
        recoverSealedLoad(name, files);
      }
    }
    for (String name : names) {
      List<String> parts = Splitter.on('.').splitToList(name);
      if (parts.size() >= 6 && parts.get(1).equals(STAGED_LABEL)) {
        long loadId = Long.parseLong(parts.get(2));
        long segmentId = Long.parseLong(parts.get(3));
        Load load = loads.getOrDefault(loadId, new Load());
        boolean isNeeded =
            !load.stagedSegments.containsKey(segmentId)
                && (load.sealed == null
                    ? !files.isReferenced(name)
                    : Arrays.binarySearch(load.sealedSegmentIds, segmentId) >= 0);
        SegmentFile file = isNeeded ? files.openFile(name) : null;
        if (file != null) {
          file.retain();
          getOrCreateLoad(loadId)
              .stagedSegments
              .put(
                  segmentId,
                  new StagedSegment(
                      IndexOrder.valueOf(parts.get(4)),
                      parts.size() > 6 ? Long.parseLong(parts.get(5)) : StagedSegments.NO_RUN_ID,
                      file));
        }
      }
    }
  }

  private void recoverSealedLoad(String name, RecoveredFiles files) {
    try {
      SealedLoad sealed = SealedLoad.readFile(directory.getDisk(), name, files);
      Load load = getOrCreateLoad(sealed.loadId());
      load.sealedSegmentIds = sealed.segmentIds();
      load.sealResult = CompletableFuture.completedFuture(null);
      load.sealed = sealed;
    } catch (CorruptDataException failure) {
      files.addLostFile(name, failure);
    }
  }

  /** Returns whether {@code name} is that of a seal, or of a segment that a seal could list. */
  public static boolean isLoadFile(String name) {
    return name.endsWith(SealedLoad.FILE_SUFFIX)
        || name.contains("." + STAGED_LABEL + ".")
        || name.contains("." + MERGED_LABEL + ".");
  }

  /** Returns whether {@code name} is the file of a current seal, published or not. */
  public synchronized boolean hasSealFile(String name) {
    return Stream.concat(
            publishedLoads.values().stream(),
            loads.values().stream().flatMap(load -> Stream.ofNullable(load.sealed)))
        .anyMatch(sealed -> name.equals(sealed.loadId() + SealedLoad.FILE_SUFFIX));
  }

  /** Returns the IDs of the unsealed loads that use one of {@code fileNames}. */
  public synchronized Set<Long> findUnsealedLoads(Set<String> fileNames) {
    Set<Long> loadIds = new TreeSet<>();
    loads.forEach((loadId, load) -> {
      if (load.sealed == null
          && load.stagedSegments.values().stream()
              .anyMatch(segment -> fileNames.contains(segment.file().getName()))) {
        loadIds.add(loadId);
      }
    });
    return loadIds;
  }

  /**
   * Discards the unsealed loads that use one of {@code fileNames}. A publication may already count
   * on a seal, whose intact rows could be the last copy.
   */
  public synchronized void discardUnsealedLoads(Set<String> fileNames) {
    Set<Long> loadIds = findUnsealedLoads(fileNames);
    discardLoads(loadId -> !loadIds.contains(loadId));
  }

  /** Fails if the seal of {@code loadId} has a file that is known to be damaged. */
  public synchronized CompletableFuture<Void> checkSealIntact(long loadId) {
    Load load = loads.get(loadId);
    return load != null && load.sealed != null && isDamaged(load.sealed)
        ? failSeal("the seal of load %d has a damaged segment".formatted(loadId))
        : CompletableFuture.completedFuture(null);
  }

  private boolean isDamaged(SealedLoad sealed) {
    return sealed.usesAnyFile(directory.getVerifier().getDamagedNames());
  }

  public synchronized CompletableFuture<Void> stageSegment(
      long loadId, long segmentId, long runId, IndexOrder order, byte[] data) {
    Load load = getOrCreateLoad(loadId);
    if (load.stagedSegments.containsKey(segmentId)) {
      return CompletableFuture.completedFuture(null);
    }
    String label =
        STAGED_LABEL
            + "."
            + loadId
            + "."
            + segmentId
            + "."
            + order
            + (runId == StagedSegments.NO_RUN_ID ? "" : "." + runId);
    return directory.runTask(() -> {
      Segment segment = Segment.verifyReceivedBytes(data);
      if (segment.getMaxTimestamp() != 0) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT,
            "segment %d of load %d has timestamps".formatted(segmentId, loadId));
      }
      byte[] stored =
          segment.hasTerms() && !hasSpaceForTerms(load)
              ? TermSectionEncoder.removeTerms(data, segment)
              : data;
      checkDiskSpace(stored.length, runId == StagedSegments.NO_RUN_ID);
      SegmentFile file = directory.writeSegment(label, stored);
      directory.getDisk().syncDirectory();
      addSegment(loadId, load, segmentId, new StagedSegment(order, runId, file));
    });
  }

  /**
   * Stored terms only save messages, so a load keeps them only until it has taken half of the free
   * space. Its remaining rows get the rest.
   */
  private boolean hasSpaceForTerms(Load load) {
    DiskAccount account = directory.getDiskAccount();
    return account.getAvailableBytes() / account.getUserCount() > sumStagedBytes(load);
  }

  private synchronized long sumStagedBytes(Load load) {
    return load.stagedSegments.values().stream()
        .mapToLong(segment -> segment.file().getSegment().getByteCount())
        .sum();
  }

  /** The other users of the disk stage and merge about as much as this node. */
  private void checkDiskSpace(int segmentBytes, boolean needsMerge) {
    long userCount = directory.getDiskAccount().getUserCount();
    long requiredBytes =
        userCount * segmentBytes
            + computeMergeSpace(userCount * (sumUnmergedBytes() + (needsMerge ? segmentBytes : 0)));
    long usableBytes = directory.getDisk().getUsableBytes();
    // Reclaimable data shrinks with a delay, so at least half of the space must already be free.
    if (usableBytes + Math.min(usableBytes, reclaimableBytes.getAsLong()) < requiredBytes) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the disk has %d free bytes, and merging the staged loads needs %d"
              .formatted(usableBytes, requiredBytes));
    }
  }

  /**
   * A merge writes about as much as it reads. A concurrent merge of the lexicon takes up to a
   * quarter of the free space, which is a third of {@code inputBytes}.
   */
  private static long computeMergeSpace(long inputBytes) {
    return inputBytes + Math.min(inputBytes, inputBytes / 3 + CONCURRENT_WRITE_BYTES);
  }

  private synchronized long sumUnmergedBytes() {
    return loads.values().stream()
        .filter(load -> load.sealed == null)
        .flatMap(load -> load.stagedSegments.values().stream())
        .filter(segment -> segment.runId() == StagedSegments.NO_RUN_ID)
        .mapToLong(segment -> segment.file().getSegment().getByteCount())
        .sum();
  }

  /** Deletes the segments of a run that no publication will list, unless a seal has begun. */
  public synchronized void discardRun(long loadId, long runId) {
    Load load = loads.get(loadId);
    if (load != null && load.sealResult == null) {
      List<StagedSegment> segments =
          load.stagedSegments.values().stream()
              .filter(segment -> segment.runId() == runId)
              .toList();
      load.stagedSegments.values().removeIf(segment -> segment.runId() == runId);
      releaseSegments(segments);
    }
  }

  public synchronized StagedSegments listSegments(long loadId) {
    Load load = loads.getOrDefault(loadId, new Load());
    return load.sealResult != null
        ? new StagedSegments(load.sealedSegmentIds, true)
        : new StagedSegments(Longs.toArray(load.stagedSegments.keySet()), false);
  }

  public synchronized CompletableFuture<byte[]> readSegment(long loadId, long segmentId) {
    StagedSegment segment = loads.getOrDefault(loadId, new Load()).stagedSegments.get(segmentId);
    if (segment == null) {
      return CompletableFuture.failedFuture(
          new StoreException(
              StoreException.Code.WRONG_NODE,
              "segment %d of load %d is not staged".formatted(segmentId, loadId)));
    }
    SegmentFile file = segment.file();
    file.retain();
    CompletableFuture<byte[]> data = new CompletableFuture<>();
    return directory
        .runTask(() -> {
          byte[] bytes = readFile(file.getName());
          Segment.verifyReceivedBytes(bytes);
          data.complete(bytes);
        })
        .whenComplete((_, _) -> file.release())
        .thenCompose(_ -> data);
  }

  private byte[] readFile(String name) {
    try (DiskFile file = directory.getDisk().openFile(name)) {
      ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
      file.read(0, bytes);
      return bytes.array();
    }
  }

  public synchronized CompletableFuture<Void> sealLoad(
      long loadId,
      long[] listedSegmentIds,
      SealCoverage coverage,
      @Nullable Replacement replacement) {
    long[] segmentIds = Arrays.stream(listedSegmentIds).sorted().distinct().toArray();
    SealedLoad published = publishedLoads.get(loadId);
    if (published != null && Arrays.equals(segmentIds, published.segmentIds())) {
      return CompletableFuture.completedFuture(null);
    }
    Load load = getOrCreateLoad(loadId);
    if (load.sealResult != null && Arrays.equals(segmentIds, load.sealedSegmentIds)) {
      return load.sealResult.copy();
    }
    // A publication may count on each row of an earlier seal, so a seal can only be extended.
    if (published != null
        || Arrays.stream(load.sealedSegmentIds)
            .anyMatch(id -> Arrays.binarySearch(segmentIds, id) < 0)) {
      return failSeal("load %d is already sealed with other segments".formatted(loadId));
    }
    if (load.sealResult != null && !load.sealResult.isDone()) {
      return load.sealResult.thenCompose(_ -> sealLoad(loadId, segmentIds, coverage, replacement));
    }
    List<StagedSegment> segments = new ArrayList<>();
    for (long segmentId : segmentIds) {
      StagedSegment segment = load.stagedSegments.get(segmentId);
      if (segment == null) {
        return failSeal("segment %d of load %d is not staged".formatted(segmentId, loadId));
      }
      segments.add(segment);
    }
    // The merge holds the former references, and releases those of unlisted segments with them.
    List<StagedSegment> allSegments = List.copyOf(load.stagedSegments.values());
    load.stagedSegments.keySet().removeIf(id -> Arrays.binarySearch(segmentIds, id) < 0);
    segments.forEach(segment -> segment.file().retain());
    load.sealedSegmentIds = segmentIds;
    LoadMerger merger =
        new LoadMerger(directory, eventLoop, mergeAccount, segmentRowCount, replacement);
    load.sealResult =
        directory
            .runTask(() -> planMerge(merger, segments))
            .thenCompose(_ -> merger.mergeSegments(mergeThreadLimit))
            .thenCompose(
                runs -> finishSeal(load, new SealedLoad(loadId, segmentIds, coverage, runs)))
            .whenComplete((_, _) -> releaseSegments(allSegments));
    return load.sealResult.whenComplete((_, _) -> revertFailedExtension(load));
  }

  private synchronized void revertFailedExtension(Load load) {
    if (load.sealed != null && requireNonNull(load.sealResult).isCompletedExceptionally()) {
      load.sealedSegmentIds = load.sealed.segmentIds();
      load.sealResult = CompletableFuture.completedFuture(null);
    }
  }

  /** Returns the coverage of each intact seal of an unpublished load, by its ID. */
  public synchronized Map<Long, SealCoverage> listSeals() {
    Map<Long, SealCoverage> sealsByLoadId = new TreeMap<>();
    loads.forEach((loadId, load) -> {
      if (load.sealed != null && !isDamaged(load.sealed)) {
        sealsByLoadId.put(loadId, load.sealed.coverage());
      }
    });
    return sealsByLoadId;
  }

  /** Returns null unless the load is unpublished, and has an intact seal. */
  public synchronized @Nullable OpenedSeal openSeal(long loadId) {
    Load load = loads.get(loadId);
    return load == null || load.sealed == null || isDamaged(load.sealed)
        ? null
        : new OpenedSeal(new SealedRows(load.sealed::getRun), load.sealed.coverage());
  }

  /** Returns the files of a published load without a reference, so they must not be read. */
  public synchronized List<SegmentFile> listPublishedFiles(long loadId, IndexOrder order) {
    SealedLoad published = publishedLoads.get(loadId);
    return published == null ? List.of() : published.getRun(order);
  }

  /** Returns whether a published load has all its rows in {@code interval} here. */
  public synchronized boolean hasPublishedRows(
      long loadId, IndexOrder order, KeyInterval interval) {
    SealedLoad published = publishedLoads.get(loadId);
    return published != null && published.coverage().encloses(order, interval);
  }

  /**
   * Returns the files that {@code selector} picks from a seal that covers {@code interval}, with a
   * reference to each.
   */
  public synchronized List<SegmentFile> retainSealedFiles(
      long loadId,
      IndexOrder order,
      KeyInterval interval,
      Function<SealedLoad, List<SegmentFile>> selector) {
    Load load = loads.get(loadId);
    if (load == null || load.sealed == null || !load.sealed.coverage().encloses(order, interval)) {
      throw new StoreException(
          StoreException.Code.WRONG_NODE,
          "load %d is not sealed here for the requested %s keys".formatted(loadId, order));
    }
    List<SegmentFile> files = selector.apply(load.sealed);
    files.forEach(SegmentFile::retain);
    return files;
  }

  /** Passes a sealed load to {@code publisher}, or discards an unsealed one and returns false. */
  public synchronized boolean publishLoad(long loadId, Consumer<SealedLoad> publisher) {
    Load load = loads.remove(loadId);
    if (load != null && load.sealed != null) {
      publishedLoads.put(loadId, load.sealed);
      cancelExtension(load, load.sealed);
      releaseSegments(load.stagedSegments.values());
      publisher.accept(load.sealed);
    } else if (load != null) {
      discardLoad(load);
    }
    return publishedLoads.containsKey(loadId);
  }

  /** Refuses further segments and seals, and leaves {@code published} in the load's file. */
  private void cancelExtension(Load load, SealedLoad published) {
    load.isDiscarded = true;
    SealedLoad extension = load.pendingSeal;
    if (extension != null) {
      queueSealWrite(published).thenRun(extension::releaseFiles);
    }
  }

  public synchronized List<Long> getPublishedLoadIds() {
    return List.copyOf(publishedLoads.keySet());
  }

  /** Forgets published loads, once a checkpoint that covers them is durable. */
  public synchronized void retireLoads(List<Long> loadIds) {
    loadIds.forEach(loadId -> deleteSealedLoad(requireNonNull(publishedLoads.remove(loadId))));
  }

  public synchronized void discardLoads(LongPredicate isOpen) {
    for (long loadId : List.copyOf(loads.keySet())) {
      if (!isOpen.test(loadId)) {
        discardLoad(requireNonNull(loads.remove(loadId)));
      }
    }
  }

  /** Unmaps all files. The directory must be closed, so that none is deleted. */
  public synchronized void close() {
    for (Load load : loads.values()) {
      load.isDiscarded = true;
      releaseSegments(load.stagedSegments.values());
      if (load.sealed != null) {
        load.sealed.releaseFiles();
      }
    }
    publishedLoads.values().forEach(SealedLoad::releaseFiles);
    loads.clear();
    publishedLoads.clear();
  }

  private Load getOrCreateLoad(long loadId) {
    return loads.computeIfAbsent(loadId, _ -> new Load());
  }

  private synchronized void addSegment(
      long loadId, Load load, long segmentId, StagedSegment segment) {
    if (!load.isDiscarded && !load.stagedSegments.containsKey(segmentId)) {
      load.stagedSegments.put(segmentId, segment);
      return;
    }
    segment.file().release();
    checkNotDiscarded(loadId, load);
  }

  private synchronized CompletableFuture<Void> finishSeal(Load load, SealedLoad sealed) {
    if (load.isDiscarded) {
      sealed.releaseFiles();
      checkNotDiscarded(sealed.loadId(), load);
    }
    // A discard from now on queues its deletion behind this write, and before any later seal.
    load.pendingSeal = sealed;
    return queueSealWrite(sealed).thenRun(() -> markSealed(load, sealed));
  }

  private CompletableFuture<Void> queueSealWrite(SealedLoad sealed) {
    return queueFileOperation(() -> sealed.writeFile(directory.getDisk()));
  }

  private synchronized void markSealed(Load load, SealedLoad sealed) {
    checkNotDiscarded(sealed.loadId(), load);
    if (load.sealed != null) {
      load.sealed.releaseFiles();
    }
    load.sealed = sealed;
    load.pendingSeal = null;
  }

  private void discardLoad(Load load) {
    load.isDiscarded = true;
    releaseSegments(load.stagedSegments.values());
    if (load.sealed != null) {
      deleteSealedLoad(load.sealed);
    }
    if (load.pendingSeal != null) {
      deleteSealedLoad(load.pendingSeal);
    }
  }

  private void deleteSealedLoad(SealedLoad sealed) {
    queueFileOperation(() -> sealed.deleteFile(directory.getDisk())).thenRun(sealed::releaseFiles);
  }

  private CompletableFuture<Void> queueFileOperation(Runnable operation) {
    lastFileOperation = lastFileOperation.thenCompose(_ -> directory.runTask(operation));
    return lastFileOperation;
  }

  private static void planMerge(LoadMerger merger, List<StagedSegment> segments) {
    for (IndexOrder order : IndexOrder.values()) {
      merger.addSegments(
          order,
          segments.stream()
              .filter(segment -> segment.order() == order)
              .map(StagedSegment::file)
              .toList());
    }
  }

  private static void releaseSegments(Collection<StagedSegment> segments) {
    segments.forEach(segment -> segment.file().release());
  }

  private static void checkNotDiscarded(long loadId, Load load) {
    if (load.isDiscarded) {
      throw new StoreException(
          StoreException.Code.CANCELLED, "load %d was discarded".formatted(loadId));
    }
  }

  private static CompletableFuture<Void> failSeal(String message) {
    return CompletableFuture.failedFuture(
        new StoreException(StoreException.Code.INVALID_INPUT, message));
  }
}
