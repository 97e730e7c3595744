package org.nunatak.server.http;

import com.google.common.base.Strings;
import com.google.common.io.ByteStreams;
import com.google.common.net.MediaType;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.gateway.snapshot.SnapshotService;
import org.nunatak.load.parse.Decompression;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphScope;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.RequestAccount;
import org.nunatak.sparql.GrantPrediction;

/** One request and its response, with blocking methods. One thread at a time may use it. */
public final class HttpExchange {
  /** The response header with the snapshot that was read, or the commit timestamp. */
  public static final String SNAPSHOT_HEADER = "Nunatak-Snapshot";

  /** In place of a snapshot, names the held load that a response includes. */
  public static final String PREVIEW_HEADER = "Nunatak-Preview";

  public static final String TIME_HEADER = "Nunatak-Time";
  public static final String USER_HEADER = "Nunatak-User";

  /** The request header by which a client names its request, to ask later whether it still runs. */
  public static final String REQUEST_ID_HEADER = "Nunatak-Request-Id";

  static final String IDEMPOTENCY_KEY_HEADER = "Idempotency-Key";

  /**
   * The request header with a token that the client expects at the end of a complete body, which no
   * proxy can feign. The response repeats the header if its body will end so.
   */
  public static final String END_MARKER_HEADER = "Nunatak-End-Marker";

  /**
   * The response header of a 503 from a node that serves requests, but has no room for this one.
   */
  public static final String OVERLOADED_HEADER = "Nunatak-Overloaded";

  /** The request header with the message of a commit, in UTF-8 that may be percent-encoded. */
  public static final String MESSAGE_HEADER = "Nunatak-Message";

  private static final Pattern PERCENT_ESCAPE = Pattern.compile("%(\\p{XDigit}{2})");

  /** The number of results in a validation report. */
  public static final String RESULT_COUNT_HEADER = "Nunatak-Result-Count";

  private static final Pattern END_MARKER_TOKEN = Pattern.compile("[0-9A-Za-z-]{1,64}");

  /** A body that is read whole is held as blocks, as one array, as text and as its terms. */
  private static final int HELD_BYTES_PER_BODY_BYTE = 6;

  /** The buffers and the window of a gzip decoder. */
  private static final int DECOMPRESSOR_BYTES = 192 << 10;

  private static final int IDEMPOTENCY_KEY_LENGTH_LIMIT = 256;
  private static final List<String> CONTENT_CODINGS = List.of("gzip");

  /** The rest of a handler, which runs once {@code prerequisite} has completed. */
  record Continuation(CompletableFuture<?> prerequisite, Routes.Handler handler) {}

  private final HttpServerRequest request;
  private final RequestBody requestBody;
  private final ResponseBody responseBody;

  private final RequestAuthorization authorization;
  private final RequestAccount memory;
  private final long startNanos = System.nanoTime();
  private final CompletableFuture<@Nullable Void> disconnection = new CompletableFuture<>();
  private volatile Principal principal;
  private GraphAccess access;
  private @Nullable Runnable deferredAuthorization;
  private @Nullable GrantPrediction grantPrediction;
  private @Nullable Parameters parameters;
  private @Nullable Continuation continuation;
  private volatile @Nullable Deadline deadline;
  private String operation = "other";
  private String description = "";
  private String commitMessage = "";
  private volatile Duration ownSnapshotLifetime = Duration.ZERO;
  private Cancellable keyWatch = () -> {};
  private long snapshotTicket = SnapshotService.NO_TICKET;

  HttpExchange(
      HttpServerRequest request,
      RequestBody requestBody,
      Principal principal,
      RequestAuthorization authorization,
      RequestAccount memory) {
    this.request = request;
    this.authorization = authorization;
    requestBody.setEndCheck(this::confirmAuthorization);
    this.memory = memory;
    this.requestBody = requestBody;
    this.principal = principal;
    access =
        switch (principal.role()) {
          case NONE, RESTRICTED -> GraphAccess.createReadOnly(GraphScope.NONE);
          case READ -> GraphAccess.createReadOnly(GraphScope.ALL);
          case WRITE, ADMIN -> GraphAccess.UNRESTRICTED;
        };
    String acceptEncoding = request.getHeader(HttpHeaders.ACCEPT_ENCODING);
    responseBody =
        new ResponseBody(
            request,
            memory,
            acceptEncoding != null
                && Negotiation.selectOffer(acceptEncoding, CONTENT_CODINGS) != null);
  }

