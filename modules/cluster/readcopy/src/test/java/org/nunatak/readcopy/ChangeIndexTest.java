package org.nunatak.readcopy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nunatak.gateway.context.Column;
import org.nunatak.gateway.context.SnapshotInterval;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Placeholders;
import org.nunatak.protocol.SpanSet;
import org.nunatak.runtime.memory.NodeMemory;

final class ChangeIndexTest {
  private static final long ANY = PatternSet.WILDCARD;
  private static final long PREDICATE = 7;
  private static final SpanSet SPANS =
      SpanSet.of(List.of(Column.createSpan(Keyspace.POS, PREDICATE)));

  private final ChangeIndex changes = new ChangeIndex(NodeMemory.getStandalone());

  @BeforeEach
  void addChange() {
    changes.addQuads(new long[] {1, PREDICATE, 2, 0}, 15);
    changes.advanceTo(SPANS, 10, 20);
  }

  @AfterEach
  void closeIndex() {
    changes.close();
  }

  @Test
  void intervalStartsAtTheLastMatchingChange() {
    assertInterval(1, PREDICATE, ANY, 18, new SnapshotInterval(15, 20));
    assertInterval(ANY, PREDICATE, 2, 18, new SnapshotInterval(15, 20));
    assertInterval(Placeholders.create(0), PREDICATE, ANY, 18, new SnapshotInterval(15, 20));
    assertInterval(2, PREDICATE, ANY, 18, new SnapshotInterval(10, 20));
    assertInterval(1, PREDICATE, ANY, 14, SnapshotInterval.of(14));
  }

  @Test
  void otherPredicatesAndPositionsAreUnknown() {
    assertInterval(3, PREDICATE + 1, ANY, 18, SnapshotInterval.of(18));
    assertInterval(3, ANY, ANY, 18, SnapshotInterval.of(18));
    assertInterval(3, PREDICATE, ANY, 9, SnapshotInterval.of(9));
    assertInterval(3, PREDICATE, ANY, 21, SnapshotInterval.of(21));
  }

  @Test
  void loadsSkippedRecordsAndNewFiltersCountAsChanges() {
    changes.addLoad(25);
    changes.advanceTo(SPANS, 20, 30);
    assertInterval(3, PREDICATE, ANY, 30, new SnapshotInterval(25, 30));
    changes.advanceTo(SPANS, 35, 40);
    assertInterval(3, PREDICATE, ANY, 40, new SnapshotInterval(35, 40));
    changes.advanceTo(SpanSet.ALL, 40, 50);
    assertInterval(3, PREDICATE + 1, ANY, 50, new SnapshotInterval(40, 50));
  }

  private void assertInterval(
      long subject, long predicate, long object, long timestamp, SnapshotInterval expected) {
    assertThat(
            changes.findUnchangedInterval(new long[] {subject, predicate, object, ANY}, timestamp))
        .isEqualTo(expected);
  }
}
