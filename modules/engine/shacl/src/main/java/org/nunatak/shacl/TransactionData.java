package org.nunatak.shacl;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.dictionary.EarlyLookup;
import org.nunatak.gateway.dictionary.NewTermFinder;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.gateway.dictionary.TermResolver;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Placeholders;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * The statements of a snapshot after a transaction. Its new terms keep their placeholders as IDs.
 */
final class TransactionData implements DataSource, SampleSource {
  private static final int BYTES_PER_CHANGE = 512;
  private static final int SMALL_TERM_COUNT = 1024;
  private static final int SMALL_TERM_BYTES = 64 << 10;

  final Set<Key> adds;

  /** Without the quads that are added again. */
  final Set<Key> retractions;

  /** The terms of a small transaction. */
  final Map<Long, Node> nodesById = new HashMap<>();

  private final ClusterData base;
  private final @Nullable EarlyLookup earlyLookup;
  private final ListMultimap<Key, Key> addsByPattern = ArrayListMultimap.create();

  TransactionData(
      ClusterData base,
      Transaction transaction,
      @Nullable EarlyLookup earlyLookup,
      Collection<ShapeModel> models,
      MemoryAccount memory) {
    this.base = base;
    this.earlyLookup = earlyLookup;
    long[] quads = Longs.concat(transaction.adds(), transaction.retractions());
    memory.reserveBytes((long) quads.length / IndexOrder.COLUMN_COUNT * BYTES_PER_CHANGE);
    long[] ids =
        resolveTerms(
            transaction.terms(),
            Arrays.stream(quads).filter(id -> id > 0).distinct().toArray(),
            models);
    adds = new LinkedHashSet<>(DataSource.listQuads(Placeholders.resolve(transaction.adds(), ids)));
    retractions =
        new LinkedHashSet<>(
            DataSource.listQuads(Placeholders.resolve(transaction.retractions(), ids)));
    retractions.removeAll(adds);
    boolean readsAllGraphs = models.stream().anyMatch(model -> !model.references.isEmpty());
    adds.forEach(quad ->
        (readsAllGraphs ? DataSource.listPatternsOfAllGraphs(quad) : DataSource.listPatterns(quad))
            .forEach(pattern -> addsByPattern.put(pattern, quad)));
  }

  /**
   * Returns one ID or placeholder for all occurrences of each term. A term that is absent at the
   * snapshot may still be among {@code usedIds} or the constants of a model, which can be newer.
   */
  private long[] resolveTerms(TermBatch terms, long[] usedIds, Collection<ShapeModel> models) {
    TermResolver resolver = base.gateway().getTermResolver();
    RequestDictionary dictionary = new RequestDictionary(resolver, base.deadline());
    if (terms.getCount() + usedIds.length > SMALL_TERM_COUNT
        || terms.getByteCount() > SMALL_TERM_BYTES) {
      return dictionary.internTerms(terms);
    }
    CompletableFuture<long[]> lookup = findIds(terms);
    TermBatch usedTerms = dictionary.getTerms(usedIds, usedIds.length, SMALL_TERM_BYTES);
    if (usedTerms.getCount() < usedIds.length) {
      return dictionary.internTerms(terms);
    }
    Map<Node, Long> idsByNode = new HashMap<>();
    for (int index = 0; index < usedIds.length; index++) {
      idsByNode.put(usedTerms.getNode(index), usedIds[index]);
    }
    long[] ids = Futures.await(lookup, base.deadline());
    for (int index = 0; index < ids.length; index++) {
      long foundId = ids[index] != TermIds.UNBOUND ? ids[index] : Placeholders.create(index);
      ids[index] =
          idsByNode.computeIfAbsent(
              terms.getNode(index),
              node ->
                  foundId > 0
                      ? foundId
                      : models.stream()
                          .flatMap(model -> Stream.ofNullable(model.findId(node)))
                          .findAny()
                          .orElse(foundId));
    }
    idsByNode.forEach((node, id) -> nodesById.put(id, node));
    return ids;
  }

  /**
   * Shares the commit's own lookup, unless that is too old to prove a term absent at the snapshot.
   */
  private CompletableFuture<long[]> findIds(TermBatch terms) {
    if (earlyLookup != null && earlyLookup.terms().equals(terms)) {
      NewTermFinder.Result result = Futures.await(earlyLookup.result(), base.deadline());
      if (result.newTerms() == null
          || (result.newTerms().lookupPosition() >= base.timestamp()
              && !result.newTerms().hasUncheckedTerms())) {
        return CompletableFuture.completedFuture(
            Arrays.stream(Placeholders.resolve(earlyLookup.encoding().ids(), result.ids()))
                .map(id -> Math.max(id, TermIds.UNBOUND))
                .toArray());
      }
    }
    return base.gateway().getTermResolver().findIds(terms, base.timestamp());
  }

  /** Returns whether a named graph has no statements. */
  boolean isGraphEmpty(long graphId) {
    return adds.stream().noneMatch(quad -> quad.fourth() == graphId)
        && base.isGraphEmpty(graphId, retractions);
  }

  /** Returns patterns that cover the changed graphs. Requires that their names have IDs. */
  long[] listGraphPatterns() {
    PatternSet patterns = PatternSet.createScope();
    Stream.concat(adds.stream(), retractions.stream())
        .forEach(quad -> patterns.addPattern(DataSource.createGraphPattern(quad.fourth()), 0));
    return patterns.toArray();
  }

  @Override
  public void readMatches(Map<Key, Set<Key>> quadsByPattern, MemoryAccount memory) {
    base.readMatches(quadsByPattern, memory);
    quadsByPattern.forEach((pattern, quads) -> {
      quads.removeIf(retractions::contains);
      quads.addAll(addsByPattern.get(pattern));
    });
  }

  @Override
  public Map<Key, Sample> readSamples(Collection<Key> patterns, MemoryAccount memory) {
    Map<Key, Set<Key>> quadsByPattern = new HashMap<>();
    patterns.forEach(pattern -> quadsByPattern.put(pattern, new HashSet<>()));
    Set<Key> incompletePatterns = base.readFirstMatches(quadsByPattern, memory);
    Map<Key, Sample> samples = new HashMap<>();
    quadsByPattern.forEach((pattern, quads) -> {
      quads.removeIf(retractions::contains);
      samples.put(
          pattern,
          new Sample(quads, addsByPattern.get(pattern), !incompletePatterns.contains(pattern)));
    });
    return samples;
  }

  @Override
  public void readTerms(long[] ids, MemoryAccount memory, BiConsumer<Long, Node> consumer) {
    base.readTerms(ids, memory, consumer);
  }
}
