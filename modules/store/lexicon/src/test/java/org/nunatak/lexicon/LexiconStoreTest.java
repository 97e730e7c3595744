package org.nunatak.lexicon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nunatak.lexicon.TestTerms.createBatch;
import static org.nunatak.lexicon.TestTerms.toList;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.SystemEnvironment;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.MemoryDictionary;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermSignature;

class LexiconStoreTest {
  @TempDir Path path;
  private final AtomicReference<Throwable> haltCause = new AtomicReference<>();
  private SystemEnvironment environment;
  private Lexicon lexicon;

  @BeforeEach
  void openLexicon() {
    environment = new SystemEnvironment(new FileDisk(path), haltCause::set);
    lexicon = LexiconStore.open(environment, environment.getDisk(), 4 << 20);
    lexicon.setClusterVersion(() -> LexiconSegment.NAMESPACE_CLUSTER_VERSION);
  }

  @AfterEach
  void closeLexicon() {
    lexicon.close();
    environment.close();
    assertThat(haltCause.get()).isNull();
  }

  private void reopenLexicon() {
    closeLexicon();
    openLexicon();
  }

  @Test
  void findsATermByItsSignatureInMemoryAndInASegment() {
    byte[] text = new byte[300_000];
    Arrays.fill(text, (byte) 'x');
    TermBatchBuilder terms = new TermBatchBuilder();
    terms.addText(TermBytes.STRING, text, 0, text.length);
    long expectedId = lexicon.intern(terms.build())[0];
    TermSignature.Builder builder = new TermSignature.Builder();
    builder.appendBytes(text, 0, 1000);
    builder.appendBytes(text, 1000, text.length);
    TermSignature signature = builder.build(TermBytes.STRING);
    TermSignature collision = new TermSignature(TermBytes.STRING, signature.hash(), new byte[32]);

    for (int round = 0; round < 2; round++) {
      assertThat(lexicon.findId(signature)).isEqualTo(expectedId);
      assertThat(lexicon.findId(collision)).isEqualTo(TermIds.UNBOUND);
      lexicon.checkpoint().join();
      reopenLexicon();
    }
  }

  @Test
  void mintsTheIdsOfTheReferenceDictionaryAcrossCheckpointsAndRestarts() {
    MemoryDictionary expected = new MemoryDictionary();
    Random random = new Random(1);
    for (int round = 0; round < 30; round++) {
      TermBatch terms = createBatch(random.longs(random.nextInt(10_000), 0, 100_000));
      assertThat(lexicon.findIds(terms)).isEqualTo(expected.findIds(terms, 0));
      long[] ids = lexicon.intern(terms);
      assertThat(ids).isEqualTo(expected.internTerms(terms));
      if (random.nextBoolean()) {
        lexicon.checkpoint().join();
        if (random.nextInt(4) == 0) {
          reopenLexicon();
        }
      }
      assertThat(toList(lexicon.getTerms(ids, ids.length))).isEqualTo(toList(terms));
    }
  }

  @Test
  void searchStartsStayValidWhileOtherBatchesAreInternedAndFlushed() {
    MemoryDictionary expected = new MemoryDictionary();
    Random random = new Random(2);
    for (int round = 0; round < 20; round++) {
      TermBatch terms = createBatch(random.longs(2_000, round * 3_000L, round * 3_000L + 4_000));
      SearchStarts starts = lexicon.findSearchStarts(terms, SearchStarts.NONE);
      TermBatch otherTerms =
          createBatch(random.longs(1_000, round * 3_000L, round * 3_000L + 4_000));
      assertThat(lexicon.intern(otherTerms)).isEqualTo(expected.internTerms(otherTerms));
      if (random.nextBoolean()) {
        lexicon.checkpoint().join();
      }
      long[] expectedIds = expected.internTerms(terms);
      assertThat(lexicon.intern(terms, lexicon.findSearchStarts(terms, starts)))
          .isEqualTo(expectedIds);
      assertThat(lexicon.findIds(terms, starts)).isEqualTo(expectedIds);
    }
  }

