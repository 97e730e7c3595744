package org.nunatak.server.http;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.sun.management.OperatingSystemMXBean;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.HandlerQueue;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.runtime.memory.Priority;
import org.nunatak.runtime.memory.RequestAccount;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authorizes each request on its event loop, then runs its handler on a virtual thread. */
public final class HttpDispatcher {
  /** The status that is recorded, but never sent, when the client has disconnected. */
  public static final int DISCONNECTED_STATUS = 499;

  private static final Logger LOGGER = LoggerFactory.getLogger(HttpDispatcher.class);

  private static final CharSequence CONTENT_TYPE_OPTIONS =
      HttpHeaders.createOptimized("x-content-type-options");
  private static final CharSequence REQUEST_ID =
      HttpHeaders.createOptimized(HttpExchange.REQUEST_ID_HEADER);
  private static final CharSequence NO_SNIFF = HttpHeaders.createOptimized("nosniff");
  private static final CharSequence VARYING_HEADERS =
      HttpHeaders.createOptimized("Accept, Accept-Encoding, Origin");

  /** CORS safelists {@code Accept} only up to 128 bytes and without a quoted parameter. */
  private static final String CORS_REQUEST_HEADERS =
      String.join(
          ", ",
          "Accept",
          HttpExchange.MESSAGE_HEADER,
          "Authorization",
          "Content-Type",
          "Content-Encoding",
          HttpExchange.IDEMPOTENCY_KEY_HEADER,
          HttpExchange.END_MARKER_HEADER,
          HttpExchange.REQUEST_ID_HEADER);

  /** A probe is no reason to hold back the only user of a node. */
  private static final Set<String> MONITORING_PATHS = Set.of("/health", "/metrics", "/status");

  /** Parsing so much takes many milliseconds, for which a virtual thread would keep its carrier. */
  private static final long LARGE_BODY_BYTES = 128 << 10;

  /** An unreachable identity provider can delay a verification beyond the timeout of a probe. */
  private static final Duration PROBE_VERIFICATION_TIMEOUT = Duration.ofSeconds(1);

  private final LargeRequestThreads largeRequestThreads =
      new LargeRequestThreads(Runtime.getRuntime().availableProcessors());
  private final AccessPolicy accessPolicy;
  private final AdmissionController admission;
  private final NodeMemory memory;
  private final ConnectionMemory connectionMemory;
  private final ObjIntConsumer<HttpExchange> completionListener;
  private final ThreadFactory threadFactory = Thread.ofVirtual().name("request").factory();

  /** Has each ID also in the form of {@link #qualifyRequestId}. */
  private final Multiset<String> activeRequestIds = ConcurrentHashMultiset.create();

  /** See {@link #computeRequestDigest}. */
  private final Multiset<Long> activeRequestDigests = ConcurrentHashMultiset.create();

  private final HandlerQueue handlers =
      new HandlerQueue(task -> threadFactory.newThread(task).start());

  /** An admitted request. The first to claim it, its handler or a refusal, decides its outcome. */
  private record ActiveRequest(
      HttpServerRequest request, Context context, AtomicBoolean isClaimed) {}

  private final Map<HttpExchange, ActiveRequest> activeRequests = new ConcurrentHashMap<>();

  private volatile @Nullable Routes routes;

  /**
   * Creates a dispatcher without routes.
   *
   * @param completionListener receives every authorized exchange with its response status
   */
  public HttpDispatcher(
      AccessPolicy accessPolicy,
      int requestCountLimit,
      NodeMemory memory,
      ObjIntConsumer<HttpExchange> completionListener) {
    this.accessPolicy = accessPolicy;
    this.admission =
        new AdmissionController(
            requestCountLimit,
            Runtime.getRuntime().availableProcessors(),
            handlers::addHandler,
            CompletableFuture.delayedExecutor(
                HandlerWindow.TIMER_INTERVAL.toNanos(),
                TimeUnit.NANOSECONDS,
                Thread::startVirtualThread),
            System::nanoTime,
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime);
    this.memory = memory;
    this.connectionMemory = ConnectionMemory.openAccounts(memory);
    this.completionListener = completionListener;
  }

