package org.nunatak.admin.backup;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.AdminReads;
import org.nunatak.admin.TermReader;
import org.nunatak.admin.storage.ObjectFormat;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermIds;

/** Divides a backup into the tasks of {@link IndexWriter}, and completes it. Methods block. */
record BackupWriter(AdminReads reads, TermReader termReader, Deadline deadline) {
  private static final int SHARDS_PER_TASK = 4;

  /** Everything that all attempts at one backup must agree on. */
  record Plan(
      int number,
      long jobId,
      long position,
      Attribution attribution,
      long[] termCounts,
      List<Span> spans,
      List<SnapshotName> names,
      AccessRules accessRules,
      List<ShapeRules.Binding> shapeBindings,
      @Since(5) boolean hasLaterCatalog) {
    static final ObjectFormat<Plan> FORMAT =
        new ObjectFormat<>(new FileFormat("backup-plan", 1), Codecs.of(Plan.class));
  }

  /** Returns the results of tasks, in their order. */
  @FunctionalInterface
  interface TaskRunner {
    List<IndexWriter.Result> runTasks(List<IndexWriter.Task> tasks);
  }

  /** Selects the snapshot of a backup. */
  @FunctionalInterface
  interface PositionSelector {
    /**
     * Returns a held position, which is too early if its timestamp is below {@code minTimestamp}.
     */
    long selectPosition(long minTimestamp);
  }

  /** Fails unless a backup of this cluster can extend the chain in {@code store}. */
  Plan planBackup(
      ObjectStore store, long jobId, PositionSelector selector, Attribution attribution) {
    // A restore orders the backups and records by timestamp, so they must be of one history.
    ArchiveReader archive = new ArchiveReader(store);
    archive.findLastRecord().ifPresent(this::checkHistory);
    BackupChain chain = new BackupChain(store);
    int baseNumber = chain.getBackupCount();
    Manifest base = chain.findBaseManifest(baseNumber);
    if (!archive.listIds().isEmpty()) {
      // The new backup would take the number of the lost manifest, which the archive needs.
      long archiveId = archive.listIds().getLast().archiveId();
      if (base == null || base.snapshot() < archiveId) {
        throw createRefusal(
            "no backup reaches timestamp %d, at which the archive starts, as after the loss of a manifest"
                .formatted(archiveId));
      }
    }
    chain.checkLastManifest(baseNumber);
    if (base != null) {
      checkHistory(base.clusterId(), base.getTermDigests());
    }
    long position = selector.selectPosition(base == null ? 0 : base.snapshot());
    if (base != null && base.snapshot() > reads.toTimestamp(position)) {
      throw createRefusal("the earlier backup has the later snapshot " + base.snapshot());
    }
    ClusterCatalog catalog = new ClusterCatalog(reads.getGateway(), deadline);
    // The current roles also govern reads of earlier snapshots.
    AccessRules accessRules = catalog.readAccessRules();
    List<SnapshotName> names = catalog.listNames(position);
    return new Plan(
        baseNumber + 1,
        jobId,
        position,
        attribution,
        termReader.countTerms(position, deadline),
        reads.getRangeSpans(Keyspace.SPO),
        names,
        accessRules,
        catalog.readRules(position).shapeBindings(),
        catalog.hasChangedSince(position, accessRules, names));
  }

  /** Fails if the cluster has abandoned the history that {@code record} ends in. */
  void checkHistory(ArchiveRecord record) {
    if (record.successorClusterId() != 0) {
      throw createRefusal("the promotion of a standby has sealed the archive");
    }
    checkHistory(record.clusterId(), record.termDigests());
    checkTimeline(record);
  }

  /** Fails if the last position of {@code record} has another timestamp in this cluster. */
  void checkTimeline(ArchiveRecord record) {
    if (reads.toTimestamp(record.throughPosition()) != record.getThroughTimestamp()) {
      throw createRefusal(
          "the archive has commits that this cluster lacks, as after a restore or a start from older data directories");
    }
  }

  /** Fails unless stored data with this origin and these terms is of this cluster. */
  private void checkHistory(long storedClusterId, List<ShardDigest> termDigests) {
    long clusterId = reads.getGateway().getClusterId();
    if (storedClusterId != clusterId) {
      throw createRefusal(
          "the earlier backup is of cluster %d, but this is cluster %d"
              .formatted(storedClusterId, clusterId));
    }
    if (!termReader.hasPrefixes(termDigests, deadline)) {
      throw createRefusal(
          "the earlier backup has terms that this cluster lacks or stores under other IDs, as after a recovery or a start from copied data directories");
    }
  }

