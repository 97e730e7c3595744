package org.nunatak.query;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.commit.ReadKeys;
import org.nunatak.protocol.ChangeWindow;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Placeholders;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.access.RecordingSource;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Patterns;
import org.nunatak.query.execution.Bindings;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/**
 * Collects patterns, as in a {@link PatternSet}, that cover every statement whose presence or
 * absence has affected the queries of one request. Those run one at a time. Thread-safe.
 *
 * <p>The triple patterns of a query's algebra are such a cover, however the query runs. They are
 * narrowed to its lookups of key prefixes and of terms that the store lacks, unless those are too
 * many or {@link #recordUnobservedReads} was called. Of too many lookups, an update still keeps the
 * subjects and objects.
 */
public final class ReadRecorder implements RecordingSource.Listener {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;
  private static final int PATTERN_LIMIT = 1 << 12;

  /** The most lookups of one query, including repeated ones. */
  private static final int LOOKUP_LIMIT = 2 * PATTERN_LIMIT;

  private static final int TERM_BYTE_LIMIT = 64 << 10;

  /** A triple pattern in a dataset of more graphs counts as reading all graphs. */
  private static final int GRAPH_LIMIT = 16;

  /** The most pairs of a triple pattern and a lookup that are intersected. */
  private static final long PAIR_LIMIT = 1 << 20;

  /** {@code patterns} hold {@link Placeholders} for {@code terms}, which had no ID. */
  public record Reads(long[] patterns, TermBatch terms) {}

  /** The reads of one query, whose {@code lookups} are null if it may have read any match. */
  private record QueryReads(List<long[]> triplePatterns, @Nullable LongArrayList lookups) {
    /** Tests the intersections of {@code triplePattern} with the lookups until one passes. */
    boolean anyLookupMatches(long[] triplePattern, Predicate<long[]> test) {
      if (lookups == null) {
        return test.test(triplePattern);
      }
      long[] intersection = new long[WIDTH];
      for (int offset = 0; offset < lookups.size(); offset += WIDTH) {
        lookups.getElements(offset, intersection, 0, WIDTH);
        if (intersectPatterns(intersection, triplePattern) && test.test(intersection)) {
          return true;
        }
      }
      return false;
    }

    boolean mayBeChanged(Predicate<long[]> mayChange) {
      for (long[] triplePattern : triplePatterns) {
        if (mayChange.test(triplePattern) && anyLookupMatches(triplePattern, mayChange)) {
          return true;
        }
      }
      return false;
    }

    boolean exceedsPatternLimit() {
      long pairCount = (long) countLookups() * triplePatterns.size();
      if (pairCount <= PATTERN_LIMIT || pairCount > PAIR_LIMIT) {
        return pairCount > PAIR_LIMIT;
      }
      PatternSet intersections = new PatternSet(Integer.MAX_VALUE);
      return triplePatterns.stream()
          .anyMatch(triplePattern ->
              anyLookupMatches(
                  triplePattern,
                  intersection -> {
                    intersections.addPattern(intersection, 0);
                    return intersections.getPatternCount() > PATTERN_LIMIT;
                  }));
    }

    int countLookups() {
      return lookups == null ? 0 : lookups.size() / WIDTH;
    }
  }

  private static final QueryReads NO_READS = new QueryReads(List.of(), null);

  private final @Nullable Runnable largeQueryListener;
  private final PatternSet patterns = new PatternSet(PATTERN_LIMIT);
  private final TermBatchBuilder absentTerms = new TermBatchBuilder(0, 0);
  private final Map<ByteBuffer, Long> placeholdersByTerm = new HashMap<>();

  /** Not yet in {@link #patterns}, because most requests have one query and never need those. */
  private QueryReads lastQuery = NO_READS;

  /** The triple patterns of the current query, from its start. */
  private @Nullable List<long[]> triplePatterns;

  /** The lookups of the current query, or null if it may have read anything. */
  private @Nullable LongArrayList lookups = new LongArrayList();

  /** Takes the lookups of an update beyond the limits. */
  private @Nullable LookupKeys keys;

  /** The triple patterns of the queries that have lookups in {@link #keys}. */
  private final PatternSet keyedPatterns = new PatternSet(PATTERN_LIMIT);

  private boolean hasQueryKeys;

  /** Creates a recorder that keeps the keys of many lookups in {@code memory}. */
  public static ReadRecorder createForUpdate(MemoryAccount memory) {
    ReadRecorder recorder = new ReadRecorder();
    recorder.keys = new LookupKeys(memory);
    return recorder;
  }

  public ReadRecorder() {
    largeQueryListener = null;
  }

