package org.nunatak.query.rowterms;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

class ExtentTableTest {
  @Test
  void evictsTheLeastRecentlyReadExtentsFirst(@TempDir Path directory) throws IOException {
    ExtentTable table = new ExtentTable();
    int[] readTicks = {5, 0, 9, 1};
    for (int subject = 0; subject < readTicks.length; subject++) {
      Extent extent =
          new Extent(
              new KeyInterval(new Key(subject, 0, 0, 0), new Key(subject + 1, 0, 0, 0)),
              new TermColumns(new BitSet()),
              new long[Extent.TRIPLE_LENGTH],
              new PageFile(directory, List.of(TermPage.encodeTerms(Long2ObjectMaps.emptyMap()))),
              (_, _) -> 0,
              1);
      extent.lastReadTick().set(readTicks[subject]);
      table.addExtent(extent);
    }

    table.evictExtents(2 * TermPage.PAGE_BYTES);
    assertThat(table.listExtents(Key.MIN, 10))
        .map(extent -> extent.interval().start().first())
        .containsExactly(0L, 2L);

    assertThat(table.hasExtentUnreadSince(5)).isFalse();
    assertThat(table.hasExtentUnreadSince(6)).isTrue();
    table.evictExtents(-1);
    assertThat(table.getDiskBytes()).isZero();
    assertThat(table.getHeapBytes()).isZero();
    assertThat(table.getCoveredSpans().getSpans()).isEmpty();
  }
}