  /**
   * Returns the manifest with the number of {@code plan}, which another job may have stored first.
   * {@code completionGuard} sees the manifest before it is stored, and prevents that by throwing.
   */
  Manifest writeBackup(
      ObjectStore store, Plan plan, TaskRunner runner, Consumer<Manifest> completionGuard) {
    return Manifest.FORMAT.computeIfAbsent(
        store,
        BackupChain.getManifestName(plan.number()),
        () -> {
          Manifest contents =
              new Attempt(plan, new BackupChain(store).findManifest(plan.number() - 1), runner)
                  .writeIndexes();
          completionGuard.accept(contents);
          return contents;
        });
  }

  private static StoreException createRefusal(String reason) {
    return new StoreException(
        StoreException.Code.INVALID_INPUT, reason + "; use another directory");
  }

  private final class Attempt {
    private final Plan plan;
    private final @Nullable Manifest base;
    private final TaskRunner runner;
    private long byteCount;

    Attempt(Plan plan, @Nullable Manifest base, TaskRunner runner) {
      this.plan = plan;
      this.base = base;
      this.runner = runner;
    }

    Manifest writeIndexes() {
      List<IndexWriter.Task> tasks =
          new ArrayList<>(createStatementTasks(plan.position(), List.of()));
      for (int shard = 0; shard < TermIds.SHARD_COUNT; shard += SHARDS_PER_TASK) {
        Span span =
            Span.of(
                Keyspace.LEXICON,
                Span.ofShard(shard).getStart(),
                Span.ofShard(shard + SHARDS_PER_TASK - 1).getEnd());
        tasks.add(
            new IndexWriter.Task(
                plan.position(),
                span,
                formatIndexName("terms", shard),
                base == null
                    ? List.of()
                    : IndexReference.selectOverlapping(base.termIndexes(), span),
                Arrays.copyOfRange(plan.termCounts(), shard, shard + SHARDS_PER_TASK)));
      }
      List<IndexReference> indexes = runTasks(tasks);
      List<IndexReference> statementIndexes = indexes.subList(0, plan.spans().size());
      List<Manifest.NamedContents> namedSnapshots = writeNamedSnapshots(statementIndexes);
      return new Manifest(
          reads.getGateway().getClusterId(),
          plan.jobId(),
          reads.toTimestamp(plan.position()),
          plan.attribution(),
          byteCount,
          indexes.subList(plan.spans().size(), indexes.size()),
          statementIndexes,
          namedSnapshots,
          plan.accessRules(),
          plan.shapeBindings(),
          plan.hasLaterCatalog() || namedSnapshots.size() < plan.names().size(),
          reads.getGateway().getTransport().getClusterVersion().getActiveVersion() >= 6);
    }

    /** Each snapshot shares the unchanged segments of the next later one. */
    private List<Manifest.NamedContents> writeNamedSnapshots(
        List<IndexReference> statementIndexes) {
      List<Manifest.NamedContents> contents = new ArrayList<>();
      for (SnapshotName name : plan.names().reversed()) {
        try {
          contents.add(
              new Manifest.NamedContents(
                  name,
                  writeNamedSnapshot(
                      name,
                      contents.isEmpty()
                          ? statementIndexes
                          : contents.getLast().statementIndexes())));
        } catch (StoreException failure) {
          // A snapshot whose name has been dropped meanwhile is omitted.
          if (new ClusterCatalog(reads.getGateway(), deadline)
              .listNames(plan.position())
              .contains(name)) {
            throw failure;
          }
        }
      }
      return contents.reversed();
    }

    private List<IndexReference> writeNamedSnapshot(
        SnapshotName name, List<IndexReference> laterIndexes) {
      for (Manifest.NamedContents stored :
          base == null ? List.<Manifest.NamedContents>of() : base.namedSnapshots()) {
        if (stored.name().equals(name)) {
          return stored.statementIndexes();
        }
      }
      return runTasks(
          createStatementTasks(
              reads.getGateway().getTimelines().getTimeline().toPosition(name.timestamp()),
              laterIndexes));
    }

    private List<IndexWriter.Task> createStatementTasks(
        long position, List<IndexReference> laterIndexes) {
      List<IndexReference> bases =
          Stream.concat(
                  laterIndexes.stream(),
                  base == null ? Stream.empty() : base.statementIndexes().stream())
              .distinct()
              .toList();
      return IntStream.range(0, plan.spans().size())
          .mapToObj(index ->
              new IndexWriter.Task(
                  position,
                  plan.spans().get(index),
                  formatIndexName(Long.toString(position), index),
                  IndexReference.selectOverlapping(bases, plan.spans().get(index)),
                  new long[0]))
          .toList();
    }

    private String formatIndexName(String group, long index) {
      return plan.number() + "/" + plan.jobId() + "-" + group + "-" + index + ".index";
    }

    private List<IndexReference> runTasks(List<IndexWriter.Task> tasks) {
      List<IndexWriter.Result> results = runner.runTasks(tasks);
      byteCount += results.stream().mapToLong(IndexWriter.Result::addedByteCount).sum();
      return results.stream().map(IndexWriter.Result::index).toList();
    }
  }
}
