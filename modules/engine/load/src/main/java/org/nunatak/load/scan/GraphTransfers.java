package org.nunatak.load.scan;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.change.ChangeCounts;
import org.nunatak.gateway.change.ChangeTally;
import org.nunatak.gateway.commit.ReadSet;
import org.nunatak.load.protocol.LoadMethods.RunSetAddress;
import org.nunatak.load.protocol.LoadSummary;
import org.nunatak.load.shuffle.SharedRuns;
import org.nunatak.load.shuffle.Shuffle;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.load.write.KeySampler;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The large graphs that one update copies, retracts or reverts as a whole. Their replicas read and
 * sort them when it commits, and a shuffle merges those rows with its other changes. If a replica
 * fails meanwhile, the update's own node reads the graphs. Not thread-safe.
 */
public final class GraphTransfers {
  private static final Logger LOGGER = LoggerFactory.getLogger(GraphTransfers.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** A graph in this many ranges fills at least one. */
  private static final int MIN_RANGE_COUNT = 3;

  private record Transfer(List<Span> spans, ScanAction action) {}

  @FunctionalInterface
  private interface RequestScanner {
    void scanRequests(Deque<List<Span>> requests, ScanAction action, ChangeTally tally);
  }

  private final ScanServer server;
  private final Gateway gateway;
  private final List<Transfer> transfers = new ArrayList<>();
  private ChangeCounts counts = new ChangeTally().getCounts(0);
  private boolean isStaged;

  public GraphTransfers(ScanServer server) {
    this.server = server;
    gateway = server.writers.getGateway();
  }

  public boolean isSupported() {
    return gateway.getTransport().getClusterVersion().getActiveVersion() >= 6;
  }

  /** Returns whether the named graph {@code graphId} should be read on its replicas. */
  public boolean isLargeGraph(long graphId) {
    return isSupported()
        && server.scanner.planRequests(new long[] {graphId}).size() >= MIN_RANGE_COUNT;
  }

  /**
   * Adds the statements of {@code sourceId} to {@code destinationId}, if any, and may retract them.
   * The caller checks the permissions and records the read.
   */
  public void addTransfer(long sourceId, @Nullable Long destinationId, boolean retracts) {
    transfers.add(
        new Transfer(
            GraphScanner.listSpans(new long[] {sourceId}),
            new ScanAction.Transfer(retracts, /* isReplacement= */ false, destinationId)));
  }

  /**
   * Inverts the changes of {@code selection} in the sorted {@code spans} of one index order. The
   * caller checks the permissions.
   */
  public void addReversion(List<Span> spans, GraphScanner.ChangeSelection selection) {
    transfers.add(new Transfer(spans, new ScanAction.Reversion(selection)));
  }

  public boolean isEmpty() {
    return transfers.isEmpty();
  }

  /** Returns the changes that the transfers have given to the commit, without its timestamp. */
  public ChangeCounts getCounts() {
    return counts;
  }

  /** Like {@link #commitWith}, for an empty {@code writer}. Returns the changes of the commit. */
  public ChangeCounts commitAlone(
      BulkWriter writer, long snapshot, String user, Deadline deadline) {
    long timestamp = commitWith(writer, snapshot, null, null, user, deadline);
    return new ChangeCounts(
        timestamp, counts.addedCount(), counts.retractedCount(), counts.graphs());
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
      scanSources((requests, action, tally) -> scan.scanSpans(requests, snapshot, action, tally));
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
    scanSources((requests, action, tally) -> {
      while (!requests.isEmpty()) {
        requests.addAll(
            server.writePage(
                action, requests.remove(), snapshot, deadline, writer, tally, _ -> {}));
      }
    });
    return writer.commit(snapshot, reads, key, user, deadline);
  }

  private void scanSources(RequestScanner scanner) {
    ChangeTally tally = new ChangeTally();
    for (Transfer transfer : transfers) {
      scanner.scanRequests(server.scanner.planRequests(transfer.spans()), transfer.action(), tally);
    }
    counts = tally.getCounts(0);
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
    transfers.forEach(transfer -> scope.addPatterns(transfer.action().listAddScope()));
    return scope.toArray();
  }

  /** Returns the pattern, as in a {@link PatternSet}, of all statements of a graph. */
  public static long[] createGraphPattern(long graphId) {
    long[] pattern = PatternSet.createUniversalPattern();
    pattern[pattern.length - 1] = graphId;
    return pattern;
  }
}
