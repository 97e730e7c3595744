package org.nunatak.query;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Placeholders;
import org.nunatak.query.access.RecordingSource;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Patterns;
import org.nunatak.query.execution.Bindings;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/**
 * Collects patterns, as in a {@link PatternSet}, that cover every statement whose presence or
 * absence has affected the queries of one transaction. Those run one at a time. Thread-safe.
 *
 * <p>The triple patterns of a query's algebra are such a cover, however the query runs. They are
 * narrowed to its lookups of key prefixes and of terms that the store lacks, unless those are too
 * many or {@link #recordUnobservedReads} was called.
 */
public final class ReadRecorder implements RecordingSource.Listener {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;
  private static final int PATTERN_LIMIT = 1 << 12;
  private static final int TERM_BYTE_LIMIT = 64 << 10;

  /** A triple pattern in a dataset of more graphs counts as reading all graphs. */
  private static final int GRAPH_LIMIT = 16;

  /** The most pairs of a triple pattern and a lookup that are intersected. */
  private static final long PAIR_LIMIT = 1 << 20;

  /** {@code patterns} hold {@link Placeholders} for {@code terms}, which had no ID. */
  public record Reads(long[] patterns, TermBatch terms) {}

  private final PatternSet patterns = new PatternSet(PATTERN_LIMIT);
  private final TermBatchBuilder absentTerms = new TermBatchBuilder(0, 0);
  private final Map<ByteBuffer, Long> placeholdersByTerm = new HashMap<>();

  /** The lookups of the current query, or null if it may have read anything. */
  private @Nullable Set<Key> lookups = new LinkedHashSet<>();

  @Override
  public synchronized boolean recordLookup(long[] pattern) {
    // A local ID stands for a term that recordAbsentTerm has seen.
    if (lookups != null && Arrays.stream(pattern).noneMatch(TermIds::isLocal)) {
      lookups.add(Key.of(pattern, 0));
      if (lookups.size() > PATTERN_LIMIT) {
        recordUnobservedReads();
      }
    }
    return lookups != null;
  }

  /**
   * Records those {@code terms} whose {@code ids} are 0: the query assumes that no statement has
   * them.
   */
  public void recordAbsentTerms(TermBatch terms, long[] ids) {
    for (int index = 0; index < ids.length; index++) {
      if (ids[index] == TermIds.UNBOUND) {
        recordAbsentTerm(terms, index);
      }
    }
  }

  private synchronized void recordAbsentTerm(TermBatch terms, int index) {
    if (lookups == null) {
      return;
    }
    long placeholder = findPlaceholder(terms, index);
    TermKind kind = TermBytes.getKind(terms.data()[terms.getStart(index)]);
    for (int column = 0; column < WIDTH; column++) {
      if (column == Pattern.Quad.OBJECT || kind == TermKind.IRI || kind == TermKind.BLANK) {
        long[] pattern = PatternSet.createUniversalPattern();
        pattern[column] = placeholder;
        recordLookup(pattern);
      }
    }
  }

  /** Records that the current query reads other than through its source and its dictionary. */
  public synchronized void recordUnobservedReads() {
    lookups = null;
  }

  /** Records a read of all statements of a subject that has no ID, for which no query runs. */
  public synchronized void recordAbsentSubject(long localId, QueryTerms terms) {
    long[] pattern = PatternSet.createUniversalPattern();
    pattern[Pattern.Quad.SUBJECT] = replaceLocalId(localId, terms);
    patterns.addPatterns(pattern);
  }

  /** Ends the current query, whose local IDs must still be valid. */
  synchronized void finishQuery(LogicalQuery query, Bindings bindings) {
    List<long[]> triplePatterns = listTriplePatterns(query, bindings);
    if (lookups == null || (long) lookups.size() * triplePatterns.size() > PAIR_LIMIT) {
      triplePatterns.forEach(patterns::addPatterns);
    } else {
      for (Key lookup : lookups) {
        triplePatterns.forEach(pattern -> addIntersection(lookup.toArray(), pattern));
      }
    }
    lookups = new LinkedHashSet<>();
  }