  public String getMethod() {
    return request.method().name();
  }

  /** Returns the path, still percent-encoded. */
  public String getPath() {
    return request.path();
  }

  /** Returns the URL that the client addressed, without the query string. */
  public String getUrl() {
    return request.scheme()
        + "://"
        + Objects.requireNonNullElse(request.getHeader(HttpHeaders.HOST), "localhost")
        + request.path();
  }

  /** Returns the parameters of the query string. */
  public Parameters getParameters() {
    if (parameters == null) {
      parameters = new Parameters();
      String queryString = request.query();
      if (queryString != null) {
        parameters.addEncoded(queryString.getBytes(StandardCharsets.ISO_8859_1));
      }
    }
    return parameters;
  }

  /** Returns the {@code Idempotency-Key}, qualified so that the keys of two users never collide. */
  public @Nullable String getIdempotencyKey() {
    String key = request.getHeader(IDEMPOTENCY_KEY_HEADER);
    if (key == null) {
      return null;
    }
    if (key.isEmpty() || key.length() > IDEMPOTENCY_KEY_LENGTH_LIMIT) {
      throw new HttpException(
          400,
          "Idempotency-Key has %d characters, expected 1 to %d"
              .formatted(key.length(), IDEMPOTENCY_KEY_LENGTH_LIMIT));
    }
    return principal.name() + ':' + key;
  }

  /** Decodes {@link #MESSAGE_HEADER}, and refuses one that the cluster cannot store. */
  void readCommitMessage(Routes routes) {
    String header = request.getHeader(MESSAGE_HEADER);
    if (header != null) {
      // The header has one character for each byte.
      byte[] bytes =
          PERCENT_ESCAPE
              .matcher(header)
              .replaceAll(escape ->
                  Matcher.quoteReplacement(
                      Character.toString(Integer.parseInt(escape.group(1), 16))))
              .getBytes(StandardCharsets.ISO_8859_1);
      commitMessage = Parameters.decodeUtf8(bytes, 0, bytes.length);
      Attribution.checkMessage(commitMessage, routes.getClusterVersion());
    }
  }

  /** Returns the message for the request's commit, or an empty string. */
  public String getCommitMessage() {
    return commitMessage;
  }

  public Principal getPrincipal() {
    return principal;
  }

  /** Returns the graphs that the client may read and write. May block, and refuse the request. */
  public GraphAccess getAccess() {
    if (deferredAuthorization != null) {
      deferredAuthorization.run();
    }
    return access;
  }

  /** Returns null unless {@link #getAccess} has yet to confirm the grants. */
  public @Nullable GrantPrediction getGrantPrediction() {
    return grantPrediction;
  }

  RequestAuthorization getRequestAuthorization() {
    return authorization;
  }

  void deferAuthorization(Runnable grantResolution, GrantPrediction prediction) {
    deferredAuthorization = grantResolution;
    grantPrediction = prediction;
  }

  void setGrants(Principal grantee, GraphAccess grantedAccess) {
    deferredAuthorization = null;
    grantPrediction = null;
    principal = grantee;
    access = grantedAccess;
  }

  /** Like {@link #requireRole}, for a handler that keeps to {@link #getAccess}. */
  public void requireRoleOnSomeGraph(Role role) {
    GraphScope graphs = role == Role.WRITE ? getAccess().writable() : getAccess().readable();
    if (role != Role.ADMIN && !graphs.isEmpty()) {
      return;
    }
    if (principal.role() == Role.RESTRICTED && !principal.isAnonymous()) {
      throw new HttpException(
          403, "no role gives user %s %s access to a graph".formatted(principal.name(), role));
    }
    requireRole(role);
  }

