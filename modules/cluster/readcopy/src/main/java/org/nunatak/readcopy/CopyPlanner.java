package org.nunatak.readcopy;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.storage.key.Key;

/**
 * Spends a byte budget on what saves the most remote reads per byte. In order of preference, a node
 * copies:
 *
 * <ol>
 *   <li>every index order in use and the lexicon;
 *   <li>the chunks in demand, and the largest share of the lexicon that fits beside them;
 *   <li>its share of those chunks and of the lexicon, and then the densest other chunks;
 *   <li>only the densest chunks.
 * </ol>
 *
 * <p>A replica attaches terms to its SPO rows, and a copy has none. So unless the node has the
 * whole lexicon, the density of an SPO chunk counts the bytes of the terms that the node must then
 * cache.
 */
final class CopyPlanner {
  /** An order is copied from this fraction of all lookups on, and dropped below a tenth of it. */
  private static final double MIN_ORDER_FRACTION = 0.01;

  /** What is left of one lookup after about four half-lives. */
  private static final double MIN_LOOKUP_COUNT = 0.05;

  /** A plan grows only into this fraction of the budget, so that it does not soon shrink again. */
  private static final double ADMISSION_FRACTION = 0.9;

  /** How much denser than a copied chunk, beyond the sampling error, another one must be. */
  private static final double REPLACEMENT_RATIO = 1.25;

  /** The lexicon shards that one set of replicas owns, which come in the same files. */
  record LexiconGroup(List<Span> spans, long byteCount) {}

  private final List<DemandTable.Chunk> chunks;
  private final SpanSet copied;
  private final Cell cell;
  private final RangeMap rangeMap;
  private final List<LexiconGroup> groups;
  private final CopyPlan previous;
  private final long budgetBytes;

  /** {@code allChunks} are measured, and {@code groups} are in the same order on every node. */
  CopyPlanner(
      List<DemandTable.Chunk> allChunks,
      List<LexiconGroup> groups,
      RangeMap rangeMap,
      Cell cell,
      CopyPlan previous,
      long budgetBytes) {
    this.groups = groups;
    this.rangeMap = rangeMap;
    this.cell = cell;
    this.previous = previous;
    this.budgetBytes = budgetBytes;
    copied = previous.statements();
    chunks = selectUsedOrders(allChunks);
  }

  /** {@code random} orders equally useful chunks, so that nodes fetch from different replicas. */
  CopyPlan createPlan(RandomGenerator random) {
    long lexiconBytes = sumLexiconBytes();
    long demandedBytes = sumBytes(chunks.stream().filter(CopyPlanner::isDemanded).toList());
    int maximumShareCount = cell.getMaximumShareCount();
    int shareCount = 1;
    while (shareCount <= maximumShareCount
        && demandedBytes + lexiconBytes / shareCount > getLimit(shareCount)) {
      shareCount *= 2;
    }
    if (shareCount <= maximumShareCount) {
      return fillBudget(shareCount, false, random);
    }
    boolean sharesStatements =
        (demandedBytes + lexiconBytes) / maximumShareCount <= getLimit(maximumShareCount) * 2 / 3;
    boolean sharesLexicon =
        sharesStatements || lexiconBytes / maximumShareCount <= getLimit(maximumShareCount) / 3;
    return fillBudget(sharesLexicon ? maximumShareCount : 0, sharesStatements, random);
  }

  private long getLimit(int shareCount) {
    boolean isGrowth =
        previous.lexiconShareCount() == 0 || shareCount < previous.lexiconShareCount();
    return isGrowth ? (long) (budgetBytes * ADMISSION_FRACTION) : budgetBytes;
  }