  /** Starts serving. Until then every request gets 503. */
  public void setRoutes(Routes routes) {
    this.routes = routes;
  }

  public int getActiveRequestCount() {
    return admission.getActiveRequestCount();
  }

  /** Returns whether a request with this {@link HttpExchange#REQUEST_ID_HEADER} is in progress. */
  public boolean hasRequest(String requestId) {
    return activeRequestIds.contains(requestId);
  }

  /** Returns a digest of the ID and the credentials of each request that has an ID. */
  public long[] listRequestDigests() {
    // Only an iterator tolerates a change of the size.
    return Longs.toArray(Lists.newArrayList(activeRequestDigests.elementSet().iterator()));
  }

  /**
   * Answers the requests whose threads a stalled disk may block: with 503 if the handler has not
   * started, and with 504 if the deadline has passed. Their resources stay reserved until the
   * handlers return. Thread-safe.
   */
  public void failBlockedRequests() {
    activeRequests.forEach((exchange, active) ->
        active
            .context()
            .runOnContext(_ -> {
              synchronized (exchange.getResponseLock()) {
                failIfBlocked(exchange, active);
              }
            }));
  }

  private static void failIfBlocked(HttpExchange exchange, ActiveRequest active) {
    HttpServerResponse response = active.request().response();
    if (response.ended() || response.closed()) {
      return;
    }
    boolean isRefused = active.isClaimed().compareAndSet(false, true);
    if (!isRefused && !exchange.getDeadline().hasPassed()) {
      return;
    }
    if (response.headWritten()) {
      exchange.abortIfStreaming();
    } else {
      HttpListener.closeAfterResponse(active.request());
      sendError(
          response,
          isRefused
              ? new HttpException(503, "the disk of this node does not answer reads")
              : new HttpException(
                  504, "the timeout has passed, and the disk of this node does not answer reads"));
    }
  }

  ConnectionMemory getConnectionMemory() {
    return connectionMemory;
  }

  long getExpiredKeyPosition() {
    Routes currentRoutes = routes;
    return currentRoutes == null ? Routes.NO_POSITION : currentRoutes.getExpiredKeyPosition();
  }

  void dispatchRequest(HttpServerRequest request) {
    request
        .response()
        .putHeader(CONTENT_TYPE_OPTIONS, NO_SNIFF)
        .putHeader(HttpHeaders.VARY, VARYING_HEADERS);
    try {
      checkFraming(request);
      accessPolicy.checkOrigin(request);
      Routes.Route route = findRoute(request);
      if (route != null) {
        authorizeRequest(request, route);
      }
    } catch (HttpException e) {
      sendError(request.response(), e);
    }
  }

  /** Returns the digest of the request that a probe asks about, or null for other requests. */
  private static @Nullable Long findProbedDigest(HttpServerRequest request, Routes.Route route) {
    String query = request.query();
    if (!route.path().equals(AccessPolicy.RUNNING_PATH) || query == null) {
      return null;
    }
    Parameters parameters = new Parameters();
    parameters.addEncoded(query.getBytes(StandardCharsets.ISO_8859_1));
    String requestId = parameters.get("id");
    return requestId == null ? null : computeRequestDigest(requestId, request);
  }

  /** Hashes {@code requestId} with the {@code Authorization} header, which has no line break. */
  private static long computeRequestDigest(String requestId, HttpServerRequest request) {
    String credentials = Strings.nullToEmpty(request.getHeader(HttpHeaders.AUTHORIZATION));
    return Hashing.sha256().hashUnencodedChars(credentials + "\n" + requestId).asLong();
  }

