package org.nunatak.query.text;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The answer to a {@link WordSearch}: all matching strings with a rank from {@code rankFloor} to
 * its ceiling, in no order. They need not occur in a visible statement.
 *
 * @param rankFloor 0 if there are no further matches
 * @param unrankedBounds [start, end) pairs of the IDs of strings that were not examined
 */
public record WordHits(long[] ids, long[] ranks, long rankFloor, long[] unrankedBounds) {
  /** Combines the answers to one list of searches in disjoint sets of strings. */
  static List<WordHits> mergeAnswers(List<List<WordHits>> answers) {
    return IntStream.range(0, answers.getFirst().size())
        .mapToObj(index -> mergeHits(Lists.transform(answers, answer -> answer.get(index))))
        .toList();
  }

  /** Keeps the hits of the ranks for which all {@code parts} are complete. */
  static WordHits mergeHits(List<WordHits> parts) {
    long rankFloor = parts.stream().mapToLong(WordHits::rankFloor).max().orElse(0);
    LongArrayList ids = new LongArrayList();
    LongArrayList ranks = new LongArrayList();
    LongArrayList bounds = new LongArrayList();
    for (WordHits part : parts) {
      for (int index = 0; index < part.ids.length; index++) {
        if (part.ranks[index] >= rankFloor) {
          ids.add(part.ids[index]);
          ranks.add(part.ranks[index]);
        }
      }
      bounds.addElements(bounds.size(), part.unrankedBounds);
    }
    return new WordHits(ids.toLongArray(), ranks.toLongArray(), rankFloor, bounds.toLongArray());
  }
}
