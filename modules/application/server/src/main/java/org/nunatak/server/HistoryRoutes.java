package org.nunatak.server;

import com.google.common.io.CountingOutputStream;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.nunatak.admin.ChangeFilter;
import org.nunatak.admin.HistoryService;
import org.nunatak.admin.HistoryView;
import org.nunatak.load.parse.PatchParser;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Parameters;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;
import org.nunatak.server.protocol.SnapshotTimeResolver;

/** The list of commits and the change feed. */
record HistoryRoutes(AdminRoutes admin, HistoryService history) {
  /** One read of versions, the terms of a batch, and the smallest buffer of changes. */
  private static final int CHANGE_READ_BYTES = 3 << 20;

  private static final int DEFAULT_COMMIT_LIMIT = 100;
  private static final int MAX_COMMIT_LIMIT = 10_000;

  /** A listed commit, with a message of usual length. */
  private static final int BYTES_PER_COMMIT = 512;

  void addTo(Routes routes) {
    routes.add(
        "GET",
        "/changes",
        Role.READ,
        admin.createUnresolvedHandler("changes", CHANGE_READ_BYTES, this::sendChanges),
        "after",
        "snapshot",
        "graph",
        "default",
        "subject",
        "predicate",
        "user",
        "net");
    routes.add(
        "GET",
        "/commits",
        Role.READ,
        admin.createUnresolvedHandler("commits", AdminRoutes.SCAN_BYTES, this::sendCommits),
        "after",
        "snapshot",
        "graph",
        "default",
        "subject",
        "predicate",
        "user",
        "limit");
  }

  private void sendChanges(HttpExchange exchange, Deadline deadline) {
    var _ = exchange.getParameters().getRequired("after");
    ChangeFilter filter = readFilter(exchange);
    CountingOutputStream body =
        new CountingOutputStream(exchange.openResponseBody(PatchParser.MEDIA_TYPE));
    readHistory(
        exchange,
        deadline,
        () -> body.getCount() == 0,
        view -> {
          history.writeChanges(
              view,
              filter,
              exchange.getAccess().readable(),
              deadline,
              body,
              exchange::tryReserveMemory);
          return body;
        });
  }

  private void sendCommits(HttpExchange exchange, Deadline deadline) throws IOException {
    long limit = exchange.getParameters().getLong("limit").orElse(DEFAULT_COMMIT_LIMIT);
    if (limit < 1 || limit > MAX_COMMIT_LIMIT) {
      throw Parameters.createInvalidValueException(
          "limit", Long.toString(limit), "1 to " + MAX_COMMIT_LIMIT);
    }
    exchange.reserveMemory(limit * BYTES_PER_COMMIT);
    ChangeFilter filter = readFilter(exchange);
    exchange.sendJson(
        readHistory(
            exchange,
            deadline,
            () -> true,
            view ->
                history.listCommits(
                    view, filter, exchange.getAccess().readable(), (int) limit, deadline)));
  }

  private static ChangeFilter readFilter(HttpExchange exchange) {
    Parameters parameters = exchange.getParameters();
    return new ChangeFilter(
        AdminRoutes.findGraphSelection(exchange),
        parameters.get("subject"),
        parameters.get("predicate"),
        parameters.get("user"),
        parameters.get("net") == null || parameters.getFlag("net"));
  }

  private <T> T readHistory(
      HttpExchange exchange,
      Deadline deadline,
      BooleanSupplier isRepeatable,
      Function<HistoryView, T> reader) {
    OptionalLong after = findPosition(exchange.getParameters(), "after", deadline);
    OptionalLong through = findPosition(exchange.getParameters(), "snapshot", deadline);
    if (after.isPresent() && through.isPresent() && through.getAsLong() < after.getAsLong()) {
      throw new HttpException(
          400,
          "snapshot=%s is before after=%s"
              .formatted(
                  exchange.getParameters().get("snapshot"), exchange.getParameters().get("after")));
    }
    return history.readHistory(
        after,
        through,
        deadline,
        isRepeatable,
        view -> {
          exchange.setSnapshot(admin.timelines().toTimestamp(view.window().through()));
          exchange.setHeader("Cache-Control", "no-store");
          return reader.apply(view);
        });
  }

  private OptionalLong findPosition(Parameters parameters, String name, Deadline deadline) {
    try {
      admin.timeResolver().resolveParameter(parameters, name, deadline);
    } catch (StoreException failure) {
      if (failure.getCode() != StoreException.Code.SNAPSHOT_COLLECTED) {
        throw failure;
      }
      return OptionalLong.of(
          history.findArchivedSnapshot(
              SnapshotTimeResolver.parseTime(name, parameters.getRequired(name)),
              failure,
              deadline));
    }
    return parameters.getLong(name).stream()
        .map(timestamp -> admin.findPosition(timestamp, deadline))
        .findAny();
  }
}
