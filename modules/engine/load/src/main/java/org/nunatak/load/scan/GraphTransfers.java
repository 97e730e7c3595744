package org.nunatak.load.scan;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.commit.ReadSet;
import org.nunatak.load.protocol.LoadMethods.RunSetAddress;
import org.nunatak.load.protocol.LoadSummary;
import org.nunatak.load.shuffle.SharedRuns;
import org.nunatak.load.shuffle.Shuffle;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.KeySampler;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.PatternSet;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The large graphs that one update copies or retracts as a whole. Their replicas read and sort them
 * when it commits, and a shuffle merges those rows with its other changes. If a replica fails
 * meanwhile, the update's own node reads the graphs. Not thread-safe.
 */
public final class GraphTransfers {
  private static final Logger LOGGER = LoggerFactory.getLogger(GraphTransfers.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** A graph in this many ranges fills at least one. */
  private static final int MIN_RANGE_COUNT = 3;

  private record Transfer(long sourceId, ScanAction action) {}

  private final ScanServer server;
  private final Gateway gateway;
  private final List<Transfer> transfers = new ArrayList<>();
  private long addedCount;
  private long retractedCount;
  private boolean isStaged;

  public GraphTransfers(ScanServer server) {
    this.server = server;
    gateway = server.writers.getGateway();
  }

  /** Returns whether the named graph {@code graphId} should be read on its replicas. */
  public boolean isLargeGraph(long graphId) {
    return gateway.getTransport().getClusterVersion().getActiveVersion() >= 6
        && server.scanner.planRequests(new long[] {graphId}).size() >= MIN_RANGE_COUNT;
  }

  /**
   * Adds the statements of {@code sourceId} to {@code destinationId}, if any, and may retract them.
   * The caller checks the permissions and records the read.
   */
  public void addTransfer(long sourceId, @Nullable Long destinationId, boolean retracts) {
    transfers.add(
        new Transfer(
            sourceId, new ScanAction(retracts, /* isReplacement= */ false, destinationId)));
  }

  public boolean isEmpty() {
    return transfers.isEmpty();
  }

  /** Returns the number of statements that the commit has copied. */
  public long getAddedCount() {
    return addedCount;
  }

  public long getRetractedCount() {
    return retractedCount;
  }

  /** Like {@link BulkWriter#commit}, with the transfers as of the pinned {@code snapshot}. */
  public long commitWith(
      BulkWriter writer,
      long snapshot,
      @Nullable ReadSet reads,
      @Nullable IdempotencyKey key,
      String user,
      Deadline deadline) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    try (DistributedScan scan = new DistributedScan(server, writer, null)) {
      Thread.startVirtualThread(() -> pollWorkers(scan, deadline, end));
      scanSources(transfer ->
          scan.scanGraphs(new long[] {transfer.sourceId()}, snapshot, transfer.action()));
      KeySampler sampler = new KeySampler();
      sampler.addSamples(scan.finishSorting());
      sampler.addSamples(writer.finishSorting());
      return writer.commitRows(
          sampler.getSamples(BulkWriter.SAMPLE_COUNT),
          loadId -> shuffleRows(loadId, scan, writer, snapshot, end),
          reads,
          key,
          user,
          deadline);
    } catch (StoreException failure) {
      if (isStaged) {
        throw failure;
      }
      deadline.checkActive();
      if (!failure.isTransient() && failure.getCode() != StoreException.Code.CANCELLED) {
        throw failure;
      }
      LOGGER.warn(
          "an update reads its graphs itself, since a replica has failed: {}",
          failure.getMessage());
    } finally {
      end.complete(null);
    }
    // The writer merges the rows that it gets a second time.
    scanSources(transfer -> scanLocally(transfer, writer, snapshot, deadline));
    return writer.commit(snapshot, reads, key, user, deadline);
  }

  /** {@code scanner} returns the number of statements. */
  private void scanSources(ToLongFunction<Transfer> scanner) {
    addedCount = 0;
    retractedCount = 0;
    for (Transfer transfer : transfers) {
      long quadCount = scanner.applyAsLong(transfer);
      addedCount += transfer.action().destinationId() == null ? 0 : quadCount;
      retractedCount += transfer.action().retracts() ? quadCount : 0;
    }
  }

  private long scanLocally(Transfer transfer, BulkWriter writer, long snapshot, Deadline deadline) {
    LongAdder quadCount = new LongAdder();
    server.scanner.scanGraphs(
        new long[] {transfer.sourceId()},
        snapshot,
        deadline,
        quads -> {
          transfer.action().writeQuads(quads, writer);
          quadCount.add(quads.length / IndexOrder.COLUMN_COUNT);
        });
    return quadCount.sum();
  }

  /**
   * Keeps the workers open until {@code end}. Completes that, and closes them, if one is lost or
   * {@code deadline} ends.
   */
  private static void pollWorkers(
      DistributedScan scan, Deadline deadline, CompletableFuture<Void> end) {
    try (scan) {
      while (!end.isDone()) {
        deadline.checkActive();
        scan.pollWorkers(1);
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    } catch (StoreException _) {
      end.complete(null);
    }
  }

  private BulkWriter.StagedRows shuffleRows(
      long loadId,
      DistributedScan scan,
      BulkWriter writer,
      long snapshot,
      CompletableFuture<Void> end) {
    try (SharedRuns ownRuns =
        server.shuffleServer.shareRuns(
            loadId,
            writer,
            () ->
                new SharedRuns.Metadata(writer.getRetractionCheck(snapshot), LoadSummary.EMPTY))) {
      Set<RunSetAddress> runSets = new HashSet<>(scan.shareRuns(loadId, snapshot));
      runSets.add(new RunSetAddress(gateway.getNodeId(), ownRuns.getRunSetId()));
      Shuffle shuffle = new Shuffle(gateway, loadId, runSets, /* isWholeLoad= */ true);
      end.thenRun(shuffle::cancelShuffle);
      Shuffle.Result result = shuffle.stageRows();
      isStaged = true;
      end.complete(null);
      return new BulkWriter.StagedRows(
          result.listReceipts(), listAddScope(writer), result.getCheck());
    }
  }

  private long[] listAddScope(BulkWriter writer) {
    PatternSet scope = PatternSet.createScope().addPatterns(writer.listAddScope());
    for (Transfer transfer : transfers) {
      Long destinationId = transfer.action().destinationId();
      if (destinationId != null) {
        scope.addPatterns(createGraphPattern(destinationId));
      }
    }
    return scope.toArray();
  }

  /** Returns the pattern, as in a {@link PatternSet}, of all statements of a graph. */
  public static long[] createGraphPattern(long graphId) {
    long[] pattern = PatternSet.createUniversalPattern();
    pattern[pattern.length - 1] = graphId;
    return pattern;
  }
}
