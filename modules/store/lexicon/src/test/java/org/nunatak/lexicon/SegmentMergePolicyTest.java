package org.nunatak.lexicon;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nunatak.lexicon.SegmentMergePolicy.Size;

final class SegmentMergePolicyTest {
  @Test
  void postponesAMergeThatCouldFillTheDisk() {
    List<Size> sizes = Collections.nCopies(3, new Size(500 << 20, 500 << 20));
    assertThat(SegmentMergePolicy.selectInputs(sizes, 8L << 30)).containsExactly(0, 1, 2);
    assertThat(SegmentMergePolicy.selectInputs(sizes, 2L << 30)).isEmpty();
  }

  @Test
  void deletesASegmentOfDroppedShardsOnAFullDisk() {
    List<Size> sizes = List.of(new Size(500 << 20, 100 << 20), new Size(500 << 20, 0));
    assertThat(SegmentMergePolicy.selectInputs(sizes, 0)).containsExactly(1);
  }
}