  private CopyPlan fillBudget(int shareCount, boolean sharesStatements, RandomGenerator random) {
    List<Span> lexicon = new ArrayList<>();
    long remainingBytes = budgetBytes;
    for (int index = 0; index < groups.size() && shareCount > 0; index++) {
      if (cell.isOwnShare(index, shareCount)) {
        lexicon.addAll(groups.get(index).spans());
        remainingBytes -= groups.get(index).byteCount();
      }
    }
    double termBytesPerSpoByte = shareCount == 1 ? 0 : estimateTermBytesPerSpoByte();
    List<DemandTable.Chunk> candidates = new ArrayList<>(chunks);
    Collections.shuffle(candidates, random);
    candidates.sort(
        Comparator.comparing(
                (DemandTable.Chunk chunk) -> !(sharesStatements && isOwnShare(chunk, shareCount)))
            .thenComparing(chunk -> !isDemanded(chunk))
            .thenComparingDouble(chunk -> -computeDensity(chunk, termBytesPerSpoByte)));
    // A chunk without lookups is worth copying only if that makes its whole order local.
    boolean isComplete = sumBytes(chunks) <= remainingBytes;
    List<DemandTable.Chunk> chosen = new ArrayList<>();
    for (DemandTable.Chunk chunk : candidates) {
      if (chunk.byteCount() <= remainingBytes && (isComplete || isDemanded(chunk))) {
        chosen.add(chunk);
        remainingBytes -= chunk.byteCount();
      }
    }
    List<Span> spans = chosen.stream().map(DemandTable.Chunk::span).toList();
    return new CopyPlan(
        spans,
        SpanSet.of(spans),
        (int) chosen.stream().filter(CopyPlanner::isDemanded).count(),
        SpanSet.of(lexicon),
        shareCount,
        budgetBytes - sumBytes(chosen),
        isComplete && shareCount == 1);
  }

  /** Shares consist of whole ranges, because the members cut their chunks differently. */
  private boolean isOwnShare(DemandTable.Chunk chunk, int shareCount) {
    Key start =
        rangeMap.findRange(chunk.span().keyspace(), chunk.span().getStart()).span().getStart();
    return isDemanded(chunk)
        && cell.isOwnShare(HashCommon.murmurHash3(Arrays.hashCode(start.toArray())), shareCount);
  }

  /** Lookups arrive at random, so a count is uncertain by about its square root. */
  private double computeDensity(DemandTable.Chunk chunk, double termBytesPerSpoByte) {
    double count = chunk.lookupCount();
    double adjustedCount =
        copied.contains(chunk.span()) ? (count + 2 * Math.sqrt(count)) * REPLACEMENT_RATIO : count;
    double byteFactor = chunk.span().keyspace() == Keyspace.SPO ? 1 + termBytesPerSpoByte : 1;
    return adjustedCount / (byteFactor * (double) Math.max(1, chunk.byteCount()));
  }

  private double estimateTermBytesPerSpoByte() {
    long spoBytes =
        sumBytes(chunks.stream().filter(chunk -> chunk.span().keyspace() == Keyspace.SPO).toList());
    return (double) sumLexiconBytes() / Math.max(1, spoBytes);
  }

  private long sumLexiconBytes() {
    return groups.stream().mapToLong(LexiconGroup::byteCount).sum();
  }

  private List<DemandTable.Chunk> selectUsedOrders(List<DemandTable.Chunk> allChunks) {
    Map<Keyspace, Double> countsByOrder = new EnumMap<>(Keyspace.class);
    allChunks.forEach(
        chunk -> countsByOrder.merge(chunk.span().keyspace(), chunk.lookupCount(), Double::sum));
    double minimumCount =
        MIN_ORDER_FRACTION * allChunks.stream().mapToDouble(DemandTable.Chunk::lookupCount).sum();
    countsByOrder
        .entrySet()
        .removeIf(entry ->
            entry.getValue()
                < minimumCount / (copied.intersect(Span.ofAll(entry.getKey())).isEmpty() ? 1 : 10));
    return allChunks.stream()
        .filter(chunk -> countsByOrder.containsKey(chunk.span().keyspace()))
        .toList();
  }

  private static boolean isDemanded(DemandTable.Chunk chunk) {
    return chunk.lookupCount() >= MIN_LOOKUP_COUNT;
  }

  private static long sumBytes(List<DemandTable.Chunk> chunks) {
    return chunks.stream().mapToLong(DemandTable.Chunk::byteCount).sum();
  }
}
