package org.nunatak.lexicon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nunatak.lexicon.TestTerms.createBatch;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.runtime.Checksums;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.SystemEnvironment;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;

class ShardDigestTest {
  private static final int SHARD = 7;
  private static final int STEP = PrefixHashSums.STEP_TERM_COUNT;

  /** The numbers of test terms that belong to {@link #SHARD}. */
  private static final long[] NUMBERS =
      LongStream.iterate(0, number -> number + 1)
          .filter(number -> {
            byte[] term = TestTerms.createTerm(number);
            return TermBytes.getShard(term, 0, term.length) == SHARD;
          })
          .limit(5 * STEP)
          .toArray();

  @TempDir Path path;
  private final AtomicReference<Throwable> haltCause = new AtomicReference<>();
  private final List<ShardDigest> expectedDigests = new ArrayList<>(List.of(ShardDigest.EMPTY));
  private SystemEnvironment environment;
  private Lexicon lexicon;

  @BeforeEach
  void openLexicon() {
    environment = new SystemEnvironment(new FileDisk(path), haltCause::set);
    lexicon = LexiconStore.open(environment, environment.getDisk(), 4 << 20);
  }

  @AfterEach
  void closeLexicon() {
    lexicon.close();
    environment.close();
    assertThat(haltCause.get()).isNull();
  }

  @Test
  void everyPrefixHasTheSameDigestOnTheHeapInSegmentsAndAfterARestart() {
    for (int termCount : new int[] {1, 2 * STEP, STEP + 1, STEP - 1, 3, 5, 7}) {
      appendTerms(termCount);
      assertDigests();
      lexicon.checkpoint().join();
    }
    closeLexicon();
    openLexicon();
    assertDigests();
    lexicon.dropShard(SHARD);
    assertThat(lexicon.computeDigest(SHARD, 1)).isEqualTo(ShardDigest.EMPTY);
  }

  @Test
  void aSegmentOfVersionTwoHasTheSameDigests() throws IOException {
    appendTerms(2 * STEP + 5);
    lexicon.checkpoint().join();
    closeLexicon();
    Path segmentPath = path.resolve(LexiconSegment.getFileName(0));
    Files.write(segmentPath, removeHashSums(Files.readAllBytes(segmentPath), 3));
    openLexicon();
    appendTerms(10);
    assertThat(lexicon.computeDigest(SHARD, Long.MAX_VALUE)).isEqualTo(expectedDigests.getLast());
    assertDigests();
  }

  @Test
  void theDigestDependsOnEachTermAndOnTheOrder() {
    assertThat(
            List.of(
                computeDigest(1, 2, 3),
                computeDigest(2, 1, 3),
                computeDigest(4, 2, 3),
                computeDigest(1, 2, 4)))
        .doesNotHaveDuplicates();
  }

  @Test
  void theStoredHashDoesNotChange() {
    assertThat(computeDigest(1, 2, 3)).hasToString("3 terms with hash 94dd9d6fb28c2d8c");
  }

  private static ShardDigest computeDigest(long... numbers) {
    return ShardDigest.EMPTY.appendTerms(createBatch(Arrays.stream(numbers)));
  }

  private void appendTerms(int termCount) {
    for (int i = 0; i < termCount; i++) {
      TermBatch term = createBatch(LongStream.of(NUMBERS[expectedDigests.size() - 1]));
      lexicon.intern(term);
      expectedDigests.add(expectedDigests.getLast().appendTerms(term));
    }
  }

  private void assertDigests() {
    for (ShardDigest expected : expectedDigests) {
      assertThat(lexicon.computeDigest(SHARD, expected.termCount())).isEqualTo(expected);
    }
    assertThat(lexicon.computeDigest(SHARD, Long.MAX_VALUE)).isEqualTo(expectedDigests.getLast());
  }

  /** Converts a segment with {@code sumCount} hash sums to version 2. */
  private static byte[] removeHashSums(byte[] segment, int sumCount) {
    int removedByteCount = sumCount * Long.BYTES;
    int metadataEnd = segment.length - LexiconSegment.TRAILER_SIZE - removedByteCount;
    int metadataLength =
        ByteBuffer.wrap(segment).getInt(metadataEnd + removedByteCount) - removedByteCount;
    return ByteBuffer.allocate(segment.length - removedByteCount)
        .put(segment, 0, metadataEnd)
        .putInt(metadataLength)
        .putInt(Checksums.computeChecksum(segment, metadataEnd - metadataLength, metadataLength))
        .put(0, new FileFormat(LexiconSegment.FORMAT.name(), 2).createHeader())
        .array();
  }
}
