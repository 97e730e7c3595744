package org.nunatak.server;

import com.google.common.collect.Lists;
import com.google.common.net.MediaType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.gateway.bulk.HeldLoad;
import org.nunatak.gateway.change.DryRun;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.gateway.snapshot.SnapshotService;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LoadPolicy;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.AuditLog;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.MediaTypes;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;
import org.nunatak.server.protocol.ChangeResponses;
import org.nunatak.server.protocol.HeldLoadFinder;
import org.nunatak.server.protocol.ProtocolOptions;
import org.nunatak.server.settings.SharedSettings;
import org.nunatak.shacl.ShapeService;
import org.nunatak.sparql.PreviewService;
import org.nunatak.sparql.RequestOptions;

/** Lists, reads, checks, publishes and aborts held loads. */
record HeldLoadRoutes(
    Gateway gateway,
    AdminRoutes adminRoutes,
    ChangeResponses changes,
    PreviewService previews,
    ShapeService shapes,
    SharedSettings settings) {
  private static final String LOAD = "load";
  private static final String REBASE = "rebase";
  private static final String ASSERTION_TYPE = "application/sparql-query";

  void addTo(Routes routes) {
    routes.add("GET", "/held", Role.WRITE, adminRoutes.createHandler("held", 0, this::listLoads));
    routes.add(
        "DELETE", "/held", Role.WRITE, adminRoutes.createHandler("held", 0, this::abortLoad), LOAD);
    routes.add(
        "GET",
        "/held/changes",
        Role.WRITE,
        adminRoutes.createHandler("held", AdminRoutes.SCAN_BYTES, this::sendChanges),
        LOAD);
    routes.add(
        "POST",
        "/held/check",
        Role.WRITE,
        adminRoutes.createHandler("held", AdminRoutes.SCAN_BYTES, this::checkLoad),
        LOAD,
        REBASE);
    routes.add(
        "POST",
        "/held/publish",
        Role.WRITE,
        adminRoutes.createHandler("held", AdminRoutes.SCAN_BYTES, this::publishLoad),
        LOAD,
        REBASE,
        ChangeResponses.COUNTS);
  }

  private HeldLoadFinder getFinder() {
    return new HeldLoadFinder(gateway);
  }

  private void listLoads(HttpExchange exchange, Deadline deadline) throws IOException {
    exchange.sendJson(
        new HeldLoadReport.Listing(
            Lists.transform(
                getFinder().listLoads(exchange, /* includesManaged= */ true, deadline),
                HeldLoadReport::describeLoad)));
  }

  private void abortLoad(HttpExchange exchange, Deadline deadline) {
    long loadId = exchange.getParameters().getRequiredLong(LOAD);
    HeldLoad load =
        getFinder().findLoad(exchange, loadId, /* includesManaged= */ true, deadline).orElse(null);
    if (load == null) {
      throw createPublishedException(loadId, requireOwnPublication(exchange, loadId, deadline));
    }
    exchange.confirmAuthorization();
    deadline.beginCommit();
    StoreException cause =
        new StoreException(StoreException.Code.CANCELLED, "the load was aborted");
    try {
      throw createPublishedException(
          loadId, Futures.await(load.abortLoad(cause), deadline.createDetached()));
    } catch (StoreException outcome) {
      if (outcome.getCode() != cause.getCode()) {
        throw outcome;
      }
    }
    AuditLog.startEvent("load-abort", exchange.getPrincipal().name())
        .addKeyValue(LOAD, loadId)
        .log();
    exchange.setStatus(204);
  }

  private HttpException createPublishedException(long loadId, long position) {
    return new HttpException(
        409,
        "load %d was published at snapshot %d"
            .formatted(loadId, gateway.getTimelines().toTimestamp(position)));
  }

  /** Returns the position at which the user has published a load that is no longer held. */
  private long requireOwnPublication(HttpExchange exchange, long loadId, Deadline deadline) {
    long position =
        Futures.await(
                gateway.getBulkCommits().findPublication(loadId, gateway.getAppliedPosition()),
                deadline)
            .orElse(0);
    if (position == 0
        || Futures.await(gateway.getCommitHistory().readPage(position - 1, position), deadline)
            .entries()
            .stream()
            .noneMatch(
                entry -> entry.attribution().user().equals(exchange.getPrincipal().name()))) {
      throw HeldLoadFinder.createMissingLoadException(loadId);
    }
    return position;
  }

  private void sendChanges(HttpExchange exchange, Deadline deadline) throws IOException {
    HeldLoad load =
        getFinder()
            .requireOwnLoad(exchange, exchange.getParameters().getRequiredLong(LOAD), deadline);
    try (Snapshot snapshot = openCheckedSnapshot(exchange, load, deadline)) {
      exchange.setHeader(HttpExchange.PREVIEW_HEADER, Long.toString(load.getLoadId()));
      exchange.setHeader("Cache-Control", "no-store");
      if (ChangeResponses.prefersPatch(exchange)) {
        changes.sendPatch(
            exchange, deadline, listener -> readChanges(load, snapshot, deadline, listener));
      } else {
        exchange.sendJson(
            changes.describeCounts(
                Futures.await(load.countChanges(snapshot.getTimestamp()), deadline), deadline));
      }
    }
  }

  /** Reads one range at a time, so that the pages of a large cluster fit the request's memory. */
  private void readChanges(
      HeldLoad load, Snapshot snapshot, Deadline deadline, DryRun.QuadListener listener) {
    Deque<Span> spans = new ArrayDeque<>();
    for (Span span : load.listChangeSpans()) {
      gateway
          .getClusterState()
          .getRangeMap()
          .findRanges(span)
          .forEach(range -> spans.add(range.span().intersect(span)));
    }
    while (!spans.isEmpty()) {
      snapshot.renewPin();
      for (HeldLoad.ChangePage page :
          Futures.await(
              load.readChanges(List.of(spans.removeFirst()), snapshot.getTimestamp()), deadline)) {
        listener.acceptQuads(page.retractions(), /* areRetractions= */ true);
        listener.acceptQuads(page.adds(), /* areRetractions= */ false);
        page.remainingSpans().forEach(spans::addFirst);
      }
    }
  }

  /** Opens the current snapshot, if the user may still write all graphs of the load. */
  private Snapshot openCheckedSnapshot(HttpExchange exchange, HeldLoad load, Deadline deadline) {
    Snapshot snapshot =
        Futures.await(
            gateway
                .openSnapshot(deadline.getRemaining())
                .thenCompose(opened -> opened.authorizeRead(deadline)));
    try {
      if (!exchange.getAccess().writable().includesAll()) {
        exchange
            .getAccess()
            .checkWritableIds(
                Futures.await(load.listGraphs(snapshot.getTimestamp()), deadline),
                gateway.getDictionary());
      }
      return snapshot;
    } catch (RuntimeException failure) {
      snapshot.close();
      throw failure;
    }
  }

  /** Without a load, checks only the syntax of the assertions. */
  private void checkLoad(HttpExchange exchange, Deadline deadline) {
    String assertions = readAssertions(exchange);
    OptionalLong loadId = exchange.getParameters().getLong(LOAD);
    if (loadId.isEmpty()) {
      previews.checkSyntax(assertions, createOptions(exchange, deadline));
    } else {
      HeldLoad load = getFinder().requireOwnLoad(exchange, loadId.getAsLong(), deadline);
      runChecks(exchange, load, createVerifier(exchange, load, assertions, deadline), deadline);
    }
    exchange.setStatus(204);
  }

  private LogRecord.Publish runChecks(
      HttpExchange exchange, HeldLoad load, HeldLoad.Verifier verifier, Deadline deadline) {
    try (Snapshot snapshot = openCheckedSnapshot(exchange, load, deadline)) {
      return Futures.await(
          load.checkLoad(
              snapshot.getTimestamp(), exchange.getParameters().getFlag(REBASE), verifier),
          deadline);
    }
  }

  /** A repeated request gets the commit of the first. */
  private void publishLoad(HttpExchange exchange, Deadline deadline) throws IOException {
    AdminRoutes.refuseIdempotencyKey(exchange);
    String assertions = readAssertions(exchange);
    long loadId = exchange.getParameters().getRequiredLong(LOAD);
    boolean sendsCounts = exchange.getParameters().getFlag(ChangeResponses.COUNTS);
    HeldLoad load =
        getFinder().findLoad(exchange, loadId, /* includesManaged= */ false, deadline).orElse(null);
    long position =
        load == null
            ? requireOwnPublication(exchange, loadId, deadline)
            : checkAndPublish(exchange, load, assertions, deadline);
    changes.sendCommit(exchange, position, /* hasCreatedGraph= */ false, sendsCounts, deadline);
  }

  private long checkAndPublish(
      HttpExchange exchange, HeldLoad load, String assertions, Deadline deadline) {
    HeldLoad.Verifier verifier = createVerifier(exchange, load, assertions, deadline);
    LogRecord.Publish checkedRecord;
    try {
      checkedRecord = runChecks(exchange, load, verifier, deadline);
    } catch (StoreException failure) {
      // Another request may have published the load during the checks.
      long snapshot =
          Futures.await(
              gateway.requestTimestamp(SnapshotService.NO_TICKET, deadline.getRemaining()),
              deadline);
      return Futures.await(
              gateway.getBulkCommits().findPublication(load.getLoadId(), snapshot), deadline)
          .orElseThrow(() -> failure);
    }
    BulkCommits.Publication publication =
        load.createPublication(exchange.getParameters().getFlag(REBASE))
            .withAuthorization(deadline.getAuthorization());
    if (!exchange.getCommitMessage().isEmpty()) {
      publication = publication.withMessage(exchange.getCommitMessage());
    }
    deadline.beginCommit();
    long position =
        Futures.await(
            shapes.publishLoad(
                load.startPublication(checkedRecord, verifier),
                publication,
                exchange.getAccess().readable(),
                deadline.getRemaining()),
            deadline.createDetached());
    AdminRoutes.startAuditEvent(
            exchange, "load-publish", gateway.getTimelines().toTimestamp(position))
        .addKeyValue(LOAD, load.getLoadId())
        .log();
    return position;
  }

  /** Checks the assertions that the load was held with, and {@code assertions}. */
  private HeldLoad.Verifier createVerifier(
      HttpExchange exchange, HeldLoad load, String assertions, Deadline deadline) {
    List<String> texts =
        Stream.of(load.getHold().policy().assertions(), assertions)
            .filter(text -> !text.isEmpty())
            .toList();
    RequestOptions options = createOptions(exchange, deadline);
    return (record, position) ->
        CompletableFuture.runAsync(
            () -> previews.checkAssertions(load, record, position, texts, options),
            Thread::startVirtualThread);
  }

  /** Returns the body, which may be empty. */
  static String readAssertions(HttpExchange exchange) {
    MediaType contentType = exchange.getContentType();
    String text;
    try {
      text = exchange.readText(LoadPolicy.MAX_ASSERTION_LENGTH);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    if (!text.isEmpty()
        && (contentType == null
            || !MediaTypes.getUtf8Essence(contentType).equals(ASSERTION_TYPE))) {
      throw new HttpException(415, "expected assertions with the Content-Type " + ASSERTION_TYPE);
    }
    return text;
  }

  private RequestOptions createOptions(HttpExchange exchange, Deadline deadline) {
    return new RequestOptions(
        deadline,
        OptionalLong.empty(),
        null,
        List.of(),
        List.of(),
        settings.unionGraph,
        ProtocolOptions.BASE_IRI,
        exchange.getPrincipal().name(),
        exchange.getAccess(),
        /* usesInference= */ false);
  }
}