  /**
   * Creates a recorder that calls {@code largeQueryListener} as soon as a started query counts as
   * reading all matches of its triple patterns. The listener may block, and may fail the query.
   */
  public ReadRecorder(Runnable largeQueryListener) {
    this.largeQueryListener = largeQueryListener;
  }

  @Override
  public boolean recordPrefixes(IndexOrder order, Prefixes prefixes) {
    boolean isRecorded = tryAddPrefixes(order, prefixes);
    if (!isRecorded) {
      recordUnobservedReads();
    }
    return isRecorded;
  }

  private synchronized boolean tryAddPrefixes(IndexOrder order, Prefixes prefixes) {
    if (lookups == null) {
      return false;
    }
    boolean exceedsLimit = lookups.size() / WIDTH + prefixes.count() > LOOKUP_LIMIT;
    if (exceedsLimit && keys == null) {
      return false;
    }
    if (exceedsLimit && !hasQueryKeys) {
      moveLookupsToKeys();
    }
    long[] pattern = PatternSet.createUniversalPattern();
    for (int index = 0; index < prefixes.count(); index++) {
      boolean hasLocalId = false;
      for (int column = 0; column < prefixes.length(); column++) {
        long id = prefixes.columns()[column][index];
        pattern[order.getQuadColumn(column)] = id;
        hasLocalId |= TermIds.isLocal(id);
      }
      // A local ID stands for a term that tryAddAbsentTerm has seen.
      if (!hasLocalId && !(hasQueryKeys && requireNonNull(keys).tryAddLookup(pattern))) {
        if (lookups.size() / WIDTH >= LOOKUP_LIMIT) {
          return false;
        }
        lookups.addElements(lookups.size(), pattern);
      }
    }
    return true;
  }

  private void moveLookupsToKeys() {
    hasQueryKeys = true;
    LongArrayList remainder = requireNonNull(lookups);
    long[] all = remainder.toLongArray();
    remainder.clear();
    for (int offset = 0; offset < all.length; offset += WIDTH) {
      long[] lookup = Arrays.copyOfRange(all, offset, offset + WIDTH);
      if (!requireNonNull(keys).tryAddLookup(lookup)) {
        remainder.addElements(remainder.size(), lookup);
      }
    }
  }

  /**
   * Returns whether stages would make the current query of an update depend on every statement,
   * although its lookups may not.
   */
  synchronized boolean needsObservedReads() {
    return keys != null
        && lookups != null
        && triplePatterns != null
        && triplePatterns.size() > 1
        && triplePatterns.stream()
            .anyMatch(pattern -> (PatternSet.getBoundMask(pattern, 0) & ~PatternSet.GRAPH) == 0);
  }

  /**
   * Records those {@code terms} whose {@code ids} are 0: the query assumes that no statement has
   * them.
   */
  public void recordAbsentTerms(TermBatch terms, long[] ids) {
    for (int index = 0; index < ids.length; index++) {
      if (ids[index] == TermIds.UNBOUND && !tryAddAbsentTerm(terms, index)) {
        recordUnobservedReads();
        return;
      }
    }
  }

  private synchronized boolean tryAddAbsentTerm(TermBatch terms, int index) {
    if (lookups == null || lookups.size() / WIDTH > LOOKUP_LIMIT) {
      return false;
    }
    long placeholder = findPlaceholder(terms, index);
    TermKind kind = TermBytes.getKind(terms.data()[terms.getStart(index)]);
    for (int column = 0; column < WIDTH; column++) {
      if (column == Pattern.Quad.OBJECT || kind == TermKind.IRI || kind == TermKind.BLANK) {
        long[] pattern = PatternSet.createUniversalPattern();
        pattern[column] = placeholder;
        lookups.addElements(lookups.size(), pattern);
      }
    }
    return true;
  }

  /** Records that the current query reads other than through its source and its dictionary. */
  public void recordUnobservedReads() {
    boolean isNewlyLarge;
    synchronized (this) {
      isNewlyLarge = lookups != null && triplePatterns != null;
      lookups = null;
    }
    if (isNewlyLarge && largeQueryListener != null) {
      largeQueryListener.run();
    }
  }

  /** Records that the current query is too expensive to be found invalid only at its end. */
  void recordExpensivePlan() {
    if (largeQueryListener != null) {
      recordUnobservedReads();
    }
  }

  /** Records reads of all matches of {@code readPatterns}, for which no query runs. */
  public synchronized void recordPatterns(long[] readPatterns) {
    patterns.addPatterns(readPatterns);
  }

