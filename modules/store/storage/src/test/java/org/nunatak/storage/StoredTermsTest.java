package org.nunatak.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.compaction.TermBackfill;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StoreView;
import org.nunatak.storage.read.StoredTermReader;
import org.nunatak.storage.read.TransferChunk;
import org.nunatak.storage.segment.SegmentEncoder;
import org.nunatak.storage.segment.SegmentFormat;
import org.nunatak.storage.segment.TermProvider;
import org.nunatak.storage.segment.TermSectionEncoder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/** The terms that SPO segments store, on every path that writes or copies rows. */
final class StoredTermsTest {
  private static final IndexOrder ORDER = IndexOrder.SPO;
  private static final TermProvider LEXICON = createProvider(StoredTermsTest::createTerm);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode node = simulation.addNode("node");
  private LsmStore store = openStore(node);

  @Test
  void loadsFlushesAndCompactionsKeepAllTermsAcrossARestart() {
    List<Key> keys = new ArrayList<>(createKeys(0, 2000, 1, 2));
    keys.addAll(createKeys(500, 2500, 3));
    publishLoad(
        encodeSegment(createKeys(0, 2000, 1, 2), LEXICON),
        encodeSegment(createKeys(500, 2500, 3), LEXICON));
    assertThat(countStoredTerms(store, keys)).isEqualTo(2 * keys.size());

    // A commit knows only the terms that it has minted, which are not those of the subjects.
    store.setTermProviders(
        createProvider(id -> TermIds.isLiteral(id) ? createTerm(id) : Node.ANY), TermProvider.NONE);
    for (int timestamp = 2; timestamp < 9; timestamp++) {
      List<Key> added = createKeys(100 * timestamp, 2000, 10 + timestamp);
      commitKeys(added, timestamp);
      keys.addAll(added);
      assertThat(countStoredTerms(store, keys)).isEqualTo(2 * keys.size());
    }
    store.setWatermark(8);
    compactStore();
    store.close();
    store = openStore(node);

    assertThat(store.peekState().getOrder(ORDER).index().getPartitions())
        .allMatch(partition -> partition.slices().size() <= 1);
    assertThat(countStoredTerms(store, keys)).isEqualTo(2 * keys.size());
  }

  @Test
  void aCompactionAddsTheTermsThatFlushesLacked() {
    store.setTermProviders(TermProvider.NONE, LEXICON);
    commitKeys(createKeys(0, 100, 1), 1);
    assertThat(countStoredTerms(store, createKeys(0, 100, 1))).isZero();

    commitKeys(createKeys(0, 100, 3), 2);
    store.setWatermark(2);
    compactStore();

    assertThat(countStoredTerms(store, createKeys(0, 100, 1, 3))).isEqualTo(400);
  }

  @Test
  void aBackfillAddsTheTermsOfOldRowsAfterAFailureAndDespiteAnEarlierCompaction() {
    List<Key> keys = new ArrayList<>(createKeys(0, 3000, 1, 2));
    publishLoad(encodeSegment(keys, TermProvider.NONE));
    BackfillSource source = new BackfillSource(LEXICON);
    source.isFailing = true;
    store.setBackfillSource(source, 1 << 20);
    store.setTermProviders(LEXICON, TermProvider.NONE);
    commitKeys(createKeys(0, 3000, 3), 2);
    keys.addAll(createKeys(0, 3000, 3));
    store.setWatermark(2);
    compactStore();
    assertThat(store.getStatistics().compactedRowCount()).isPositive();
    assertThat(source.fetchCount).isBetween(1, 2);

    source.isFailing = false;
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(countStoredTerms(store, keys)).isEqualTo(2 * keys.size());
  }

  @Test
  void aBackfillWaitsUntilItIsNeededAndEndsIfNoTermCanBeStored() {
    publishLoad(encodeSegment(createKeys(0, 3000, 1), TermProvider.NONE));
    BackfillSource source = new BackfillSource(createProvider(_ -> Node.ANY));
    source.isNeeded = false;
    store.setBackfillSource(source, 1 << 20);
    simulation.runFor(Duration.ofMinutes(2));
    assertThat(source.fetchCount).isZero();

    source.isNeeded = true;
    simulation.runFor(Duration.ofMinutes(5));

    assertThat(source.fetchCount).isOne();
    assertThat(store.getStatistics().compactedRowCount()).isZero();
  }

  private static final class BackfillSource implements TermBackfill.Source {
    private final TermProvider provider;
    boolean isNeeded = true;
    boolean isFailing;
    int fetchCount;

    BackfillSource(TermProvider provider) {
      this.provider = provider;
    }

    @Override
    public boolean needsStoredTerms() {
      return isNeeded;
    }

    @Override
    public CompletableFuture<TermBatch> fetchTerms(long[] ids, int byteLimit) {
      fetchCount++;
      return isFailing
          ? CompletableFuture.failedFuture(new IllegalStateException("no replica answers"))
          : CompletableFuture.completedFuture(provider.findTerms(ids, KeyInterval.ALL));
    }
  }

