package org.nunatak.lexicon;

import java.util.List;

/** An immutable file of a lexicon, and the terms in it. */
public record TermFile(long number, long byteCount, List<Run> runs) {
  /** The terms of {@code shard} from {@code firstIndex} to the exclusive {@code endIndex}. */
  public record Run(int shard, long firstIndex, long endIndex) {}

  static TermFile describeSegment(LexiconSegment segment) {
    return new TermFile(
        segment.getNumber(),
        segment.getByteCount(),
        segment.getRuns().stream()
            .map(run -> new Run(run.getShard(), run.getFirstIndex(), run.getEndIndex()))
            .toList());
  }
}