  /**
   * Refuses the request if its token or a grant has been revoked. Blocks. The end of a streamed
   * body calls this, and snapshots and commits confirm the same through {@link #setDeadline}.
   */
  public void confirmAuthorization() {
    if (deferredAuthorization != null) {
      deferredAuthorization.run();
    }
    Futures.await(authorization.confirmCurrent());
  }

  /** Refuses the request unless the client has {@code role} on all graphs. */
  public void requireRole(Role role) {
    AccessPolicy.requireRole(principal, role);
  }

  /** Returns the parsed {@code Content-Type} header, or null without one. */
  public @Nullable MediaType getContentType() {
    String header = request.getHeader(HttpHeaders.CONTENT_TYPE);
    return header == null ? null : MediaTypes.parse(header);
  }

  /** Returns the offered media type that the client prefers, or null if it accepts none. */
  public @Nullable String findPreferredMediaType(List<String> offers) {
    String header = request.getHeader(HttpHeaders.ACCEPT);
    return header == null || header.isBlank()
        ? offers.getFirst()
        : Negotiation.selectOffer(header, offers);
  }

  /** Returns the offered media type that the client prefers, or refuses the request with 406. */
  public String negotiateMediaType(List<String> offers) {
    String offer = findPreferredMediaType(offers);
    if (offer == null) {
      String header = request.getHeader(HttpHeaders.ACCEPT);
      throw new HttpException(
          406, "Accept is '" + header + "', expected one of " + String.join(", ", offers));
    }
    return offer;
  }

  /** Refuses the request with 400 if it has a body, which its route would ignore. */
  public void requireEmptyBody() throws IOException {
    if (RequestFraming.getContentLength(request) != 0 && requestBody.read() >= 0) {
      throw new HttpException(
          400, "%s %s takes no body; parameters go in the URL".formatted(getMethod(), getPath()));
    }
  }

  /** Opens the body, decompressed. A truncated body throws rather than ending early. */
  public InputStream openRequestBody() throws IOException {
    RequestFraming.requireBodyLength(request);
    if (requestBody.isStreamed() && memory.tryReserveBytes(RequestBody.LARGE_QUEUE_BYTES)) {
      requestBody.enlargeQueue();
    }
    String coding = request.getHeader(HttpHeaders.CONTENT_ENCODING);
    if (coding == null || coding.equalsIgnoreCase("identity")) {
      return requestBody;
    }
    if (!coding.equalsIgnoreCase("gzip")) {
      throw new HttpException(415, "Content-Encoding is '" + coding + "', expected gzip");
    }
    memory.reserveBytes(DECOMPRESSOR_BYTES);
    return Decompression.decompressGzip(requestBody, "the request body");
  }

  /**
   * Opens the body for a parser, and reserves {@code bytesPerInputByte} for each byte that it
   * reads, up to {@code maxHeldBytes}.
   */
  public InputStream openRequestBody(int bytesPerInputByte, long maxHeldBytes) throws IOException {
    return openRequestBody(0, bytesPerInputByte, maxHeldBytes);
  }

  /** Also reserves {@code fixedBytes}, in the same step if the length of the body is known. */
  public InputStream openRequestBody(long fixedBytes, int bytesPerInputByte, long maxHeldBytes)
      throws IOException {
    InputStream body = openRequestBody();
    long decodedLength = getDecodedLength();
    if (decodedLength < 0) {
      memory.reserveBytes(fixedBytes);
      return new AccountedInput(body, memory, bytesPerInputByte, maxHeldBytes);
    }
    // Requests that each held a part of what they need could all fail.
    memory.reserveBytes(
        fixedBytes
            + (decodedLength < maxHeldBytes / bytesPerInputByte
                ? decodedLength * bytesPerInputByte
                : maxHeldBytes));
    return body;
  }