  @Test
  void transfersCarryTheTermsOfCopiedBlocksAndOfEncodedRows() {
    List<Key> keys = new ArrayList<>(createKeys(0, 2000, 1, 2));
    publishLoad(encodeSegment(keys, LEXICON));
    store.setTermProviders(LEXICON, TermProvider.NONE);
    commitKeys(createKeys(900, 950, 3), 2);
    keys.addAll(createKeys(900, 950, 3));

    LsmStore target = openStore(simulation.addNode("target"));
    try (StoreView view = store.openView()) {
      for (Key start = Key.MIN; !start.equals(Key.MAX); ) {
        TransferChunk chunk = view.exportChunk(ORDER, new KeyInterval(start, Key.MAX), 0, 2, 9000);
        simulation.await(target.importVersions(ORDER, chunk));
        start = chunk.end();
      }
    }

    assertThat(countStoredTerms(target, keys)).isEqualTo(2 * keys.size());
  }

  @Test
  void theTermOfADroppedRowIsNotUsedForItsReusedId() {
    List<Key> keys = createKeys(0, 100, 1);
    long reusedId = keys.getFirst().third();
    publishLoad(
        encodeSegment(
            keys,
            createProvider(
                id -> id == reusedId ? NodeFactory.createLiteralString("lost") : createTerm(id))));
    store.dropInterval(ORDER, new KeyInterval(Key.MIN, keys.get(1)));
    List<Key> added =
        keys.stream().skip(1).map(key -> new Key(key.first(), 2, reusedId, 0)).toList();
    commitKeys(added, 2);
    assertThat(countStoredTerms(store, added)).isEqualTo(added.size());

    store.setWatermark(2);
    compactStore();

    assertThat(store.peekState().getOrder(ORDER).index().listSlices()).hasSize(1);
    assertThat(countStoredTerms(store, added)).isEqualTo(added.size());
  }

  @Test
  void damageOmitsTermsAndChangesNone() {
    List<Key> keys = createKeys(0, 600, 1);
    byte[] rows = encodeSegment(keys, TermProvider.NONE);
    byte[] intact = encodeSegment(keys, LEXICON);
    int sectionOffset = Arrays.mismatch(rows, intact) + Long.BYTES;
    int omittedCount = 0;
    for (int offset = 0; offset < intact.length - rows.length - Long.BYTES; offset += 211) {
      byte[] damaged = intact.clone();
      damaged[sectionOffset + offset] ^= (byte) (1 << offset % 8);
      store = openStore(simulation.addNode("node" + offset));
      publishLoad(damaged);
      omittedCount += countStoredTerms(store, keys) < 2 * keys.size() ? 1 : 0;
      assertThat(store.findDamage().fileNames()).isEmpty();
    }
    assertThat(omittedCount).isGreaterThan((intact.length - rows.length) / 211 * 9 / 10);
  }

  @Test
  void aFullPageOmitsItsLongestTerms() {
    List<Key> keys = createKeys(0, 256, 1);
    Random random = new Random(1);
    byte[] segment =
        encodeSegment(
            keys,
            createProvider(id ->
                TermIds.isLiteral(id)
                    ? NodeFactory.createLiteralString(new BigInteger(8000, random).toString(36))
                    : createTerm(id)));
    publishLoad(segment);

    assertThat(segment.length).isLessThan(16 << 10);
    try (StoreView view = store.openView()) {
      StoredTermReader reader = view.openTermReader();
      assertThat(keys).allMatch(key -> reader.copyTerm(key, true, new TermBatchBuilder()));
    }
  }

  @Test
  void termsStayWithinTheByteLimitAndAreRequestedInBoundedBatches() {
    List<Key> keys = createKeys(0, 80_000, 1);
    byte[] rows = encodeSegment(keys, TermProvider.NONE);
    Random random = new Random(2);
    TermProvider longTerms =
        createProvider(id ->
            TermIds.isLiteral(id)
                ? NodeFactory.createLiteralString(new BigInteger(400, random).toString(16))
                : createTerm(id));
    List<Integer> batchSizes = new ArrayList<>();

    byte[] segment =
        TermSectionEncoder.addTerms(
            rows,
            (ids, interval) -> {
              TermBatch terms = longTerms.findTerms(ids, interval);
              batchSizes.add(terms.getByteCount());
              return terms;
            },
            1 << 20);

    assertThat(segment.length - rows.length).isBetween(900_000, 1_100_000);
    assertThat(batchSizes.subList(1, batchSizes.size()))
        .hasSizeGreaterThan(3)
        .allMatch(byteCount -> byteCount < 2 * TermSectionEncoder.REQUEST_BYTES);
  }