  /** Returns the reads of all finished queries. */
  public synchronized Reads getReads() {
    long[] result = patterns.toArray();
    if (absentTerms.getCount() == 0) {
      return new Reads(result, TermBatch.EMPTY);
    }
    LongSet usedIds = new LongOpenHashSet(result);
    TermBatch terms = absentTerms.buildView();
    TermBatchBuilder usedTerms = new TermBatchBuilder();
    long[] placeholders = new long[terms.getCount()];
    for (int index = 0; index < placeholders.length; index++) {
      if (usedIds.contains(Placeholders.create(index))) {
        placeholders[index] = Placeholders.create(usedTerms.addTerm(terms, index));
      }
    }
    return new Reads(Placeholders.resolve(result, placeholders), usedTerms.buildView());
  }

  /** Overwrites {@code lookup}. A placeholder differs from every ID that the query has seen. */
  private void addIntersection(long[] lookup, long[] pattern) {
    for (int column = 0; column < WIDTH; column++) {
      if (lookup[column] == PatternSet.WILDCARD) {
        lookup[column] = pattern[column];
      } else if (pattern[column] != PatternSet.WILDCARD && pattern[column] != lookup[column]) {
        return;
      }
    }
    patterns.addPattern(lookup, 0);
  }

  private List<long[]> listTriplePatterns(LogicalQuery query, Bindings bindings) {
    List<long[]> result = new ArrayList<>();
    listReadOperands(query).forEach(operands -> addTriplePattern(operands, bindings, result));
    return result;
  }

  /** Returns the operands of triple patterns that cover all reads of {@code query}. */
  static List<int[]> listReadOperands(LogicalQuery query) {
    List<int[]> result = new ArrayList<>();
    Patterns.visitPatterns(
        query.pattern(),
        pattern -> {
          // Without a default case, a new kind of pattern must declare what it reads.
          switch (pattern) {
            case Pattern.Quad quad -> result.add(quad.operands());
            case Pattern.GraphName name -> addGraphOperands(result, name.operand());
            case Pattern.PerGraph perGraph ->
                addGraphOperands(result, perGraph.graphSlots().toArray());
            case Pattern.Service service ->
                addGraphOperands(result, service.graphSlots().toArray());
            case Pattern.Join _,
                Pattern.LeftJoin _,
                Pattern.Union _,
                Pattern.Extend _,
                Pattern.Values _,
                Pattern.Closure _,
                Pattern.Modifier _ -> {}
          }
        });
    return result;
  }

  /** Whether a graph exists depends on all of its statements. */
  private static void addGraphOperands(List<int[]> result, int... graphs) {
    for (int graph : graphs) {
      result.add(new int[] {Operands.NONE, Operands.NONE, Operands.NONE, graph});
    }
  }

  private void addTriplePattern(int[] operands, Bindings bindings, List<long[]> result) {
    long[] pattern = PatternSet.createUniversalPattern();
    for (int column = 0; column < WIDTH; column++) {
      if (Operands.isConstant(operands[column])) {
        pattern[column] = replaceLocalId(bindings.getConstant(operands[column]), bindings.terms());
      }
    }
    int graph = operands[Pattern.Quad.GRAPH];
    long[] graphIds = bindings.getGraphs(graph).graphIds();
    if (Operands.isConstant(graph) || graphIds == null || graphIds.length > GRAPH_LIMIT) {
      result.add(pattern);
      return;
    }
    for (long graphId : graphIds) {
      pattern[Pattern.Quad.GRAPH] = replaceLocalId(graphId, bindings.terms());
      result.add(pattern.clone());
    }
  }

  private long replaceLocalId(long id, QueryTerms terms) {
    if (!TermIds.isLocal(id)) {
      return id;
    }
    TermBatch term = terms.getTerms(new long[] {id}, 1, TERM_BYTE_LIMIT);
    return term.getCount() == 0 ? PatternSet.WILDCARD : findPlaceholder(term, 0);
  }

  /** Returns a wildcard once the absent terms exceed {@link #TERM_BYTE_LIMIT}. */
  private long findPlaceholder(TermBatch terms, int index) {
    if (terms.getLength(index) > TERM_BYTE_LIMIT) {
      return PatternSet.WILDCARD;
    }
    ByteBuffer term = ByteBuffer.wrap(terms.copyTerm(index));
    return absentTerms.getSizeInBytes() + terms.getLength(index) > TERM_BYTE_LIMIT
        ? placeholdersByTerm.getOrDefault(term, PatternSet.WILDCARD)
        : placeholdersByTerm.computeIfAbsent(
            term, _ -> Placeholders.create(absentTerms.addTerm(terms, index)));
  }
}