  /**
   * Completes with whether another node serves the request with {@code digest}, if {@code
   * principal} fails or is late; otherwise with false.
   */
  private CompletableFuture<Boolean> findRemoteRequest(
      long digest, CompletableFuture<Principal> principal) {
    return principal
        .thenApply(_ -> false)
        .orTimeout(PROBE_VERIFICATION_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .exceptionallyAsync(
            _ -> requireNonNull(routes).hasRequestDigest(digest), Thread::startVirtualThread)
        .exceptionally(_ -> false);
  }

  private static void sendConfirmation(HttpServerRequest request) {
    request.response().setStatusCode(204).putHeader(HttpHeaders.CACHE_CONTROL, "no-store").end();
  }

  /** After a refusal, the start of the connection's next request is unknown. */
  private static void checkFraming(HttpServerRequest request) {
    try {
      RequestFraming.checkHeaders(request);
    } catch (HttpException e) {
      HttpListener.closeAfterResponse(request);
      throw e;
    }
  }

  /** Returns null after answering an OPTIONS request. */
  private Routes.@Nullable Route findRoute(HttpServerRequest request) {
    Routes currentRoutes = routes;
    if (currentRoutes == null) {
      throw new HttpException(503, "the node is starting");
    }
    String path = Objects.requireNonNullElse(request.path(), "");
    Map<String, Routes.Route> routesByMethod = currentRoutes.findRoutes(path);
    if (routesByMethod.isEmpty()) {
      throw currentRoutes.createMissingPathError(path);
    }
    HttpMethod method = request.method();
    Routes.Route route = routesByMethod.get(method.equals(HttpMethod.HEAD) ? "GET" : method.name());
    if (route != null) {
      return route;
    }
    String allowedMethods = String.join(", ", routesByMethod.keySet());
    request.response().putHeader(HttpHeaders.ALLOW, allowedMethods);
    if (!method.equals(HttpMethod.OPTIONS)) {
      throw new HttpException(
          405, "method " + method + " is not allowed on " + path + ", expected " + allowedMethods);
    }
    request
        .response()
        .setStatusCode(204)
        .putHeader(HttpHeaders.ACCESS_CONTROL_ALLOW_METHODS, allowedMethods)
        .putHeader(HttpHeaders.ACCESS_CONTROL_ALLOW_HEADERS, CORS_REQUEST_HEADERS)
        .end();
    return null;
  }

  /**
   * The first use of an identity provider's token is verified on another thread. A running request
   * is confirmed to the credentials that admitted it, which may be invalid or unverifiable by now.
   */
  private void authorizeRequest(HttpServerRequest request, Routes.Route route) {
    Long probedDigest = findProbedDigest(request, route);
    if (probedDigest != null && activeRequestDigests.contains(probedDigest)) {
      sendConfirmation(request);
      return;
    }
    long arrivalPosition =
        ArrivalPosition.getInstance(HttpListener.getChannel(request)).getPosition();
    CompletableFuture<Principal> principal = accessPolicy.authorize(request, route);
    CompletableFuture<Boolean> isConfirmed =
        probedDigest == null ? null : findRemoteRequest(probedDigest, principal);
    CompletableFuture<?> decision =
        isConfirmed == null
            ? principal
            : isConfirmed.thenCompose(
                isFound -> isFound ? isConfirmed : principal.thenApply(_ -> false));
    Runnable receiver =
        () -> {
          if (isConfirmed != null && isConfirmed.resultNow()) {
            sendConfirmation(request);
            return;
          }
          try {
            receiveRequest(request, route, getPrincipal(principal), arrivalPosition);
          } catch (HttpException e) {
            sendError(request.response(), e);
          }
        };
    if (decision.isDone()) {
      receiver.run();
      return;
    }
    request.pause();
    Context context = requireNonNull(Vertx.currentContext());
    decision.whenComplete((_, _) ->
        context.runOnContext(_ -> {
          if (!request.response().closed()) {
            receiver.run();
            request.resume();
          }
        }));
  }

  private static Principal getPrincipal(CompletableFuture<Principal> authorization) {
    if (!authorization.isCompletedExceptionally()) {
      return authorization.resultNow();
    }
    if (authorization.exceptionNow() instanceof HttpException refusal) {
      throw refusal;
    }
    LOGGER.error("authentication failed", authorization.exceptionNow());
    throw new HttpException(500, "the credentials could not be checked");
  }

  private void receiveRequest(
      HttpServerRequest request, Routes.Route route, Principal principal, long arrivalPosition) {
    long contentLength = RequestFraming.getContentLength(request);
    RequestBody body = new RequestBody(HttpListener.getChannel(request), contentLength);
    RequestAccount account =
        memory.openRequest(
            principal.isAnonymous() ? request.remoteAddress().hostAddress() : principal.name());
    HttpExchange exchange =
        new HttpExchange(
            request,
            body,
            principal,
            accessPolicy.createAuthorization(request, principal),
            account);
    String keyValue = exchange.getIdempotencyKey();
    if (keyValue != null) {

      exchange.setKeyWatch(requireNonNull(routes).watchKey(keyValue, arrivalPosition));
    }
    long bodyBytes = body.isStreamed() ? RequestBody.STREAMED_BODY_BYTES : contentLength;
    if (bodyBytes > ConnectionGuard.INCLUDED_INPUT_BYTES
        && !account.tryReserveBytes(bodyBytes, Priority.CLIENT_INPUT)) {
      refuseRequest(request, exchange, account.recordRefusal(bodyBytes));
      return;
    }
    Runnable disconnectHandler =
        () -> {
          exchange.markDisconnected();
          if (!body.isStreamed() && !body.hasEnded()) {
            // No handler has started that would release them.
            exchange.releaseResources();
          }
        };
    request.response().closeHandler(_ -> disconnectHandler.run());
    request.exceptionHandler(_ -> disconnectHandler.run());
    request.handler(body::addChunk);
    request.endHandler(_ -> {
      body.markEnded();
      if (!body.isStreamed()) {
        exchange.setSnapshotTicket(requireNonNull(routes).getSnapshotTicket());
        startHandler(request, route, exchange);
      }
    });
    if (body.isStreamed()) {
      startHandler(request, route, exchange);
    }
  }

  private void startHandler(HttpServerRequest request, Routes.Route route, HttpExchange exchange) {
    try {
      admission.admitRequest(exchange.getMemory(), request.uri().length());
    } catch (StoreException refusal) {
      refuseRequest(request, exchange, String.valueOf(refusal.getMessage()));
      return;
    }
    String requestId = request.getHeader(REQUEST_ID);
    if (requestId != null) {
      activeRequestIds.add(requestId);
      activeRequestIds.add(qualifyRequestId(requestId, exchange));
      activeRequestDigests.add(computeRequestDigest(requestId, request));
    }
    Context context = requireNonNull(Vertx.currentContext());
    ActiveRequest active = new ActiveRequest(request, context, new AtomicBoolean());
    activeRequests.put(exchange, active);
    Runnable work =
        () -> {
          if (active.isClaimed().compareAndSet(false, true)) {
            runHandler(request, route, exchange, context);
          } else {
            finishRequest(request, exchange, () -> 503);
          }
        };
    Runnable handler =
        RequestFraming.getContentLength(request) < LARGE_BODY_BYTES
            ? work
            : () -> largeRequestThreads.runPreemptibly(work);
    if (MONITORING_PATHS.contains(route.path())) {
      handlers.addHandler(handler);
      return;
    }
    long queueStartNanos = System.nanoTime();
    Consumer<String> refuser =
        reason ->
            finishRequest(
                request,
                exchange,
                () ->
                    active.isClaimed().compareAndSet(false, true)
                        ? sendRefusal(request, reason)
                        : 503);
    admission.scheduleHandler(
        exchange.getMemory().getUser(),
        () -> {
          if (chargeQueueTime(exchange, queueStartNanos)) {
            handler.run();
          } else {
            refuser.accept(memory.describeShortage());
          }
        },
        refuser);
  }

  /**
   * While the node lacks memory, the time in a queue counts toward a busy user's wait for it.
   * Returns false if it has used up that wait.
   */
  private boolean chargeQueueTime(HttpExchange exchange, long queueStartNanos) {
    return !memory.isExhausted()
        || !admission.hasManyRequests(exchange.getMemory().getUser())
        || exchange.getMemory().chargeWait(queueStartNanos);
  }

  private void refuseRequest(HttpServerRequest request, HttpExchange exchange, String reason) {
    exchange.releaseResources();
    completionListener.accept(exchange, sendRefusal(request, reason));
  }

  private static int sendRefusal(HttpServerRequest request, String reason) {
    request.response().putHeader(HttpExchange.OVERLOADED_HEADER, "true");
    sendError(request.response(), new HttpException(503, reason));
    return 503;
  }

  private void runHandler(
      HttpServerRequest request, Routes.Route route, HttpExchange exchange, Context context) {
    try {
      // The handler may start long after the headers: at the end of a short body, or after a queue.
      exchange.getRequestAuthorization().checkToken();
      if (exchange.getPrincipal().role() != Role.RESTRICTED) {
        exchange.requireRole(route.role());
      } else if (!asksAboutOwnRequest(exchange, route)) {
        requireNonNull(routes).authorizeRestrictedUser(exchange, route);
      }
      if (!route.parameterNames().contains(Routes.ANY_PARAMETER)) {
        exchange.getParameters().checkNames(route.parameterNames());
      }
      if (route.method().equals("GET") || route.method().equals("DELETE")) {
        exchange.requireEmptyBody();
      }
      exchange.readCommitMessage(requireNonNull(routes));
      routes.checkSite(route);
      route.handler().handle(exchange);
    } catch (Throwable failure) {
      finishWithFailure(request, route, exchange, failure);
      return;
    }
    HttpExchange.Continuation continuation = exchange.getContinuation();
    if (continuation == null) {
      finishWithResponse(request, route, exchange, _ -> {});
      return;
    }
    Runnable responder = () -> finishWithResponse(request, route, exchange, continuation.handler());
    if (continuation.prerequisite().isDone()) {
      responder.run();
      return;
    }
    continuation.prerequisite().whenComplete((_, _) -> context.runOnContext(_ -> responder.run()));
  }

  /** A request outlives the grants of its user, who may then still ask any node about it. */
  private boolean asksAboutOwnRequest(HttpExchange exchange, Routes.Route route) {
    if (!route.path().equals(AccessPolicy.RUNNING_PATH) || exchange.getPrincipal().isAnonymous()) {
      return false;
    }
    String requestId = exchange.getParameters().get("id");
    return requestId != null
        && requireNonNull(routes).hasRequest(qualifyRequestId(requestId, exchange));
  }

  /** No header has a line break, so the result differs from every ID that a client sends. */
  private static String qualifyRequestId(String requestId, HttpExchange exchange) {
    return exchange.getPrincipal().name() + "\n" + requestId;
  }

  /** {@code responder} returns the status of the outcome. */
  private void finishRequest(
      HttpServerRequest request, HttpExchange exchange, IntSupplier responder) {
    try {
      completionListener.accept(exchange, responder.getAsInt());
    } finally {
      activeRequests.remove(exchange);
      exchange.releaseResources();
      admission.finishRequest(exchange.getMemory());
      String requestId = request.getHeader(REQUEST_ID);
      if (requestId != null) {
        activeRequestDigests.remove(computeRequestDigest(requestId, request));
        activeRequestIds.remove(qualifyRequestId(requestId, exchange));
        activeRequestIds.remove(requestId);
      }
    }
  }

  private void finishWithResponse(
      HttpServerRequest request,
      Routes.Route route,
      HttpExchange exchange,
      Routes.Handler lastStep) {
    try {
      lastStep.handle(exchange);
      exchange.getResponseBody().finish();
    } catch (Throwable failure) {
      finishWithFailure(request, route, exchange, failure);
      return;
    }
    finishRequest(request, exchange, request.response()::getStatusCode);
  }

  private void finishWithFailure(
      HttpServerRequest request, Routes.Route route, HttpExchange exchange, Throwable failure) {
    String keyValue = exchange.getIdempotencyKey();
    if (keyValue == null || toHttpException(failure, exchange).getStatus() != 403) {
      finishRequest(request, exchange, () -> sendFailure(request, route, exchange, failure));
      return;
    }
    // The caller may be the event loop, and the lookup blocks.
    Thread.startVirtualThread(() ->
        finishRequest(
            request,
            exchange,
            () ->
                sendFailure(
                    request,
                    route,
                    exchange,
                    selectKeyedFailure(keyValue, exchange, toHttpException(failure, exchange)))));
  }

  /**
   * Returns {@code refusal} only if it is the outcome of {@code keyValue}, since a client takes a
   * 403 to mean that its write has no effect. The 504 reveals no outcome to a user who has lost
   * access. Blocks.
   */
  private HttpException selectKeyedFailure(
      String keyValue, HttpExchange exchange, HttpException refusal) {
    String reason = "an earlier request with this Idempotency-Key may have committed";
    try {
      if (requireNonNull(routes)
          .tryRefuseKey(keyValue, exchange, String.valueOf(refusal.getMessage()))) {
        return refusal;
      }
    } catch (StoreException failure) {
      reason = "the use of this Idempotency-Key is unknown (%s)".formatted(failure.getMessage());
    }
    return new HttpException(
        504, "%s, and this one applied nothing: %s".formatted(reason, refusal.getMessage()));
  }

  private static int sendFailure(
      HttpServerRequest request, Routes.Route route, HttpExchange exchange, Throwable failure) {
    HttpServerResponse response = request.response();
    ResponseBody responseBody = exchange.getResponseBody();
    if (response.ended()) {
      return response.getStatusCode();
    }
    if (exchange.isDisconnected()) {
      request.connection().close();
      return DISCONNECTED_STATUS;
    }
    HttpException error = toHttpException(failure, exchange);
    if (error.getStatus() == 500) {
      LOGGER.error("{} {} failed", route.method(), route.path(), failure);
    }
    if (responseBody.isCommitted()) {
      LOGGER.warn(
          "aborted the response to {} {}: {}", route.method(), route.path(), error.getMessage());
      HttpListener.abortConnection(request);
    } else {
      synchronized (exchange.getResponseLock()) {
        if (response.ended()) {
          return response.getStatusCode();
        }
        sendError(response, error);
      }
    }
    return error.getStatus();
  }

  private static HttpException toHttpException(Throwable failure, HttpExchange exchange) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof HttpException httpException) {
      return httpException;
    }
    StoreException storeException = StoreException.from(failure);
    int status =
        switch (storeException.getCode()) {
          case INVALID_INPUT -> 400;
          case FORBIDDEN -> exchange.getRequestAuthorization().isTokenRevoked() ? 401 : 403;
          case CONFLICT -> 409;
          case SNAPSHOT_COLLECTED -> exchange.isWithinOwnSnapshotLifetime() ? 503 : 410;
          case LIMIT_EXCEEDED -> 413;
          case KEY_REUSED, SHAPE_VIOLATION -> 422;
          case UNAVAILABLE, WRONG_NODE -> 503;
          // A cancelled update may already have been ordered.
          case TIMEOUT, CANCELLED -> 504;
          case INTERNAL -> 500;
        };
    return new HttpException(
        status,
        String.valueOf(storeException.getMessage()),
        storeException.getCode() == StoreException.Code.SHAPE_VIOLATION
            ? "text/turtle"
            : "text/plain");
  }

  private static void sendError(HttpServerResponse response, HttpException error) {
    response
        .headers()
        .remove(HttpHeaders.CONTENT_ENCODING)
        .remove(HttpHeaders.CONTENT_DISPOSITION)
        .remove(HttpExchange.END_MARKER_HEADER)
        .remove(HttpExchange.SNAPSHOT_HEADER);
    if (error.getStatus() == 401) {
      response.putHeader("WWW-Authenticate", "Basic realm=\"Nunatak\", charset=\"UTF-8\"");
    } else if (error.getStatus() == 503) {
      response.putHeader("Retry-After", "1");
    }
    response
        .setStatusCode(error.getStatus())
        .putHeader(HttpHeaders.CONTENT_TYPE, error.getMediaType() + "; charset=utf-8")
        .end(error.getMessage() + "\n");
  }
}