  /**
   * Records that no statement has those {@code terms} whose {@code ids} are 0 as its predicate or
   * object, for which no query runs.
   */
  public synchronized void recordAbsentVocabulary(TermBatch terms, long[] ids) {
    for (int index = 0; index < ids.length; index++) {
      if (ids[index] == TermIds.UNBOUND) {
        long placeholder = findPlaceholder(terms, index);
        addColumnPattern(Pattern.Quad.PREDICATE, placeholder);
        addColumnPattern(Pattern.Quad.OBJECT, placeholder);
      }
    }
  }

  /** Records a read of all statements of a subject that has no ID, for which no query runs. */
  public synchronized void recordAbsentSubject(long localId, QueryTerms terms) {
    addColumnPattern(Pattern.Quad.SUBJECT, replaceLocalId(localId, terms));
  }

  private void addColumnPattern(int column, long value) {
    long[] pattern = PatternSet.createUniversalPattern();
    pattern[column] = value;
    patterns.addPatterns(pattern);
  }

  /** Starts to run the current query, which may already have looked up its constants. */
  void startQuery(LogicalQuery query, Bindings bindings) {
    boolean isLarge;
    synchronized (this) {
      triplePatterns = listTriplePatterns(query, bindings);
      isLarge = lookups == null;
    }
    if (isLarge && largeQueryListener != null) {
      largeQueryListener.run();
    }
  }

  synchronized void finishQuery() {
    mergeLastQuery();
    lastQuery = new QueryReads(requireNonNull(triplePatterns), lookups);
    if (keys != null && lookups != null && !hasQueryKeys && lastQuery.exceedsPatternLimit()) {
      moveLookupsToKeys();
    }
    if (hasQueryKeys) {
      lastQuery.triplePatterns().forEach(keyedPatterns::addPatterns);
    }
    hasQueryKeys = false;
    triplePatterns = null;
    lookups = new LongArrayList();
  }

  private void mergeLastQuery() {
    QueryReads reads =
        (long) lastQuery.countLookups() * lastQuery.triplePatterns().size() > PAIR_LIMIT
            ? new QueryReads(lastQuery.triplePatterns(), null)
            : lastQuery;
    for (long[] triplePattern : reads.triplePatterns()) {
      var _ =
          reads.anyLookupMatches(
              triplePattern,
              intersection -> {
                patterns.addPattern(intersection, 0);
                return false;
              });
    }
    lastQuery = NO_READS;
  }

  /** Returns a measure of the time that {@link #mayBeAffected} can take. */
  public synchronized int countReads() {
    return patterns.getPatternCount() + lastQuery.countLookups();
  }

  /** Returns false if none of the reads so far can have another result after {@code changes}. */
  public synchronized boolean mayBeAffected(ChangeWindow changes) {
    if (changes.isEmpty()) {
      return false;
    }
    TermBatch terms = absentTerms.buildView();
    Predicate<long[]> mayChange = tested -> changes.mayChangePatterns(tested, terms);
    List<long[]> currentPatterns =
        triplePatterns == null ? List.of(PatternSet.createUniversalPattern()) : triplePatterns;
    return lastQuery.mayBeChanged(mayChange)
        || new QueryReads(currentPatterns, lookups).mayBeChanged(mayChange)
        || (patterns.getPatternCount() > 0 && mayChange.test(patterns.toArray()));
  }

  /** Returns the keys that narrow {@code reads}, the current result of {@link #getReads}. */
  public synchronized @Nullable ReadKeys getKeys(Reads reads) {
    return keys == null || keyedPatterns.getPatternCount() == 0
        ? null
        : keys.createKeys(reads.patterns().length - keyedPatterns.toArray().length);
  }

  /** Returns the reads of all finished queries. */
  public synchronized Reads getReads() {
    mergeLastQuery();
    long[] result = Longs.concat(patterns.toArray(), keyedPatterns.toArray());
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

  /**
   * Narrows {@code lookup} to {@code pattern}, or returns false if they are disjoint. A placeholder
   * differs from every ID that the query has seen.
   */
  private static boolean intersectPatterns(long[] lookup, long[] pattern) {
    for (int column = 0; column < WIDTH; column++) {
      if (lookup[column] == PatternSet.WILDCARD) {
        lookup[column] = pattern[column];
      } else if (pattern[column] != PatternSet.WILDCARD && pattern[column] != lookup[column]) {
        return false;
      }
    }
    return true;
  }

  private List<long[]> listTriplePatterns(LogicalQuery query, Bindings bindings) {
    List<long[]> result = new ArrayList<>();
    listReadOperands(query).forEach(operands -> addTriplePattern(operands, bindings, result));
    return result;
  }

  /** Returns the operands of triple patterns that cover all reads of {@code query}. */
  private static List<int[]> listReadOperands(LogicalQuery query) {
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
                Pattern.SpoolScan _,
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
