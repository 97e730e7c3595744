package org.nunatak.admin.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.runtime.StoreException;
import software.amazon.awssdk.services.s3.S3Client;

/** Runs against a local server that sends the given bytes, and then closes the connection. */
@Timeout(60)
class S3StoreTest {
  private static final String CUT_HEADERS = "HTTP/1.1 200 OK\r\nx-amz-request-id: 1\r\n";
  private static final String SUCCESS =
      formatResponse(200, "").replace("Connection:", "ETag: \"1\"\r\nConnection:");
  private static final String COPY_SUCCESS =
      formatResponse(200, "<CopyObjectResult><ETag>1</ETag></CopyObjectResult>");
  private static final String NO_SUCH_KEY =
      formatResponse(404, "<Error><Code>NoSuchKey</Code></Error>");
  private static final String PASSWORD = "password";

  @TempDir Path directory;
  private final List<AutoCloseable> resources = new CopyOnWriteArrayList<>();

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void listsTheObjectsAtOrBelowAPathWithTheirVersions() throws IOException {
    String contents =
        Stream.of("a", "a.nt", "a/", "a/.hidden/b.nt", "a/b/c.nt")
            .map("<Contents><Key>main/%s</Key><Size>7</Size><ETag>tag</ETag></Contents>"::formatted)
            .collect(Collectors.joining());
    SharedStore store =
        (SharedStore)
            startServer(_ -> formatListing(contents + "<IsTruncated>false</IsTruncated>"));
    assertThat(store.listObjects("a"))
        .extracting(SharedStore.ObjectInfo::name)
        .containsExactly("a", "a/b/c.nt");
    assertThat(store.listObjects(""))
        .hasSize(3)
        .allMatch(object -> object.byteCount() == 7 && object.version().contains("tag"));
  }

  @Test
  void repeatsAPageThatEndsWithinItsHeaders() throws IOException {
    AtomicBoolean isCut = new AtomicBoolean();
    ObjectStore store =
        startServer(request -> {
          if (!request.contains("continuation-token")) {
            return formatListing(
                "<Contents><Key>main/a</Key></Contents><IsTruncated>true</IsTruncated>"
                    + "<NextContinuationToken>a</NextContinuationToken>");
          }
          return isCut.compareAndSet(false, true)
              ? CUT_HEADERS
              : formatListing(
                  "<Contents><Key>main/b</Key></Contents><IsTruncated>false</IsTruncated>");
        });
    assertThat(store.listNames("")).containsExactly("a", "b");
  }

  @Test
  void takesNoIncompleteResponseForContents() throws IOException {
    ObjectStore store = startServer(_ -> CUT_HEADERS);
    assertUnavailable(() -> store.readObject("a"));
    assertUnavailable(() -> store.getSize("a"));
    assertUnavailable(() -> startServer(_ -> formatResponse(200, "")).listNames(""));
  }

  @Test
  void takesOnlyNoSuchKeyForAnAbsence() throws IOException {
    for (String body : List.of("404 page not found", "<Error><Code>NoSuchBucket</Code></Error>")) {
      ObjectStore store = startServer(_ -> formatResponse(404, body));
      assertUnavailable(() -> store.readObject("a"));
      assertUnavailable(() -> store.readRange("a", 0, 1));
      assertUnavailable(() -> store.getSize("a"));
      assertUnavailable(() -> store.hasObject("a"));
    }
    ObjectStore store = startServer(_ -> NO_SUCH_KEY);
    assertThat(store.readObject("a")).isNull();
    assertThat(store.hasObject("a")).isFalse();
  }

  @Test
  void listsSubdirectoriesButNotTheKeyOfTheDirectory() throws IOException {
    ObjectStore store =
        startServer(_ ->
            formatListing(
                "<Contents><Key>main/</Key></Contents><IsTruncated>false</IsTruncated>"
                    + "<CommonPrefixes><Prefix>main/monday/</Prefix></CommonPrefixes>"));
    assertThat(store.listNames("")).containsExactly("monday");
  }

  @Test
  void selectsTheRangeIfTheServerIgnoresIt() throws IOException {
    ObjectStore store = startServer(_ -> formatResponse(200, "abcdef"));
    assertThat(store.readRange("a", 2, 3)).asString(StandardCharsets.US_ASCII).isEqualTo("cde");
    assertThat(store.getSize("a")).isEqualTo(6);
  }

  @Test
  void usesNoPlaceholderIfTheServerIgnoresOrRefusesIfMatch() throws IOException {
    assertThat(startServer(_ -> SUCCESS).probeDependentWrites("probe-")).isFalse();

    ObjectStore store =
        startServer(request -> request.contains("-absent") ? formatResponse(501, "") : SUCCESS);
    assertThat(store.probeDependentWrites("probe-")).isFalse();
    // The client gets 412 if it repeats a request whose response was lost.
    for (int status : List.of(412, 503)) {
      assertUnavailable(
          () -> startServer(_ -> formatResponse(status, "")).probeDependentWrites("a"));
    }
  }

