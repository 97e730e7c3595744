package org.nunatak.sparql.browse;

import com.google.common.base.Suppliers;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.jena.vocabulary.OWL2;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.RDFS;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.GraphScope;
import org.nunatak.query.access.GraphSet;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.text.TextSearch;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/**
 * One search for the predicates or classes that match a pattern. It seeks from each distinct value
 * of the POS order to the next. If there are over {@link #VALUE_LIMIT}, the text index selects the
 * values to seek, so the work does not grow with the statements or the vocabulary. The exception is
 * {@link ReadableVocabulary}.
 */
final class VocabularySearch {
  private static final int VALUE_LIMIT = 4096;

  private final BoundedScanner scanner;
  private final SnapshotTerms terms;
  private final CompletionRequest request;
  private final IriPattern pattern;
  private final VocabularyFilter filter;
  private final Supplier<RangeSet<Long>> candidateIds;

  /** Present if the result must be complete. */
  private final @Nullable ReadableVocabulary readableVocabulary;

  VocabularySearch(
      BoundedScanner scanner,
      StatementSource readableSource,
      SnapshotTerms terms,
      TextSearch textSearch,
      GraphScope readableGraphs,
      CompletionRequest request) {
    this.scanner = scanner;
    this.terms = terms;
    this.request = request;
    pattern = request.pattern();
    filter = new VocabularyFilter(scanner, terms, readableGraphs);
    candidateIds =
        Suppliers.memoize(() ->
            readableGraphs.allowsStorageOrder()
                ? pattern.findCandidateIds(textSearch, terms, VALUE_LIMIT)
                : pattern.findAllCandidateIds(textSearch, terms, VALUE_LIMIT));
    readableVocabulary =
        readableGraphs.allowsStorageOrder() ? null : openVocabulary(readableSource);
  }

  private ReadableVocabulary openVocabulary(StatementSource readableSource) {
    GraphSet graphs = filter.findReadableGraphs();
    return new ReadableVocabulary(
        new BoundedScanner(readableSource, graphs, scanner.deadline()),
        VocabularyFilter.findGraphIntervals(graphs));
  }

  /** Returns the columns of the classes that have an instance or a declaration. */
  Stream<VocabularyColumn> findClassColumns() {
    long[] ids = terms.findIds(List.of(RDF.Nodes.type, OWL2.Class.asNode(), RDFS.Nodes.Class));
    return Stream.of(
        new VocabularyColumn(ids[0]),
        new VocabularyColumn(ids[0], ids[1]),
        new VocabularyColumn(ids[0], ids[2]));
  }

  /** Returns suggestions that include the best ones, in no order and some more than once. */
  Stream<String> findSuggestions(Stream<VocabularyColumn> columns) {
    if (readableVocabulary == null) {
      return columns.flatMap(this::findIris).map(request::getSuggestion);
    }
    List<MatchCollector> collectors =
        columns.map(column -> new MatchCollector(column, terms, request)).toList();
    readableVocabulary.collectMatches(collectors, this::findAllCandidateIds);
    return collectors.stream().flatMap(MatchCollector::streamSuggestions);
  }

  /** Matching a small column first avoids reading the hidden statements of its other values. */
  private RangeSet<Long> findAllCandidateIds(VocabularyColumn column) {
    List<Key> heads = readHeads(column, IriPattern.ALL_IRI_IDS);
    return heads.size() < VALUE_LIMIT ? selectMatchingIds(column, heads) : candidateIds.get();
  }

  private Stream<String> findIris(VocabularyColumn column) {
    List<Key> firstHeads = readHeads(column, IriPattern.ALL_IRI_IDS);
    Map<Key, String> matches = selectMatches(column, firstHeads);
    if (firstHeads.size() == VALUE_LIMIT) {
      matches.putAll(selectMatches(column, readHeads(column, candidateIds.get())));
      matches.putAll(selectMatches(column, readHeads(column, findSampledIds(column))));
    }
    var readableIds = filter.selectValues(column, List.copyOf(matches.keySet()));
    matches.keySet().removeIf(head -> !readableIds.contains(column.getValue(head)));
    return matches.values().stream();
  }

  /** The first values may all be hidden, so the readable graphs supply candidates too. */
  private RangeSet<Long> findSampledIds(VocabularyColumn column) {
    return selectMatchingIds(column, filter.streamSampledKeys(column).limit(VALUE_LIMIT).toList());
  }

  private RangeSet<Long> selectMatchingIds(VocabularyColumn column, List<Key> heads) {
    RangeSet<Long> ids = TreeRangeSet.create();
    selectMatches(column, heads).keySet().stream()
        .map(column::getValue)
        .forEach(id -> ids.add(Range.closedOpen(id, id + 1)));
    return ids;
  }

  private List<Key> readHeads(VocabularyColumn column, RangeSet<Long> ids) {
    List<KeyInterval> intervals = column.streamIntervals(ids).limit(VALUE_LIMIT).toList();
    return scanner.readRunHeads(IndexOrder.POS, intervals, column.getRunColumnCount(), VALUE_LIMIT);
  }

  private Map<Key, String> selectMatches(VocabularyColumn column, List<Key> heads) {
    Map<Key, String> matches = new HashMap<>();
    terms.visitTerms(
        heads.stream().mapToLong(column::getValue).toArray(),
        (node, index) -> {
          if (pattern.matchesIri(node.getURI())) {
            matches.put(heads.get(index), node.getURI());
          }
        });
    return matches;
  }
}