  /**
   * Reads the whole body. Refuses the request with 413 if it exceeds {@code byteLimit}, and with
   * 503 if other requests leave no memory for it.
   */
  public byte[] readBytes(int byteLimit) throws IOException {
    long decodedLength = getDecodedLength();
    checkBodySize(decodedLength, byteLimit);
    try (InputStream body = openRequestBody(HELD_BYTES_PER_BODY_BYTE, Long.MAX_VALUE)) {
      if (decodedLength >= 0) {
        byte[] bytes = new byte[(int) decodedLength];
        ByteStreams.readFully(body, bytes);
        return bytes;
      }
      byte[] bytes = body.readNBytes(byteLimit + 1);
      checkBodySize(bytes.length, byteLimit);
      return bytes;
    }
  }

  /** Returns the length of the decompressed body, or -1 if it is not known in advance. */
  private long getDecodedLength() {
    return request.headers().contains(HttpHeaders.CONTENT_ENCODING)
        ? -1
        : RequestFraming.getContentLength(request);
  }

  private static void checkBodySize(long byteCount, int byteLimit) {
    if (byteCount > byteLimit) {
      throw new HttpException(
          413,
          "the request body exceeds the limit of %d bytes (max-request-size, and a sixteenth of the heap)"
              .formatted(byteLimit));
    }
  }

  /** Reads the whole body as UTF-8. */
  public String readText(int byteLimit) throws IOException {
    byte[] bytes = readBytes(byteLimit);
    return Parameters.decodeUtf8(bytes, 0, bytes.length);
  }

  /**
   * Reserves memory that the handler holds until it returns. Refuses the request with 503 if the
   * memory is not free within a second.
   */
  public void reserveMemory(long byteCount) {
    memory.reserveBytes(byteCount);
  }

  /** Reserves memory that the handler can do without, if the node has plenty. Never blocks. */
  public boolean tryReserveMemory(long byteCount) {
    return memory.tryReserveBytes(byteCount);
  }

  public RequestAccount getMemory() {
    return memory;
  }

  /**
   * Makes {@code deadline} bound the reads of the request and the writes of the response, and gives
   * it the request's authorization and commit message.
   */
  public void setDeadline(Deadline deadline) {
    this.deadline = deadline;
    deadline.setAuthorization(authorization);
    deadline.setCommitMessage(commitMessage);
    requestBody.setDeadline(deadline);
    responseBody.setDeadline(deadline);
  }

  /** Returns the argument of {@link #setDeadline}, or else an unlimited deadline. */
  public Deadline getDeadline() {
    return Objects.requireNonNullElseGet(deadline, Deadline::createUnlimited);
  }

  /**
   * Returns the result of {@code call}, which has only timeouts of its own, or fails with 504 once
   * the timeout parameter has passed. The call then continues, so it must not use this exchange.
   */
  public <T> T callWithTimeout(Supplier<T> call) {
    Optional<Duration> timeout = getParameters().getSeconds("timeout");
    return timeout.isEmpty()
        ? call.get()
        : Futures.await(
            CompletableFuture.supplyAsync(call, Thread::startVirtualThread),
            new Deadline(timeout.get().minusNanos(getElapsedNanos())));
  }

  /** Runs {@code action}, which must not block, if the client disconnects before the response. */
  public void onDisconnect(Runnable action) {
    disconnection.thenRun(action);
  }

  public boolean isDisconnected() {
    return disconnection.isDone();
  }

  /** Ends a response that has begun, whose writer may be waiting for the client. Thread-safe. */
  public void abortIfStreaming() {
    if (request.response().headWritten() && !request.response().ended()) {
      HttpListener.abortConnection(request);
    }
  }

  /**
   * Leaves the response to {@code handler}, which must not block: it runs on the event loop once
   * {@code prerequisite} has completed. Waking the request's thread instead would cost more.
   */
  public void deferResponse(CompletableFuture<?> prerequisite, Routes.Handler handler) {
    continuation = new Continuation(prerequisite, handler);
  }

  /** Ends the response body without sending its last chunk, so that the rest does not block. */
  public void sealResponseBody() {
    responseBody.seal();
  }

