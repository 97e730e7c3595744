package org.nunatak.query.access;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.node.LocalCluster;
import org.nunatak.protocol.Futures;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

class RowTermScannerTest {
  private static final int SUBJECT_COUNT = 1000;
  private static final long NAME = createId(TermKind.IRI, 5001);
  private static final long COMMENT = createId(TermKind.IRI, 5002);
  private static final long LINK = createId(TermKind.IRI, 5003);
  private static final Star LITERALS =
      new Star(new long[] {NAME, LINK}, Star.NO_PREDICATE, false, new long[0]);

  @SuppressWarnings("NullAway.Init")
  private static LocalCluster cluster;

  @SuppressWarnings("NullAway.Init")
  private static Snapshot snapshot;

  private final RowTermScanner scanner = new RowTermScanner();

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    LongArrayList quads = new LongArrayList();
    for (int index = 0; index < SUBJECT_COUNT; index++) {
      long subject = createId(TermKind.IRI, index);
      quads.addAll(LongArrayList.of(subject, NAME, createId(TermKind.STRING, index), 0));
      quads.addAll(
          LongArrayList.of(subject, COMMENT, createId(TermKind.STRING, SUBJECT_COUNT + index), 0));
      quads.addAll(
          LongArrayList.of(subject, LINK, createId(TermKind.IRI, SUBJECT_COUNT + index), 0));
    }
    cluster = LocalCluster.start(directory, 1);
    cluster.waitUntilSettled();
    Gateway gateway = cluster.getGateway(0);
    Duration timeout = Duration.ofMinutes(1);
    Futures.await(
        gateway.commit(new Transaction(null, 0, quads.toLongArray(), new long[0]), timeout));
    snapshot = Futures.await(gateway.openSnapshot(timeout));
  }

  @AfterAll
  static void stopCluster() {
    snapshot.close();
    cluster.close();
  }

  @Test
  void collectsEachLiteralOfTheStarOnce() {
    assertThat(collectIds(600, LITERALS)).isEqualTo(listNames(600, SUBJECT_COUNT));
    assertThat(collectIds(700, LITERALS)).isEmpty();
    assertThat(collectIds(100, LITERALS)).isEqualTo(listNames(100, 600));
  }

  @Test
  void collectsIrisOnlyIfTheResultHoldsThem() {
    collectIds(0, LITERALS);
    long[] predicates = {LINK};
    assertThat(collectIds(999, new Star(predicates, Star.NO_PREDICATE, true, predicates)))
        .containsExactlyInAnyOrder(
            createId(TermKind.IRI, 999), createId(TermKind.IRI, SUBJECT_COUNT + 999));
  }

  private Set<Long> collectIds(int subjectIndex, Star star) {
    LongSet ids = new LongOpenHashSet();
    scanner.collectIds(
        snapshot.getLocalRead(), createId(TermKind.IRI, subjectIndex), star, 10_000, ids);
    return ids;
  }

  private static Set<Long> listNames(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex)
        .mapToObj(index -> createId(TermKind.STRING, index))
        .collect(Collectors.toSet());
  }

  private static long createId(TermKind kind, int counter) {
    return TermIds.createMintedId(kind, counter, 0);
  }
}
