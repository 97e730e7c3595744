package org.nunatak.term;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.HeapReservation;
import org.nunatak.runtime.memory.NodeMemory;

class TermPartReaderTest {
  private static Deadline startRequest(NodeMemory memory) {
    return Deadline.startRequest(Duration.ofHours(1), memory.openRequest("tester"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void readsEveryTermInReservedParts(int minCount) {
    SplittableRandom random = new SplittableRandom(minCount);
    TermBatchBuilder builder = new TermBatchBuilder();
    for (int index = 0; index < 300; index++) {
      builder.appendByte(TermBytes.STRING).appendDigits(index, 1 << random.nextInt(4, 22));
      builder.finishTerm();
    }
    TermBatch expected = builder.build();
    MemoryDictionary dictionary = new MemoryDictionary();
    long[] ids = dictionary.internTerms(expected);
    NodeMemory memory = new NodeMemory(128 << 20);
    TermSource source =
        (partIds, count, byteLimit) -> {
          assertThat(memory.getRequestBytes() + (128 << 10)).isGreaterThan(byteLimit);
          return dictionary.getTerms(partIds, count, byteLimit);
        };
    try (HeapReservation reservation = new HeapReservation(startRequest(memory))) {
      TermPartReader reader = new TermPartReader(source, reservation);
      for (int next = 0; next < ids.length; ) {
        int requiredCount = Math.min(minCount, ids.length - next);
        TermBatch part = reader.readPart(ids, next, ids.length, requiredCount);
        assertThat(part.getCount()).isGreaterThanOrEqualTo(requiredCount);
        assertThat(
                part.getCount() == requiredCount
                    || part.getByteCount() <= TermPartReader.PART_BYTES)
            .isTrue();
        for (int index = 0; index < part.getCount(); index++) {
          assertThat(part.isEqual(index, expected, next++)).as("term %d", next).isTrue();
        }
      }
    }
    assertThat(memory.getRequestBytes()).isZero();
  }

  @Test
  void readsARowWithATermOfNearlyAFifthOfTheHeap() {
    int heapBytes = 64 << 20;
    TermBatchBuilder builder = new TermBatchBuilder();
    builder.appendByte(TermBytes.STRING).appendDigits(1, 100).finishTerm();
    builder.appendByte(TermBytes.STRING).appendDigits(2, heapBytes / 5 - 1000).finishTerm();
    builder.appendByte(TermBytes.STRING).appendDigits(3, 2000).finishTerm();
    TermBatch expected = builder.buildView();
    MemoryDictionary dictionary = new MemoryDictionary();
    long[] ids = dictionary.internTerms(expected);
    NodeMemory memory = new NodeMemory(heapBytes);

    try (HeapReservation reservation = new HeapReservation(startRequest(memory))) {
      TermPartReader reader = new TermPartReader(dictionary, reservation);

      assertThat(reader.readPart(ids, 0, 2, 2).isEqual(1, expected, 1)).isTrue();
      assertThatThrownBy(() -> reader.readPart(ids, 0, 3, 3))
          .hasMessageContaining("exceeds its memory limit");
    }
    assertThat(memory.getRequestBytes()).isZero();
  }

  @Test
  void readsOneTermOfUpToTheThreadLimit() {
    int heapBytes = 64 << 20;
    TermBatchBuilder builder = new TermBatchBuilder();
    builder.appendByte(TermBytes.STRING).appendDigits(1, heapBytes / 5).finishTerm();
    builder.appendByte(TermBytes.STRING).appendDigits(2, heapBytes / 4).finishTerm();
    TermBatch expected = builder.buildView();
    MemoryDictionary dictionary = new MemoryDictionary();
    long[] ids = dictionary.internTerms(expected);
    try (HeapReservation reservation =
        new HeapReservation(startRequest(new NodeMemory(heapBytes)))) {
      TermPartReader reader = new TermPartReader(dictionary, reservation);
      assertThat(reader.readPart(ids, 0, 2, 1).isEqual(0, expected, 0)).isTrue();
      assertThatThrownBy(() -> reader.readPart(ids, 1, 2, 1))
          .hasMessageContaining("exceeds its memory limit");
    }
  }
}
