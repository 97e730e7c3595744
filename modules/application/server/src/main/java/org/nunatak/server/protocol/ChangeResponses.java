package org.nunatak.server.protocol;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.AdminService;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.change.ChangeCounts;
import org.nunatak.gateway.change.ChangeReport;
import org.nunatak.gateway.change.DryRun;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.load.parse.PatchParser;
import org.nunatak.protocol.Futures;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.server.http.HttpExchange;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the counts of writes, and the counts or the patch of dry runs. */
public record ChangeResponses(Gateway gateway, AdminService adminService) {
  public static final String DRY_RUN = "dry-run";
  public static final String COUNTS = "counts";

  private static final Logger LOGGER = LoggerFactory.getLogger(ChangeResponses.class);
  private static final List<String> MEDIA_TYPES =
      List.of("application/json", PatchParser.MEDIA_TYPE);

  /** A batch of changes with its terms. */
  private static final int PATCH_BYTES = 3 << 20;

  public static boolean isDryRun(HttpExchange exchange) {
    return exchange.getParameters().getFlag(DRY_RUN);
  }

  public static boolean prefersPatch(HttpExchange exchange) {
    return PatchParser.MEDIA_TYPE.equals(exchange.findPreferredMediaType(MEDIA_TYPES));
  }

  /** Runs {@code write} as a dry run, and sends its patch or its counts. */
  void sendDryRun(HttpExchange exchange, Deadline deadline, Consumer<DryRun> write)
      throws IOException {
    if (prefersPatch(exchange)) {
      sendDryRunPatch(exchange, deadline, write);
      return;
    }
    DryRun dryRun = createDryRun(exchange, null);
    write.accept(dryRun);
    exchange.sendJson(dryRun.createReport(createDictionary(deadline)));
  }

  public void sendDryRunPatch(HttpExchange exchange, Deadline deadline, Consumer<DryRun> write) {
    sendPatch(exchange, deadline, listener -> write.accept(createDryRun(exchange, listener)));
  }

  /** Sends the uncommitted changes that {@code scan} produces. */
  public void sendPatch(
      HttpExchange exchange, Deadline deadline, Consumer<DryRun.QuadListener> scan) {
    exchange.reserveMemory(PATCH_BYTES);
    adminService.writeUncommittedChanges(
        scan,
        exchange.getAccess().readable(),
        deadline,
        exchange.openResponseBody(PatchParser.MEDIA_TYPE));
  }

  private DryRun createDryRun(HttpExchange exchange, DryRun.@Nullable QuadListener listener) {
    return new DryRun(
        position -> exchange.setSnapshot(gateway.getTimelines().toTimestamp(position)), listener);
  }

  /** Blocks. */
  public ChangeReport describeCounts(ChangeCounts counts, Deadline deadline) {
    return ChangeReport.describeCounts(counts, createDictionary(deadline));
  }

  /**
   * Returns the changes of the commit at {@code position}, or null if they cannot be read: an error
   * would tell the client that nothing was applied. Blocks.
   */
  public @Nullable ChangeReport findCommitReport(long position, Deadline deadline) {
    try {
      return describeCounts(
          Futures.await(gateway.getChangeCounter().countCommit(position, deadline.getRemaining())),
          deadline);
    } catch (StoreException failure) {
      LOGGER.info("cannot count the changes at position {}: {}", position, failure.getMessage());
      return null;
    }
  }

  /**
   * Like {@link #describeCounts} for a commit, and omits the graphs if their names cannot be read.
   */
  public ChangeReport describeCommit(ChangeCounts counts, Deadline deadline) {
    try {
      return describeCounts(counts, deadline);
    } catch (StoreException _) {
      return new ChangeReport(
          counts.addedCount(), counts.retractedCount(), counts.graphs().size(), List.of());
    }
  }

  /** Answers a committed write, with its counts if the request asks for them. */
  public void sendCommit(
      HttpExchange exchange,
      long position,
      boolean hasCreatedGraph,
      boolean sendsCounts,
      Deadline deadline)
      throws IOException {
    exchange.setSnapshot(gateway.getTimelines().toTimestamp(position));
    ChangeReport report = sendsCounts ? findCommitReport(position, deadline) : null;
    exchange.setStatus(hasCreatedGraph ? 201 : report != null ? 200 : 204);
    if (report != null) {
      exchange.sendJson(report);
    }
  }

  private RequestDictionary createDictionary(Deadline deadline) {
    return new RequestDictionary(gateway.getTermResolver(), deadline);
  }
}