  @Test
  void takesNoExpiredTokenForAMissingFeature() throws IOException {
    String expiry = formatResponse(400, "<Error><Code>ExpiredToken</Code></Error>");
    ObjectStore store =
        startServer(request ->
            request.contains("If-Match") || request.contains("-copy") ? expiry : SUCCESS);
    assertUnavailable(() -> store.probeDependentWrites("probe-"));
    assertUnavailable(() -> store.probeCopies("probe-"));
  }

  @Test
  void sendsTheChecksumThatObjectLockRequires() throws IOException {
    ObjectStore store =
        startServer(request ->
            request.contains("Content-MD5: 1B2M2Y8AsgTpgAmY7PhCfg==")
                ? SUCCESS
                : formatResponse(400, ""));
    assertThat(store.createObject("a", new byte[0])).isTrue();
  }

  @Test
  void usesNoCopyIfTheServerIgnoresOrRefusesItsSource() throws IOException {
    for (int status : List.of(200, 501)) {
      ObjectStore store =
          startServer(request ->
              request.startsWith("PUT") && request.contains("-copy")
                  ? formatResponse(status, "<CopyObjectResult/>")
                  : SUCCESS);
      assertThat(store.probeCopies("probe-")).isFalse();
    }
  }

  @Test
  void rejectsACopyWithoutAResultOrAnObject() throws IOException {
    for (String response : List.of(CUT_HEADERS, SUCCESS, formatResponse(200, "<html/>"))) {
      ObjectStore store =
          startServer(request -> {
            if (!request.startsWith("PUT")) {
              return NO_SUCH_KEY;
            }
            return request.contains("x-amz-copy-source") ? response : SUCCESS;
          });
      assertUnavailable(() -> store.createThroughCopy("a", "source", new byte[0]));
      assertUnavailable(() -> store.probeCopies("probe-"));
    }
  }

  @Test
  void verifiesAWriteOrHeadResponseWithoutAnEntityTag() throws IOException {
    String page = formatResponse(200, "<html/>");
    ObjectStore store = startServer(request -> request.startsWith("GET") ? NO_SUCH_KEY : page);
    assertUnavailable(() -> store.createObject("a", new byte[0]));
    assertThat(store.hasObject("a")).isFalse();

    ObjectStore placeholderStore =
        startServer(request -> request.contains("If-Match") ? page : SUCCESS);
    assertUnavailable(() ->
        placeholderStore.createOverPlaceholder("a", () -> new byte[0], _ -> false, new byte[1]));

    assertThat(startServer(_ -> formatResponse(200, "")).createObject("a", new byte[0])).isTrue();
  }

  @Test
  void aCopyKeepsAnObjectThatWasCreatedAfterTheCheck() throws IOException {
    AtomicBoolean hasObject = new AtomicBoolean();
    ObjectStore store =
        startServer(request -> {
          if (request.contains("x-amz-copy-source")) {
            hasObject.set(true);
            return request.contains("If-None-Match") ? formatResponse(412, "") : COPY_SUCCESS;
          }
          return request.startsWith("PUT") || hasObject.get() ? SUCCESS : NO_SUCH_KEY;
        });
    assertThat(store.createThroughCopy("a", "source", new byte[0])).isFalse();
  }

  @Test
  void replacesAPlaceholderWhoseResponseEndsWithinTheEntityTag() throws IOException {
    ObjectStore store =
        startServer(request -> {
          if (request.contains("If-None-Match")) {
            return CUT_HEADERS + "ETag: \"";
          }
          boolean isMismatch = request.startsWith("PUT") && !request.contains("If-Match: \"1\"");
          return isMismatch ? formatResponse(412, "") : SUCCESS;
        });

    assertThat(store.createOverPlaceholder("a", () -> new byte[0], _ -> true, new byte[1]))
        .isTrue();
    assertThat(store.createOverPlaceholder("a", () -> new byte[0], _ -> false, new byte[1]))
        .isFalse();
  }

  @Test
  void retriesAPlaceholderWithOtherContents() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    AtomicInteger placeholderCount = new AtomicInteger();
    ObjectStore store =
        startServer(_ -> requestCount.incrementAndGet() < 3 ? formatResponse(503, "") : SUCCESS);

