package org.nunatak.load.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.CountingOutputStream;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.input.CircularInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.load.TestCluster;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.runtime.StoreException;

/** A load stores all of its input or fails, whatever happens to the input. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class InputFaultTest {
  private static final String GRAPH = "urn:graph";
  private static final int STATEMENT_COUNT = 50_000;
  private static final String LINE = "<urn:s> <urn:p> \"%020d\" .\n";

  @TempDir Path directory;
  private TestCluster cluster;
  private final CountDownLatch sessionLoss = new CountDownLatch(1);

  @BeforeEach
  void startCluster() {
    cluster = new TestCluster(directory, 3);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private static String formatLines(String template, int count) {
    return IntStream.range(0, count).mapToObj(template::formatted).collect(Collectors.joining());
  }

  private BulkLoad.Result runLoad(RdfFormat format, InputStream standardInput, String... arguments)
      throws IOException, InterruptedException {
    return runLoad(cluster.connect(0), format, standardInput, arguments);
  }

  private BulkLoad.Result runLoad(
      LoadConnection endpoint, RdfFormat format, InputStream standardInput, String... arguments)
      throws IOException, InterruptedException {
    LoadOptions options =
        new LoadOptions(
            format, GRAPH, null, List.of(), false, false, null, null, directory, 32 << 10);
    try (BulkLoad load =
        new BulkLoad(
            endpoint, List.of(arguments), standardInput, options, _ -> sessionLoss.countDown())) {
      return load.run();
    }
  }

  /** Has no position at which it can be cut, so it is streamed to one node. */
  private static String createStreamedDocument(RdfFormat format) {
    return switch (format) {
      case RDF_XML ->
          "<r:Description xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#' xmlns:u='urn:' r:about='urn:s'>\n%s</r:Description>"
              .formatted(formatLines("<u:p>%020d</u:p>\n", STATEMENT_COUNT));
      case JSON_LD ->
          "{\"@id\": \"urn:s\", \"urn:p\": [\n%snull]}"
              .formatted(formatLines("\"%020d\",\n", STATEMENT_COUNT));
      default -> formatLines(LINE.replace('\n', ' '), STATEMENT_COUNT) + "\n";
    };
  }

  /** A pipe that is idle before its last lines, until the loader has lost the node of the part. */
  private final class StallingPipe extends InputStream {
    private final ByteArrayInputStream start;
    private final ByteArrayInputStream remainder;
    private final AtomicBoolean hasStalled = new AtomicBoolean();

    StallingPipe(String text) {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      int stallOffset = bytes.length - 1000;
      start = new ByteArrayInputStream(bytes, 0, stallOffset);
      remainder = new ByteArrayInputStream(bytes, stallOffset, bytes.length);
    }

    @Override
    public int read() {
      throw new UnsupportedOperationException();
    }

    @Override
    public int read(byte[] bytes, int offset, int length) {
      if (start.available() > 0) {
        return start.read(bytes, offset, length);
      }
      int count = remainder.read(bytes, offset, Math.min(length, 100));
      if (!hasStalled.getAndSet(true)) {
        cluster.stopNode(0);
        Uninterruptibles.awaitUninterruptibly(sessionLoss);
        // A second thread that reads the input would overtake this one now.
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
      }
      return count;
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"RDF_XML", "JSON_LD", "TRIG"})
  void storesAllOfAPipeWhoseNodeDiesDuringARead(RdfFormat format) throws Exception {
    runLoad(format, new StallingPipe(createStreamedDocument(format)), "-");
    assertThat(cluster.readGraph(1, GRAPH).stream().sorted().map(line -> line + " .\n").toList())
        .isEqualTo(IntStream.range(0, STATEMENT_COUNT).mapToObj(LINE::formatted).toList());
  }

  @Test
  void anEndlessPipeWithoutASpoolFailsWhenItsNodeDies() throws IOException {
    InputStream lines =
        new CircularInputStream(LINE.formatted(0).getBytes(StandardCharsets.UTF_8), -1);
    AtomicBoolean isStopped = new AtomicBoolean();
    cluster.setRequestListener((nodeIndex, methodName) -> {
      if (methodName.equals(LoadMethods.SEND_PART.name()) && !isStopped.getAndSet(true)) {
        cluster.stopNode(nodeIndex);
      }
    });
    LoadOptions options =
        new LoadOptions(
            RdfFormat.NTRIPLES, GRAPH, null, List.of(), false, false, null, null, null, 32 << 10);
    try (BulkLoad load = new BulkLoad(cluster.connect(0), List.of("-"), lines, options, _ -> {})) {
      assertThatThrownBy(load::run)
          .hasMessageContaining("cannot be sent again, because spooling is off; the failure was ");
    }
  }

  /** Compresses its parts, and records the size of each request by its method. */
  private record CompressingConnection(LoadConnection node, Multiset<String> byteCounts)
      implements LoadConnection {
    @Override
    public byte[] sendRequest(String methodName, BodyWriter body, Duration timeout) {
      return node.sendRequest(
          methodName,
          output -> {
            CountingOutputStream counter = new CountingOutputStream(output);
            body.writeBody(counter);
            byteCounts.add(methodName, (int) counter.getCount());
          },
          timeout);
    }

    @Override
    public boolean prefersCompression() {
      return true;
    }

    @Override
    public LoadConnection connectTo(String url) {
      return new CompressingConnection(node.connectTo(url), byteCounts);
    }

    @Override
    public String getUrl() {
      return node.getUrl();
    }
  }

  @Test
  void compressesItsParts() throws Exception {
    byte[] text =
        IntStream.range(0, 5000)
            .mapToObj(LINE::formatted)
            .collect(Collectors.joining())
            .getBytes(StandardCharsets.UTF_8);
    Multiset<String> byteCounts = ConcurrentHashMultiset.create();
    LoadConnection connection = new CompressingConnection(cluster.connect(0), byteCounts);
    LoadOptions options =
        new LoadOptions(
            RdfFormat.NTRIPLES, GRAPH, null, List.of(), false, false, null, null, null, 32 << 10);
    try (BulkLoad load =
        new BulkLoad(connection, List.of("-"), new ByteArrayInputStream(text), options, _ -> {})) {
      assertThat(load.run().statementCount()).isEqualTo(5000);
    }
    assertThat(byteCounts.count(LoadMethods.SEND_PART.name())).isZero();
    assertThat(byteCounts.count(LoadMethods.SEND_COMPRESSED.name())).isBetween(1, text.length / 4);
  }

  /** Refuses the first transmission of each request for a part, as an overloaded node would. */
  private record OverloadedConnection(LoadConnection node, boolean repeatsRequests)
      implements LoadConnection {
    @Override
    public byte[] sendRequest(String methodName, BodyWriter body, Duration timeout) {
      if (methodName.endsWith("part")) {
        try {
          body.writeBody(OutputStream.nullOutputStream());
        } catch (IOException failure) {
          throw new UncheckedIOException(failure);
        }
        if (!repeatsRequests) {
          throw new StoreException(StoreException.Code.UNAVAILABLE, "the node is overloaded");
        }
      }
      return node.sendRequest(methodName, body, timeout);
    }

    @Override
    public LoadConnection withOverloadTimeout(Duration timeout) {
      return new OverloadedConnection(node, true);
    }

    @Override
    public LoadConnection connectTo(String url) {
      return node.connectTo(url);
    }

    @Override
    public String getUrl() {
      return node.getUrl();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"RDF_XML", "JSON_LD", "TRIG"})
  void keepsItsSessionIfANodeRefusesRequestsOfAStreamedPart(RdfFormat format) throws Exception {
    runLoad(
        new OverloadedConnection(cluster.connect(0), false),
        format,
        new ByteArrayInputStream(createStreamedDocument(format).getBytes(StandardCharsets.UTF_8)),
        "-");

    assertThat(sessionLoss.getCount()).isOne();
    assertThat(cluster.readGraph(1, GRAPH)).hasSize(STATEMENT_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1_000_000})
  void reportsASyntaxErrorOfAStreamedPart(int offset) {
    String document =
        new StringBuilder(createStreamedDocument(RdfFormat.RDF_XML))
            .insert(offset, "<<")
            .toString();

    assertThatThrownBy(() ->
            runLoad(
                RdfFormat.RDF_XML,
                new ByteArrayInputStream(document.getBytes(StandardCharsets.UTF_8)),
                "-"))
        .hasMessageContaining("standard input, line");
    assertThat(sessionLoss.getCount()).isOne();
  }

  @Test
  void failsIfANodeHasParsedLessThanAPart() throws IOException {
    Path file = Files.writeString(directory.resolve("a.nt"), formatLines(LINE, 10));
    cluster.setRequestFilter((methodName, body) ->
        methodName.equals("part")
            ? Arrays.copyOf(body, body.length - LINE.formatted(0).length())
            : body);
    assertThatThrownBy(() -> runLoad(null, InputStream.nullInputStream(), file.toString()))
        .hasMessageContainingAll("does not cover " + file, "part 0 was parsed as");
    assertThat(cluster.readGraph(0, GRAPH)).isEmpty();
  }

  @Test
  void failsIfAFileGrowsAfterItWasRead() throws IOException {
    Path file = Files.writeString(directory.resolve("a.nt"), formatLines(LINE, 10));
    cluster.setRequestListener((_, methodName) -> {
      if (methodName.equals(LoadMethods.STAGE_SESSION.name())) {
        try {
          Files.writeString(file, LINE.formatted(10), StandardOpenOption.APPEND);
        } catch (IOException failure) {
          throw new UncheckedIOException(failure);
        }
      }
    });
    assertThatThrownBy(() -> runLoad(null, InputStream.nullInputStream(), file.toString()))
        .hasMessageContainingAll("cannot read " + file, "changed during the load");
    assertThat(cluster.readGraph(0, GRAPH)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"b.nt", "subdirectory"})
  void failsForALinkWithoutATarget(String linkName) throws IOException {
    Path input = Files.createDirectory(directory.resolve("input"));
    Files.writeString(input.resolve("a.nt"), formatLines(LINE, 10));
    Files.createSymbolicLink(input.resolve(".hidden.nt"), directory.resolve("absent"));
    Path link = Files.createSymbolicLink(input.resolve(linkName), directory.resolve("absent"));
    assertThatThrownBy(() -> runLoad(null, InputStream.nullInputStream(), input.toString()))
        .hasMessageContainingAll("cannot read " + link, "target is missing");
  }

  @Test
  void resolvesTheParentOfASymbolicLinkAsTheFileSystemDoes() throws Exception {
    Path target = Files.createDirectories(directory.resolve("releases/r1"));
    Files.createSymbolicLink(directory.resolve("current"), target);
    for (String name : List.of("data.ttl", "releases/data.ttl")) {
      Files.writeString(directory.resolve(name), "[] <urn:p> <> .");
    }
    runLoad(
        null,
        InputStream.nullInputStream(),
        directory + "/data.ttl",
        directory + "/releases/./../data.ttl",
        directory + "/current/./../data.ttl");
    assertThat(cluster.readGraph(0, GRAPH))
        .hasSize(2)
        .anyMatch(line -> line.endsWith("/releases/data.ttl>"));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void loadsFilesWhoseNamesAreNotUtf8() throws Exception {
    Path input = Files.createDirectory(directory.resolve("input"));
    for (String encodedName : List.of("%E8.ttl", "%E9.ttl")) {
      Files.writeString(
          Path.of(URI.create(input.toUri() + encodedName)), "<> <urn:p> 1 . _:b <urn:p> 2 .");
    }
    runLoad(null, InputStream.nullInputStream(), input.toString());
    assertThat(cluster.readGraph(0, GRAPH)).hasSize(4).anyMatch(line -> line.contains("/%E9.ttl>"));
  }
}