  @Test
  void shardEndsAreNoSearchStartsOnceAShardWasDropped() {
    lexicon.intern(createBatch(new Random(3).longs(2_000)));
    Supplier<SearchStarts> shardEnds = lexicon.recordShardEnds();
    assertThat(shardEnds.get().indexByShard()[1]).isPositive().isEqualTo(lexicon.getTermCount(1));
    lexicon.dropShard(1);
    assertThat(shardEnds.get().indexByShard()).containsOnly(0);
  }

  @Test
  void returnsEmptyEntriesForUnknownIds() {
    long id = lexicon.intern(createBatch(LongStream.of(1)))[0];
    long otherKindId = TermIds.createMintedId(TermBytes.TYPED, 0, TermIds.getShard(id));
    TermBatch terms =
        lexicon.getTerms(
            new long[] {0, id + TermIds.SHARD_COUNT, otherKindId, InlineLiterals.TRUE, id}, 5);
    assertThat(IntStream.range(0, 5).mapToObj(terms::isUnbound))
        .containsExactly(true, true, true, true, false);
  }

  @Test
  void storesLargeAndIncompressibleTerms() {
    byte[] text = new byte[20 << 20];
    new Random(2).nextBytes(text);
    TermBatchBuilder builder = new TermBatchBuilder();
    builder.addText(TermBytes.STRING, text, 0, text.length);
    builder.addText(TermBytes.STRING, new byte[17 << 20], 0, 17 << 20);
    builder.addText(TermBytes.STRING, text, 0, 0);
    TermBatch terms = builder.build();
    long[] ids = lexicon.intern(terms);
    lexicon.intern(createBatch(LongStream.range(0, 5000)));
    assertThat(lexicon.needsCheckpoint()).isTrue();
    lexicon.checkpoint().join();
    assertThat(lexicon.isFull()).isFalse();
    reopenLexicon();
    assertThat(lexicon.findIds(terms)).isEqualTo(ids);
    assertThat(toList(lexicon.getTerms(ids, ids.length)).equals(toList(terms))).isTrue();
    long[] repeatedIds = LongStream.generate(() -> ids[0]).limit(1000).toArray();
    int length = terms.getLength(0);
    assertThat(lexicon.getTerms(repeatedIds, repeatedIds.length, 3 * length).getCount())
        .isEqualTo(3);
    assertThat(lexicon.getTerms(repeatedIds, repeatedIds.length, length - 1).getCount()).isZero();
  }

  @Test
  void compressesTerms() {
    TermBatch terms = createBatch(LongStream.range(0, 50_000));
    lexicon.intern(terms);
    lexicon.checkpoint().join();
    assertThat(IntStream.range(0, TermIds.SHARD_COUNT).mapToLong(lexicon::getByteCount).sum())
        .isLessThan(terms.data().length * 2L / 3);
  }

  @Test
  void restoresDroppedShardFromItsCopy() {
    TermBatch terms = createBatch(LongStream.range(0, 20_000));
    long[] ids = lexicon.intern(terms);
    lexicon.checkpoint().join();
    List<TermBatch> chunks = new ArrayList<>();
    for (long index = 0; index < lexicon.getTermCount(7); index += chunks.getLast().getCount()) {
      chunks.add(lexicon.readTerms(7, index, 500));
    }
    assertThat(chunks).hasSizeGreaterThan(5);
    lexicon.dropShard(7);
    lexicon.intern(chunks.getFirst());
    lexicon.checkpoint().join();
    reopenLexicon();
    assertThat(lexicon.getTermCount(7)).isEqualTo(chunks.getFirst().getCount());
    chunks.forEach(lexicon::intern);
    assertThat(lexicon.findIds(terms)).isEqualTo(ids);
  }

