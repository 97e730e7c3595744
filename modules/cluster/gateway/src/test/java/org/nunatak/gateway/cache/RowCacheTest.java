package org.nunatak.gateway.cache;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

class RowCacheTest {
  private static final long SUBJECT = 1;
  private static final long PREDICATE = 2;
  private static final long OBJECT = 3;
  private static final long[] QUAD = {SUBJECT, PREDICATE, OBJECT, 0};
  private static final long[] NO_QUADS = {};
  private static final TransactionId ID = TransactionId.createRandom(new Random(1));

  private final RowCache cache = new RowCache(new NodeMemory(1 << 30), 1 << 20, 10);

  @Test
  void answersFromTheSnapshotOfTheReadThroughTheAppliedPosition() {
    addSubject(12);
    assertEquals(List.of(12L), listValidSnapshots());
    cache.advanceTo(14);
    assertEquals(List.of(12L, 13L, 14L), listValidSnapshots());
  }

  @Test
  void answersOnlyAtTheSnapshotOfAReadThatPrecedesTheLog() {
    addSubject(9);
    cache.advanceTo(14);
    assertEquals(List.of(9L), listValidSnapshots());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removesBothEndsOfAChangedStatementAndRefusesLateReplies(boolean isAdd) {
    addSubject(10);
    cache.addRows(IndexOrder.POS, OBJECT, PREDICATE, 10, NO_QUADS);
    cache.addRows(IndexOrder.POS, SUBJECT, PREDICATE, 10, NO_QUADS);
    cache.applyRecord(
        new LogRecord.Commit(ID, isAdd ? QUAD : NO_QUADS, isAdd ? NO_QUADS : QUAD), 11);
    cache.advanceTo(12);
    addSubject(10);
    assertEquals(List.of(), listValidSnapshots());
    assertNull(cache.findRows(IndexOrder.POS, OBJECT, PREDICATE, 12));
    assertArrayEquals(NO_QUADS, cache.findRows(IndexOrder.POS, SUBJECT, PREDICATE, 12));
    addSubject(11);
    assertEquals(List.of(11L, 12L), listValidSnapshots());
  }

  @Test
  void doesNotAnswerAcrossUndeliveredRecords() {
    cache.skipTo(12);
    addSubject(11);
    cache.advanceTo(13);
    assertEquals(List.of(11L), listValidSnapshots());
    addSubject(12);
    cache.skipTo(13);
    assertEquals(List.of(12L, 13L), listValidSnapshots());
  }

  @Test
  void answersAcrossALoadOnlyOutsideItsSpans() {
    addSubject(10);
    publishLoad(SUBJECT + 1, 11);
    assertEquals(List.of(10L, 11L), listValidSnapshots());
    publishLoad(SUBJECT, 12);
    for (long position = 13; position < 30; position++) {
      assertEquals(List.of(10L), listValidSnapshots());
      publishLoad(SUBJECT + 1, position);
    }
  }

  @Test
  void returnsExactlyTheRowsThatItAccepts() {
    Random random = new Random(1);
    for (int rowCount = 0; rowCount < 600; rowCount++) {
      long node = random.nextLong();
      long[] rows = random.longs((long) RowCache.ROW_WIDTH * rowCount).toArray();
      boolean isAdded = cache.addRows(IndexOrder.POS, node, PREDICATE, 10, rows);
      assertTrue(isAdded || rowCount > 40);
      assertArrayEquals(isAdded ? rows : null, cache.findRows(IndexOrder.POS, node, PREDICATE, 10));
    }
  }

  /** Every fourth position is a commit, which makes the object equal to that position. */
  @Test
  void staysExactWhileRepliesRaceWithCommits() {
    AtomicLong appliedPosition = new AtomicLong(10);
    CompletableFuture<Void> commits =
        CompletableFuture.runAsync(() -> {
          for (long position = 11; position < 3_000_000; position++) {
            if (position % 4 == 0) {
              cache.applyRecord(new LogRecord.Commit(ID, QUAD, NO_QUADS), position);
            }
            cache.advanceTo(position);
            appliedPosition.set(position);
          }
        });
    Random random = new Random(1);
    while (!commits.isDone()) {
      long snapshot = appliedPosition.get() + random.nextInt(-4, 8);
      long[] expected = {snapshot - snapshot % 4, 0};
      long[] actual = cache.findRows(IndexOrder.SPO, SUBJECT, PREDICATE, snapshot);
      if (actual == null) {
        cache.addRows(IndexOrder.SPO, SUBJECT, PREDICATE, snapshot, expected);
      } else {
        assertArrayEquals(expected, actual);
      }
    }
    commits.join();
  }

  private void addSubject(long snapshot) {
    cache.addRows(IndexOrder.SPO, SUBJECT, PREDICATE, snapshot, new long[] {OBJECT, 0});
  }

  private void publishLoad(long subject, long position) {
    Span span = Span.ofKey(Keyspace.SPO, new Key(subject, PREDICATE, OBJECT + 1, 0));
    cache.applyRecord(
        new LogRecord.Publish(ID, 1, List.of(new LogRecord.StagedSpan(span, List.of()))), position);
    cache.advanceTo(position);
  }

  private List<Long> listValidSnapshots() {
    return LongStream.range(0, 40)
        .filter(snapshot -> cache.findRows(IndexOrder.SPO, SUBJECT, PREDICATE, snapshot) != null)
        .boxed()
        .toList();
  }
}
