package org.nunatak.lexicon;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.DeletedFiles;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.ScrubbedFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segment files of a lexicon and the manifest that lists them. Thread-safe: one flush and one
 * merge may run at a time.
 */
final class SegmentSet {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentSet.class);
  private static final FileFormat MANIFEST_FORMAT = new FileFormat("lexicon manifest", 1);
  private static final String MANIFEST_NAME = "manifest";
  private static final Codec<Manifest> MANIFEST_CODEC = Codecs.of(Manifest.class);

  /** The segments, oldest first. */
  record Manifest(List<ManifestEntry> entries) {}

  /** A segment and those of its shards that have not been dropped. */
  record ManifestEntry(long number, Set<Integer> liveShards) {}

  private final Disk directory;
  private final ScrubbedFile manifestFile;
  private final Executor executor;
  private final ShardTable shards;
  private final long filterByteLimit;

  /**
   * The runs that a restart recovers. Unlike in {@link #shards}, a drop applies at its checkpoint.
   */
  private final ShardTable durableShards = new ShardTable();

  /** Changed under the lock, which is held during I/O. Searches for damage read it without. */
  private final List<LexiconSegment> segments = new CopyOnWriteArrayList<>();

  /** Segments that readers use, and that a later flush adds to {@link #segments}. */
  private final List<LexiconSegment> importedSegments = new CopyOnWriteArrayList<>();

  private final List<String> unusedNames = new ArrayList<>();
  private final AtomicLong nextNumber = new AtomicLong();
  private Manifest savedManifest;
  private boolean hasLostSegments;
  private volatile IntSupplier clusterVersion = () -> 0;
  private volatile DiskAccount diskAccount;
  private volatile boolean isClosed;

  /**
   * Opens the segments of the manifest and adds their runs to {@code shards}. A shard ends before
   * its first lost run.
   *
   * @param filterByteLimit the heap for copies of filters
   */
  SegmentSet(Disk directory, Executor executor, ShardTable shards, long filterByteLimit) {
    this.filterByteLimit = filterByteLimit;
    this.directory = directory;
    diskAccount = new DiskAccount(directory::getUsableBytes);
    this.executor = executor;
    this.shards = shards;
    // After a process crash, the manifest that is read here may not be durable yet.
    directory.syncDirectory();
    manifestFile = new ScrubbedFile(directory, MANIFEST_NAME, MANIFEST_FORMAT);
    byte[] bytes = manifestFile.recoverPayload();
    savedManifest = bytes == null ? new Manifest(List.of()) : MANIFEST_CODEC.decode(bytes);
    try {
      savedManifest.entries().forEach(this::recoverSegment);
    } catch (RuntimeException failure) {
      segments.forEach(LexiconSegment::close);
      throw failure;
    }
    for (String name : directory.listNames()) {
      long number = LexiconSegment.parseNumber(name);
      nextNumber.accumulateAndGet(number + 1, Math::max);
      if (number >= 0 && segments.stream().noneMatch(segment -> segment.getNumber() == number)) {
        unusedNames.add(name);
      }
    }
  }

  static boolean hasManifest(Disk directory) {
    return directory.exists(MANIFEST_NAME);
  }

  private void recoverSegment(ManifestEntry entry) {
    nextNumber.accumulateAndGet(entry.number() + 1, Math::max);
    LexiconSegment segment;
    try {
      segment = LexiconSegment.open(directory, entry.number());
    } catch (CorruptDataException failure) {
      LOGGER.error("cannot recover a lexicon segment in {}: {}", directory, failure.getMessage());
      hasLostSegments = true;
      return;
    }
    segments.add(segment);
    segment.getRuns().forEach(SegmentRun::prefetchIndexes);
    cacheFilters(segment, List.of());
    for (SegmentRun run : segment.getRuns()) {
      if (!entry.liveShards().contains(run.getShard())) {
        continue;
      }
      if (run.getFirstIndex() == shards.getTermCount(run.getShard())) {
        shards.appendRun(run.getShard(), run);
        durableShards.appendRun(run.getShard(), run);
      } else {
        hasLostSegments = true;
      }
    }
  }

  boolean hasLostSegments() {
    return hasLostSegments;
  }

  void deleteUnusedFiles() {
    unusedNames.forEach(directory::delete);
    unusedNames.clear();
  }

  List<LexiconSegment> listSegments() {
    // A flush adds an imported segment to the second list before it removes it from the first.
    return ImmutableSet.<LexiconSegment>builder()
        .addAll(importedSegments)
        .addAll(segments)
        .build()
        .asList();
  }

  long allocateNumber() {
    return nextNumber.getAndIncrement();
  }

  /** Appends the runs of {@code segment} to their shards. Only a flush makes that durable. */
  void importSegment(LexiconSegment segment) {
    importedSegments.add(segment);
    segment.getRuns().forEach(run -> shards.appendRun(run.getShard(), run));
  }

  boolean isInUse(LexiconSegment segment) {
    return listSegments().contains(segment);
  }

  BitSet findDamagedShards() {
    return findDamagedShards(shards);
  }

  private BitSet findDamagedShards(ShardTable table) {
    BitSet damagedShards = new BitSet(0);
    for (LexiconSegment segment : listSegments()) {
      for (SegmentRun run : segment.getDamagedRuns()) {
        if (table.containsRun(run)) {
          damagedShards.set(run.getShard());
        }
      }
    }
    return damagedShards;
  }

  /**
   * Makes the drops durable, then the imports, and then the memory runs, which a new segment
   * replaces.
   */
  void flushChanges(UnflushedChanges changes) {
    Map<Integer, List<TermRun>> runsByShard = changes.memoryRunsByShard;
    LexiconSegment output = writeSegment(runsByShard, getNewestSymbolTables(), List.of());
    synchronized (this) {
      changes.removedIndexesByShard.forEach(durableShards::removeRuns);
      segments.addAll(changes.importedSegments);
      importedSegments.removeAll(changes.importedSegments);
      changes.importedRuns.forEach(run -> durableShards.appendRun(run.getShard(), run));
      runsByShard.forEach(
          (shard, runs) -> runs.forEach(run -> durableShards.appendRun(shard, run)));
      installSegment(output, runsByShard, List.of());
    }
  }

  void setClusterVersion(IntSupplier activeVersion) {
    clusterVersion = activeVersion;
  }

  void setDiskAccount(DiskAccount account) {
    diskAccount = account;
  }

  /** Does the merge that {@link SegmentMergePolicy} selects, and returns whether there was one. */
  boolean mergeSegments() {
    // Only a merge or the close releases segments, so the inputs need no pin.

    List<LexiconSegment> inputs = selectMergeInputs();
    long outputBytes = inputs.stream().mapToLong(input -> sumByteCounts(getLiveRuns(input))).sum();
    // A single input is rewritten to release its dropped shards.
    DiskAccount.Floor floor =
        inputs.size() == 1 ? DiskAccount.Floor.COMPACTION : DiskAccount.Floor.GROWTH;
    DiskAccount account = diskAccount;
    if (inputs.isEmpty() || !account.tryReserveBytes(outputBytes, floor)) {
      return false;
    }
    try {
      return mergeSegments(inputs);
    } finally {
      account.releaseBytes(outputBytes);
    }
  }

  private boolean mergeSegments(List<LexiconSegment> inputs) {
    Map<Integer, List<TermRun>> runsByShard =
        durableShards.selectRuns(
            run -> run instanceof SegmentRun stored && inputs.contains(stored.getSegment()));
    LexiconSegment largest =
        Collections.max(inputs, Comparator.comparingLong(LexiconSegment::getByteCount));
    LexiconSegment output;
    try {
      output = writeSegment(runsByShard, largest.getSymbolTables(), inputs);
    } catch (CorruptDataException failure) {
      // The input has recorded the damage, and a checkpoint after its repair resumes merging.
      LOGGER.warn("abandoning a lexicon merge: {}", failure.getMessage());
      return false;
    }
    installSegment(output, runsByShard, inputs);
    return true;
  }

  private synchronized List<LexiconSegment> selectMergeInputs() {
    if (isClosed || !findDamagedShards(durableShards).isEmpty()) {
      return List.of();
    }
    List<SegmentMergePolicy.Size> sizes = new ArrayList<>();
    for (LexiconSegment segment : segments) {
      sizes.add(
          new SegmentMergePolicy.Size(
              sumByteCounts(segment.getRuns()), sumByteCounts(getLiveRuns(segment))));
    }
    return SegmentMergePolicy.selectInputs(sizes, diskAccount.getAvailableBytes())
        .mapToObj(segments::get)
        .toList();
  }

  private static long sumByteCounts(List<SegmentRun> runs) {
    return runs.stream().mapToLong(SegmentRun::getByteCount).sum();
  }

  private List<SegmentRun> getLiveRuns(LexiconSegment segment) {
    return segment.getRuns().stream().filter(durableShards::containsRun).toList();
  }

  private synchronized SymbolTables getNewestSymbolTables() {
    return segments.reversed().stream()
        .map(LexiconSegment::getSymbolTables)
        .filter(table -> !table.isEmpty())
        .findFirst()
        .orElse(SymbolTables.EMPTY);
  }

  /** Returns null if there are no runs, or if writes were cancelled. */
  private @Nullable LexiconSegment writeSegment(
      Map<Integer, List<TermRun>> runsByShard,
      SymbolTables preferredTables,
      List<LexiconSegment> inputs) {
    if (runsByShard.isEmpty()) {
      return null;
    }
    LexiconSegment output =
        DeletedFiles.retryWrite(() -> createSegment(runsByShard, preferredTables)).orElse(null);
    if (output != null) {
      cacheFilters(output, inputs);
    }
    return output;
  }

  private Optional<LexiconSegment> createSegment(
      Map<Integer, List<TermRun>> runsByShard, SymbolTables preferredTables) {
    long number = allocateNumber();
    try (DiskFile file = directory.openFile(LexiconSegment.getFileName(number))) {
      if (!SegmentWriter.writeSegment(
          file, runsByShard, preferredTables, clusterVersion.getAsInt(), () -> isClosed)) {
        return Optional.empty();
      }
    } catch (CorruptDataException failure) {
      directory.delete(LexiconSegment.getFileName(number));
      throw failure;
    }
    directory.syncDirectory();
    return Optional.of(LexiconSegment.open(directory, number));
  }

  /**
   * A segment gets at most half of the unused heap, so that later and smaller ones also get some.
   */
  void cacheFilters(LexiconSegment segment, List<LexiconSegment> replacedSegments) {
    long usedBytes;
    synchronized (this) {
      usedBytes =
          listSegments().stream()
              .filter(other -> !replacedSegments.contains(other))
              .mapToLong(LexiconSegment::getCachedByteCount)
              .sum();
    }
    segment.cacheFilters((filterByteLimit - usedBytes) / 2);
  }

  private synchronized void installSegment(
      @Nullable LexiconSegment output,
      Map<Integer, List<TermRun>> runsByShard,
      List<LexiconSegment> inputs) {
    if (output != null) {
      segments.add(
          inputs.isEmpty() ? segments.size() : segments.indexOf(inputs.getFirst()), output);
      Map<Integer, List<SegmentRun>> outputRuns =
          output.getRuns().stream().collect(Collectors.groupingBy(SegmentRun::getShard));
      runsByShard.forEach((shard, oldRuns) -> {
        List<SegmentRun> newRuns = requireNonNull(outputRuns.get(shard));
        shards.replaceRuns(shard, oldRuns, newRuns);
        durableShards.replaceRuns(shard, oldRuns, newRuns);
      });
    }
    if (isClosed) {
      return;
    }
    segments.removeAll(inputs);
    saveManifest();
    if (!inputs.isEmpty()) {
      inputs.forEach(input -> directory.delete(LexiconSegment.getFileName(input.getNumber())));
      // Unmapping stops all threads briefly, so the last reader leaves it to the executor.
      shards.releaseAfterReaders(
          () -> executor.execute(() -> inputs.forEach(LexiconSegment::close)));
    }
  }

  private void saveManifest() {
    List<ManifestEntry> entries = new ArrayList<>();
    for (LexiconSegment segment : segments) {
      Set<Integer> liveShards = new TreeSet<>();
      getLiveRuns(segment).forEach(run -> liveShards.add(run.getShard()));
      entries.add(new ManifestEntry(segment.getNumber(), liveShards));
    }
    Manifest manifest = new Manifest(entries);
    if (!manifest.equals(savedManifest)) {
      manifestFile.writePayload(MANIFEST_CODEC.encode(manifest));
      savedManifest = manifest;
    }
  }

  ScrubbedFile getManifestFile() {
    return manifestFile;
  }

  /** Makes a running flush or merge return early, without a result. */
  void cancelWrites() {
    isClosed = true;
    manifestFile.stopRepairs();
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Unmaps all segments after the current readers. No flush or merge may be running. */
  synchronized void close() {
    List<LexiconSegment> openSegments = listSegments();
    importedSegments.clear();
    segments.clear();
    shards.releaseAfterReaders(() -> openSegments.forEach(LexiconSegment::close));
  }
}