    assertThat(
            store.createOverPlaceholder(
                "a",
                () -> new byte[] {(byte) placeholderCount.incrementAndGet()},
                _ -> false,
                new byte[1]))
        .isTrue();
    assertThat(placeholderCount).hasValue(3);
  }

  @Test
  void retriesTheSourceOfACopyWithAnotherName() throws IOException {
    List<String> sourceRequestLines = new CopyOnWriteArrayList<>();
    ObjectStore store =
        startServer(request -> {
          if (!request.startsWith("PUT")) {
            return NO_SUCH_KEY;
          }
          if (request.contains("x-amz-copy-source")) {
            return COPY_SUCCESS;
          }
          sourceRequestLines.add(request.lines().findFirst().orElseThrow());
          return sourceRequestLines.size() < 3 ? formatResponse(503, "") : SUCCESS;
        });

    assertThat(store.createThroughCopy("a", "_job/source", new byte[0])).isTrue();
    assertThat(sourceRequestLines)
        .hasSize(3)
        .doesNotHaveDuplicates()
        .allMatch(line -> line.startsWith("PUT /bucket/main/_job/"));
  }

  @Test
  void copiesUnconditionallyIfTheServerRefusesTheCondition() throws IOException {
    for (int status : List.of(412, 501)) {
      ObjectStore store =
          startServer(request -> {
            if (request.contains("x-amz-copy-source")) {
              return request.contains("If-None-Match") ? formatResponse(status, "") : COPY_SUCCESS;
            }
            return request.startsWith("PUT") ? SUCCESS : NO_SUCH_KEY;
          });
      assertThat(store.createThroughCopy("a", "source", new byte[0])).isTrue();
    }
  }

  @Test
  void abortsATlsUploadThatTheServerStopsReading() throws Exception {
    Path keyStoreFile = directory.resolve("server.p12");
    ServerSocket server = createTlsServer(keyStoreFile);
    resources.add(server);
    Thread.startVirtualThread(() -> {
      try {
        SSLSocket connection = (SSLSocket) server.accept();
        resources.add(connection);
        readRequest(connection);
        connection
            .getOutputStream()
            .write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    });
    System.setProperty("javax.net.ssl.trustStore", keyStoreFile.toString());
    System.setProperty("javax.net.ssl.trustStorePassword", PASSWORD);
    try {
      ObjectStore store = openStore("https", server, Duration.ofSeconds(5));
      assertThat(CompletableFuture.supplyAsync(() -> store.createObject("a", new byte[32 << 20])))
          .failsWithin(Duration.ofSeconds(30))
          .withThrowableThat()
          .withMessageContaining("5000 millis");
    } finally {
      System.clearProperty("javax.net.ssl.trustStore");
      System.clearProperty("javax.net.ssl.trustStorePassword");
    }
  }

  private static ServerSocket createTlsServer(Path keyStoreFile) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(System.getProperty("java.home") + "/bin/keytool");
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=test"));
    command.addAll(List.of("-ext", "san=ip:127.0.0.1", "-storepass", PASSWORD));
    command.addAll(List.of("-keystore", keyStoreFile.toString()));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(
        KeyStore.getInstance(keyStoreFile.toFile(), PASSWORD.toCharArray()),
        PASSWORD.toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    return context
        .getServerSocketFactory()
        .createServerSocket(0, 0, InetAddress.getLoopbackAddress());
  }

  /** {@code responder} maps the request line and headers to the bytes of the response. */
  private ObjectStore startServer(Function<String, String> responder) throws IOException {
    ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    resources.add(server);
    Thread.startVirtualThread(() -> {
      while (!server.isClosed()) {
        try (Socket connection = server.accept()) {
          String response = responder.apply(readRequest(connection));
          connection.getOutputStream().write(response.getBytes(StandardCharsets.US_ASCII));
        } catch (IOException _) {
          // The client or the test has closed its socket.
        }
      }
    });
    return openStore("http", server, S3Settings.CALL_TIMEOUT);
  }

  private ObjectStore openStore(String scheme, ServerSocket server, Duration callTimeout)
      throws IOException {
    S3Client client =
        new S3Settings(
                URI.create(scheme + "://127.0.0.1:" + server.getLocalPort()),
                "us-east-1",
                Files.writeString(directory.resolve("keys"), "id\nsecret\n"))
            .createClient(callTimeout);
    resources.add(client);
    return new S3Store(client, "bucket", "main/", null);
  }

  /** Returns the request line and the headers. */
  private static String readRequest(Socket connection) {
    try {
      return new BufferedReader(
              new InputStreamReader(connection.getInputStream(), StandardCharsets.US_ASCII))
          .lines()
          .takeWhile(line -> !line.isEmpty())
          .collect(Collectors.joining("\n"));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static String formatListing(String elements) {
    return formatResponse(200, "<ListBucketResult>" + elements + "</ListBucketResult>");
  }

  private static String formatResponse(int status, String body) {
    return "HTTP/1.1 %d Status\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(status, body.length(), body);
  }

  private static void assertUnavailable(ThrowingCallable operation) {
    assertThatThrownBy(operation)
        .isInstanceOfSatisfying(
            StoreException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(StoreException.Code.UNAVAILABLE));
  }
}