  @Test
  void damageOfAnOpenSegmentNeverChangesAResult() {
    TermBatchBuilder builder = new TermBatchBuilder();
    byte[] longText = "x".repeat(300).getBytes(StandardCharsets.UTF_8);
    builder.addText(TermBytes.STRING, longText, 0, longText.length);
    LongStream.range(0, 5000)
        .mapToObj(TestTerms::createTerm)
        .filter(term -> TermBytes.getShard(term, 0, term.length) == 7)
        .forEach(term -> builder.addTerm(term, 0, term.length));
    TermBatch terms = builder.build();
    long[] ids = lexicon.intern(terms);
    lexicon.checkpoint().join();
    int detectionCount = 0;
    try (DiskFile file = environment.getDisk().openFile(LexiconSegment.getFileName(0))) {
      ByteBuffer original = ByteBuffer.allocate((int) file.getSize());
      file.read(0, original);
      for (int offset = 0; offset < original.capacity() - 64; offset++) {
        byte[] damage =
            offset % 3 == 0
                ? new byte[64]
                : new byte[] {(byte) (original.get(offset) ^ 1 << offset % 8)};
        file.write(offset, ByteBuffer.wrap(damage));
        try {
          assertThat(lexicon.findIds(terms)).isEqualTo(ids);
          assertThat(toList(lexicon.getTerms(ids, ids.length))).isEqualTo(toList(terms));
        } catch (CorruptDataException _) {
          detectionCount++;
        }
        file.write(0, original.clear());
      }
      assertThat(detectionCount).isGreaterThan(original.capacity() / 2);
    }
    assertThat(lexicon.findDamagedShards().stream()).contains(7);
  }

  @Test
  void aTruncatedMappedSegmentIsDamage() {
    long[] ids = lexicon.intern(createBatch(LongStream.range(0, 1000)));
    lexicon.checkpoint().join();
    try (DiskFile file = environment.getDisk().openFile(LexiconSegment.getFileName(0))) {
      file.truncate(0);
    }
    assertThatThrownBy(() -> lexicon.getTerms(ids, ids.length))
        .isInstanceOfAny(CorruptDataException.class, InternalError.class);
    assertThat(lexicon.findDamagedShards().isEmpty()).isFalse();
  }

  @Test
  void verificationFindsAColdBlockAndADropEndsTheDamage() {
    lexicon.intern(createBatch(LongStream.range(0, 10_000)));
    lexicon.checkpoint().join();
    lexicon.verifyAllFiles();
    assertThat(lexicon.findDamagedShards().isEmpty()).isTrue();
    try (DiskFile file = environment.getDisk().openFile(LexiconSegment.getFileName(0))) {
      file.write(20, ByteBuffer.allocate(8));
    }
    lexicon.verifyAllFiles();
    assertThat(lexicon.findDamagedShards().cardinality()).isOne();
    lexicon.findDamagedShards().stream().forEach(lexicon::dropShard);
    assertThat(lexicon.findDamagedShards().isEmpty()).isTrue();
  }

  @Test
  void readersSeeEveryInternedTermDuringFlushesAndMerges() {
    AtomicLong internedCount = new AtomicLong(100);
    AtomicBoolean isDone = new AtomicBoolean();
    lexicon.intern(createBatch(LongStream.range(0, 100)));
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(() -> {
          Random random = new Random(3);
          while (!isDone.get()) {
            TermBatch terms = createBatch(random.longs(100, 0, internedCount.get()));
            assertThat(toList(lexicon.getTerms(lexicon.findIds(terms), 100)))
                .isEqualTo(toList(terms));
          }
        });
    for (int round = 0; round < 60; round++) {
      lexicon.intern(
          createBatch(LongStream.range(internedCount.get(), internedCount.get() + 3000)));
      internedCount.addAndGet(3000);
      lexicon.checkpoint().join();
    }
    isDone.set(true);
    reader.join();
  }
}
