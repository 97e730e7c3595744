package org.nunatak.query.rowterms;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntSet;
import org.junit.jupiter.api.Test;
import org.nunatak.storage.key.Key;

class TermDemandTest {
  private static final Key TITLE_ROW = new Key(1, 10, 2, 0);
  private static final Key ABSTRACT_ROW = new Key(1, 11, 3, 0);

  private final TermDemand demand = new TermDemand();

  @Test
  void selectsOnlyFrequentlyNeededColumns() {
    addReplies(ABSTRACT_ROW, 1);
    assertThat(demand.selectColumns().containsObject(ABSTRACT_ROW)).isTrue();

    addReplies(TITLE_ROW, 1_000);
    TermColumns columns = demand.selectColumns();
    assertThat(columns.containsObject(TITLE_ROW)).isTrue();
    assertThat(columns.containsSubject(TITLE_ROW)).isFalse();
    assertThat(columns.containsObject(ABSTRACT_ROW)).isFalse();
  }

  @Test
  void selectsANewColumnSoonAfterALongWorkload() {
    addReplies(TITLE_ROW, 1_000_000);
    TermColumns previousColumns = demand.selectColumns();

    addReplies(ABSTRACT_ROW, 64);
    assertThat(demand.selectColumns().addsColumn(previousColumns, ABSTRACT_ROW)).isTrue();
    assertThat(demand.selectColumns().addsColumn(previousColumns, TITLE_ROW)).isFalse();
  }

  private void addReplies(Key key, int replyCount) {
    for (int reply = 0; reply < replyCount; reply++) {
      demand.addReply(IntSet.of(TermColumns.computeIndex(key, false)));
    }
  }
}
