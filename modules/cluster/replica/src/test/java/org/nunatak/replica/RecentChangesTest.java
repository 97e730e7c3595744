package org.nunatak.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.ChangeSummary;
import org.nunatak.protocol.ChangeWindow;

final class RecentChangesTest {
  private final RecentChanges changes = new RecentChanges();

  @Test
  void windowHasTheBatchesThatOverlapIt() {
    for (long position = 20; position <= 50; position += 10) {
      changes.addChanges(position - 10, position, summarizePredicate(position));
    }

    assertThat(listPredicates(20, 40)).containsOnly(30L, 40L);
    assertThat(listPredicates(19, 41)).containsOnly(20L, 30L, 40L, 50L);
  }

  @Test
  void windowBeyondTheRetainedBatchesIsUnknown() {
    assertThat(changes.findChanges(10, 20)).isEqualTo(ChangeWindow.UNKNOWN);
    changes.addChanges(10, 20, ChangeSummary.NONE);
    assertThat(changes.findChanges(10, 20).isEmpty()).isTrue();
    assertThat(changes.findChanges(9, 20)).isEqualTo(ChangeWindow.UNKNOWN);
    assertThat(changes.findChanges(10, 21)).isEqualTo(ChangeWindow.UNKNOWN);

    changes.addChanges(30, 40, ChangeSummary.NONE);
    assertThat(changes.findChanges(10, 40)).isEqualTo(ChangeWindow.UNKNOWN);

    for (long position = 41; position <= 2000; position++) {
      changes.addChanges(position - 1, position, ChangeSummary.NONE);
    }
    assertThat(changes.findChanges(40, 2000)).isEqualTo(ChangeWindow.UNKNOWN);
    assertThat(changes.findChanges(1500, 2000).isEmpty()).isTrue();
  }

  private static ChangeSummary summarizePredicate(long predicate) {
    return new ChangeSummary(new long[] {predicate}, null);
  }

  private List<Long> listPredicates(long afterPosition, long position) {
    return changes.findChanges(afterPosition, position).summaries().stream()
        .map(summary -> requireNonNull(summary.predicates())[0])
        .toList();
  }
}
