package org.nunatak.lexicon;

import java.util.List;

/** An immutable file of a lexicon, and the runs in it that have not been dropped or truncated. */
public record TermFile(long number, long byteCount, List<Run> runs) {
  /** The terms of {@code shard} from {@code firstIndex} to the exclusive {@code endIndex}. */
  public record Run(int shard, long firstIndex, long endIndex) {}

  static TermFile describeSegment(LexiconSegment segment, ShardTable shards) {
    return new TermFile(
        segment.getNumber(),
        segment.getByteCount(),
        segment.getRuns().stream().filter(shards::containsRun).map(TermFile::describeRun).toList());
  }

  static Run describeRun(SegmentRun run) {
    return new Run(run.getShard(), run.getFirstIndex(), run.getEndIndex());
  }
}
