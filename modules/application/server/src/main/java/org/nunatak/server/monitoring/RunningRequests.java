package org.nunatak.server.monitoring;

import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Principal;
import org.nunatak.server.http.Routes;
import org.nunatak.server.monitoring.StatusReport.LoadReport;
import org.nunatak.server.monitoring.StatusReport.RequestReport;

/** The queries, updates and transfers that this node is serving. Thread-safe. */
public final class RunningRequests {
  /** The default timeout of a transfer, which takes as long as its size demands. */
  public static final Duration TRANSFER_TIMEOUT = Duration.ofDays(7);

  private static final int TEXT_LENGTH_LIMIT = 1000;
  private static final Pattern DECLARATION =
      Pattern.compile(
          "\\s*+(?:PREFIX\\s++[^\\s:]*+:|BASE)\\s*+<[^>]*+>\\s*+", Pattern.CASE_INSENSITIVE);
  private static final int LISTED_REQUESTS_PER_USER = 50;

  /** The registration of one request, which lasts until it is closed. */
  public final class Registration implements AutoCloseable {
    private final long requestId;
    private final HttpExchange exchange;
    private final Deadline deadline;

    private Registration(long requestId, HttpExchange exchange, Deadline deadline) {
      this.requestId = requestId;
      this.exchange = exchange;
      this.deadline = deadline;
    }

    public Deadline getDeadline() {
      return deadline;
    }

    @Override
    public void close() {
      registrations.remove(requestId);
    }
  }

  private final Map<Long, Registration> registrations = new ConcurrentHashMap<>();

  private final @Nullable Duration maximumTimeout;

  /** {@code maximumTimeout} caps the timeout parameter, unless it is null. */
  public RunningRequests(@Nullable Duration maximumTimeout) {
    this.maximumTimeout = maximumTimeout;
  }

  /** Registers a request, and starts a deadline that a disconnect cancels. */
  public Registration registerRequest(HttpExchange exchange, Duration defaultTimeout) {
    Deadline deadline =
        Deadline.startRequest(
            exchange
                .getParameters()
                .getSeconds("timeout")
                .map(this::capTimeout)
                .orElse(defaultTimeout),
            exchange.getMemory());
    exchange.setDeadline(deadline);
    exchange.onDisconnect(deadline::cancel);
    Registration registration =
        new Registration(ThreadLocalRandom.current().nextLong(Long.MAX_VALUE), exchange, deadline);
    registrations.put(registration.requestId, registration);
    return registration;
  }

  /** Returns a handler that runs {@code handler} as a registered request. */
  public Routes.Handler addDeadline(Duration defaultTimeout, Routes.Handler handler) {
    return exchange -> {
      try (var _ = registerRequest(exchange, defaultTimeout)) {
        handler.handle(exchange);
      }
    };
  }

  private Duration capTimeout(Duration timeout) {
    return maximumTimeout == null ? timeout : Comparators.min(timeout, maximumTimeout);
  }

  /** Returns the longest-running requests of each user. */
  List<RequestReport> listRequests(String nodeAddress) {
    return registrations.values().stream()
        .map(request ->
            new RequestReport(
                Long.toString(request.requestId),
                nodeAddress,
                request.exchange.getPrincipal().name(),
                request.exchange.getOperation(),
                request.exchange.getElapsedNanos() / 1_000_000,
                abbreviateText(request.exchange.getDescription()),
                request.deadline.getProgress()))
        .sorted(Comparator.comparingLong(RequestReport::elapsedMillis).reversed())
        .filter(createUserLimit(RequestReport::user))
        .toList();
  }

  /** Returns the requests that send a document or a patch. */
  List<LoadReport> listUploads() {
    return registrations.values().stream()
        .filter(request ->
            request.exchange.getOperation().equals(RequestMetrics.GRAPH_STORE)
                && List.of("PUT", "POST").contains(request.exchange.getMethod()))
        .map(request ->
            new LoadReport(
                0,
                Long.toHexString(request.requestId),
                LoadReport.UPLOADING,
                0,
                request.exchange.getElapsedNanos() / 1_000_000,
                request.exchange.getPrincipal().name(),
                Long.toString(request.requestId)))
        .sorted(Comparator.comparingLong(LoadReport::elapsedMillis).reversed())
        .filter(createUserLimit(LoadReport::user))
        .toList();
  }

  /** A limit for all users together would let some hide the requests of another. */
  private static <T> Predicate<T> createUserLimit(Function<T, String> getUser) {
    Multiset<String> users = HashMultiset.create();
    return report -> users.add(getUser.apply(report), 1) < LISTED_REQUESTS_PER_USER;
  }

  /** Omits the leading declarations of {@code text}, which many requests share. */
  private static String abbreviateText(String text) {
    Matcher declaration = DECLARATION.matcher(text);
    while (declaration.lookingAt() && declaration.end() < text.length()) {
      declaration.region(declaration.end(), text.length());
    }
    return Ascii.truncate(text.substring(declaration.regionStart()), TEXT_LENGTH_LIMIT, "...");
  }

  /**
   * Returns false if no such request runs here, if {@code principal} may not cancel it, or if it is
   * publishing a staged commit.
   */
  boolean cancelRequest(long requestId, Principal principal) {
    Registration request = registrations.get(requestId);
    if (request == null
        || !principal.canManageRequestsOf(request.exchange.getPrincipal().name())
        || !request.deadline.tryCancel()) {
      return false;
    }
    request.exchange.abortIfStreaming();
    return true;
  }
}
