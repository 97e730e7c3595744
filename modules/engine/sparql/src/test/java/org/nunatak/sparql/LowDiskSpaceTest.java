package org.nunatak.sparql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.ForwardingDisk;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Requests with fewer statements than a bulk write, on a replica that is low on disk space. */
class LowDiskSpaceTest {
  private static final String PADDING = "x".repeat(1000);

  private static TestCluster cluster;
  private static Gateway gateway;

  @BeforeAll
  @Timeout(120)
  static void startCluster(@TempDir Path directory) throws InterruptedException {
    AtomicLong usableBytes = new AtomicLong(100L << 30);
    cluster =
        new TestCluster(
            directory,
            1,
            ClusterSettings.DEFAULTS,
            _ -> false,
            64 << 20,
            path ->
                new ForwardingDisk(new FileDisk(path)) {
                  @Override
                  public long getUsableBytes() {
                    return usableBytes.get();
                  }
                });
    gateway = cluster.getCluster().getGateway(0);
    cluster.runUpdate("INSERT DATA {%s}".formatted(formatLiterals("stored", ":s :stored %s .")));
    usableBytes.set(40 << 20);
    while (gateway.getBulkCommits().findRequiredNodesWithoutDiskSpace().isEmpty()) {
      Thread.sleep(10);
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static String formatLiterals(String prefix, String template) {
    return IntStream.range(0, 1000)
        .mapToObj(index -> template.formatted('"' + prefix + index + PADDING + '"'))
        .collect(Collectors.joining("\n"));
  }

  private static void assertRefusedWithoutTerms(String prefix, Runnable request) {
    assertThatThrownBy(request::run)
        .hasMessageContaining("free disk space")
        .hasFieldOrPropertyWithValue("code", StoreException.Code.LIMIT_EXCEEDED);
    long timestamp = cluster.runUpdate("INSERT DATA { :s :small 'after %s' }".formatted(prefix));
    TermBatch firstLiteral =
        TermBatch.fromNodes(List.of(NodeFactory.createLiteralString(prefix + 0 + PADDING)));
    assertThat(gateway.getDictionary().findIds(firstLiteral, timestamp))
        .containsExactly(TermIds.UNBOUND);
  }

  @Test
  void refusesAnUploadBeforeItMintsTerms() {
    byte[] text = formatLiterals("upload", "<urn:s> <urn:p> %s .").getBytes(UTF_8);
    List<RdfDocument> documents =
        List.of(new RdfDocument(new ByteArrayInputStream(text), "text/turtle"));
    assertRefusedWithoutTerms(
        "upload",
        () ->
            cluster
                .getService()
                .getGraphStore()
                .replaceGraph("urn:g", documents, TestCluster.createOptions()));
  }

  @ParameterizedTest
  @CsvSource({
    "listed, INSERT DATA {%s}, :s :p %s .",
    "computed, DELETE {:s :p ?o} WHERE {VALUES ?o {%s}}, %s"
  })
  void refusesAnUpdateBeforeItMintsTerms(String prefix, String update, String itemTemplate) {
    String text = update.formatted(formatLiterals(prefix, itemTemplate));
    assertRefusedWithoutTerms(prefix, () -> cluster.runUpdate(text));
  }

  @Test
  void retractsStoredStatementsWithLongTerms() {
    cluster.runUpdate(
        "DELETE DATA {%s :s :stored :absent}"
            .formatted(formatLiterals("stored", ":s :stored %s .")));
    assertThat(cluster.selectLines("SELECT * { :s :stored ?o }")).isEmpty();
  }
}