  /** Returns whether a write of {@code length} bytes to the response body would send nothing. */
  public boolean canBufferResponse(int length) {
    return responseBody.canBuffer(length);
  }

  /** Empties a response body of less than one chunk, which has not been sent yet. */
  public void discardResponseBody() {
    responseBody.discardContent();
  }

  /** Sets the status, which is 200 by default. */
  public void setStatus(int status) {
    synchronized (getResponseLock()) {
      request.response().setStatusCode(status);
    }
  }

  public void setSnapshot(long timestamp) {
    setHeader(SNAPSHOT_HEADER, Long.toString(timestamp));
  }

  /** Returns the {@code Authorization} header, or an empty string. */
  public String getAuthorization() {
    return Strings.nullToEmpty(request.getHeader(HttpHeaders.AUTHORIZATION));
  }

  public @Nullable String getRequestHeader(String name) {
    return request.getHeader(name);
  }

  public void setHeader(String name, String value) {
    synchronized (getResponseLock()) {
      request.response().putHeader(name, value);
    }
  }

  /**
   * Returns the response body. Its {@code flush} and {@code close} do nothing, so that a writer
   * which is closed after a failure cannot make a partial response look complete.
   */
  public OutputStream openResponseBody(String mediaType) {
    synchronized (getResponseLock()) {
      request
          .response()
          .putHeader(
              HttpHeaders.CONTENT_TYPE,
              mediaType.startsWith("text/") && mediaType.indexOf(';') < 0
                  ? mediaType + "; charset=utf-8"
                  : mediaType);
    }
    String token = request.getHeader(END_MARKER_HEADER);
    if (token != null && END_MARKER_TOKEN.matcher(token).matches()) {
      setHeader(END_MARKER_HEADER, token);
      responseBody.setEndMarker(formatEndMarker(token));
    }
    return responseBody;
  }

  /** Returns the last bytes of a complete body, which are a comment in N-Quads and RDF Patch. */
  public static String formatEndMarker(String token) {
    return "# " + token + "\n";
  }

  public void sendText(String mediaType, String text) throws IOException {
    openResponseBody(mediaType).write(text.getBytes(StandardCharsets.UTF_8));
  }

  public void sendJson(Object value) throws IOException {
    Json.MAPPER.writeValue(openResponseBody("application/json"), value);
  }

  /** Names the request for metrics and for the slow-request log. */
  public void describe(String operation, String description) {
    this.operation = operation;
    this.description = description;
  }

  public String getOperation() {
    return operation;
  }

  public String getDescription() {
    return description;
  }

  public long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }

  /** Returns the gateway's ticket from when the request began to wait for its thread. */
  public long getSnapshotTicket() {
    return snapshotTicket;
  }

  void setSnapshotTicket(long ticket) {
    snapshotTicket = ticket;
  }

  @Nullable Continuation getContinuation() {
    return continuation;
  }

  /**
   * Returns the monitor that guards the head of the response, because the event loop may send an
   * error in place of a blocked handler. Its holder must not block.
   */
  Object getResponseLock() {
    return responseBody;
  }

  ResponseBody getResponseBody() {
    return responseBody;
  }

  /** Records that the node chooses the snapshot of this request, and should keep it that long. */
  public void setOwnSnapshotLifetime(Duration lifetime) {
    ownSnapshotLifetime = lifetime;
  }

  /** Returns whether only a pause or a partition of this node can have cost it its snapshot. */
  boolean isWithinOwnSnapshotLifetime() {
    return getElapsedNanos() < TimeUnit.NANOSECONDS.convert(ownSnapshotLifetime);
  }

  /** Sets what {@link #releaseResources} cancels, before the handler starts. */
  void setKeyWatch(Cancellable newKeyWatch) {
    keyWatch = newKeyWatch;
  }

  /** Releases the request's memory; that of the response's end, once the socket has taken it. */
  void releaseResources() {
    keyWatch.cancel();
    requestBody.discardRemainder();
    responseBody.releaseAfterLastWrite();
  }

  void markDisconnected() {
    requestBody.markDisconnected();
    disconnection.complete(null);
  }
}