  @Test
  void aLoadDropsItsTermsOnceItHasTakenHalfOfTheFreeSpace() {
    List<Key> firstKeys = createKeys(0, 1000, 1);
    List<Key> lastKeys = createKeys(1000, 2000, 1);
    byte[] firstSegment = encodeSegment(firstKeys, LEXICON);
    store.setDiskAccount(new DiskAccount(() -> firstSegment.length - 1));

    publishLoad(firstSegment, encodeSegment(lastKeys, LEXICON));

    assertThat(countStoredTerms(store, firstKeys)).isEqualTo(2000);
    assertThat(countStoredTerms(store, lastKeys)).isZero();
    assertThat(store.getStatistics().currentBytes())
        .isEqualTo(firstSegment.length + encodeSegment(lastKeys, TermProvider.NONE).length);
    try (StoreView view = store.openView()) {
      assertThat(StoreReads.readKeys(view.openCursor(ORDER, 1), KeyInterval.ALL, 64))
          .isEqualTo(createKeys(0, 2000, 1));
    }
  }

  @Test
  void storesNoTermsBeforeTheClusterVersionPermitsThem() {
    store.setClusterVersion(() -> SegmentFormat.COMPACT_CLUSTER_VERSION - 1);
    store.setTermProviders(LEXICON, TermProvider.NONE);
    commitKeys(createKeys(0, 100, 1), 1);

    assertThat(store.peekState().getOrder(ORDER).index().listSlices())
        .singleElement()
        .matches(slice -> !slice.getSegment().isCompact() && !slice.getSegment().hasTerms());
  }

  /** Checks each stored term of the subjects and objects of {@code keys}. */
  private static int countStoredTerms(LsmStore source, List<Key> keys) {
    TermBatchBuilder terms = new TermBatchBuilder();
    List<Node> expected = new ArrayList<>();
    try (StoreView view = source.openView()) {
      StoredTermReader reader = view.openTermReader();
      for (Key key : keys) {
        for (boolean isSubject : new boolean[] {true, false}) {
          if (reader.copyTerm(key, isSubject, terms)) {
            expected.add(createTerm(isSubject ? key.first() : key.third()));
          }
        }
      }
    }
    TermBatch batch = terms.build();
    assertThat(IntStream.range(0, batch.getCount()).mapToObj(batch::getNode)).isEqualTo(expected);
    return batch.getCount();
  }

  /** Three adjacent subjects share each object of predicate 2. */
  private static List<Key> createKeys(int firstSubject, int subjectLimit, int... predicates) {
    List<Key> keys = new ArrayList<>();
    for (int subject = firstSubject; subject < subjectLimit; subject++) {
      for (int predicate : predicates) {
        keys.add(
            new Key(
                TermIds.createMintedId(TermKind.IRI, subject, 7),
                predicate,
                TermIds.createMintedId(
                    TermKind.STRING, predicate == 2 ? subject / 3 : subject, predicate),
                0));
      }
    }
    return keys;
  }

  private static Node createTerm(long id) {
    long counter = TermIds.getCounter(id);
    return TermIds.isLiteral(id)
        ? NodeFactory.createLiteralString(
            "é"
                + (id & 0xffffff)
                + (counter % 50 == 0 && TermIds.getShard(id) != 2 ? "\u00ff".repeat(300) : ""))
        : NodeFactory.createURI("http://example.org/" + counter % 40 + "/subject" + counter);
  }

  /** {@code terms} returns {@link Node#ANY} for a term that is not available. */
  private static TermProvider createProvider(LongFunction<Node> terms) {
    return (ids, _) -> {
      TermBatchBuilder builder = new TermBatchBuilder();
      for (long id : ids) {
        Node term = terms.apply(id);
        var _ =
            term.isConcrete()
                ? builder.addTerm(TermBatch.fromNodes(List.of(term)), 0)
                : builder.finishTerm();
      }
      return builder.build();
    };
  }

  private static byte[] encodeSegment(List<Key> keys, TermProvider terms) {
    SegmentEncoder encoder = new SegmentEncoder(false, true);
    keys.forEach(key -> encoder.add(key.first(), key.second(), key.third(), key.fourth(), false));
    return TermSectionEncoder.addTerms(encoder.finish(), terms);
  }

  private static LsmStore openStore(SimulatedNode target) {
    LsmStore opened = LsmStore.open(target.getEnvironment(), target.getDisk(), 1 << 24, 4096);
    opened.setClusterVersion(() -> SegmentFormat.COMPACT_CLUSTER_VERSION);
    return opened;
  }

  private void publishLoad(byte[]... segments) {
    for (int index = 0; index < segments.length; index++) {
      simulation.await(store.stageSegment(1, index, ORDER, segments[index]));
    }
    simulation.await(store.sealLoad(1, LongStream.range(0, segments.length).toArray()));
    store.publishLoad(1, 1);
  }

  private void commitKeys(List<Key> keys, long timestamp) {
    store.addVersions(
        StoreReads.createBatch(ORDER, StoreReads.flattenKeys(keys), timestamp, false));
    writeCheckpoint();
  }

  private void compactStore() {
    simulation.runFor(Duration.ofSeconds(30));
    writeCheckpoint();
  }

  private void writeCheckpoint() {
    simulation.await(store.checkpoint(new byte[0], CompletableFuture.completedFuture(null)));
  }
}
