package org.nunatak.sparql.browse;

import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermNodes;

/**
 * Keeps the best suggestions among the readable values of one column. The result depends only on
 * their IRIs. The IDs of one template ascend by length and then by text, as the suggestions do, so
 * most of them need not be read. Not thread-safe.
 */
final class MatchCollector {
  /** Matches without a template have no such order, so any more of them give no suggestion. */
  private static final int MAX_UNNUMBERED_MATCH_COUNT = 65_536;

  private final VocabularyColumn column;
  private final SnapshotTerms terms;
  private final CompletionRequest request;
  private final NavigableSet<String> suggestions;
  private int unnumberedMatchCount;
  private long nextId;
  private int templateIndex = -1;

  /** The number of suggestions that no later IRI of the current template can displace. */
  private int finalSuggestionCount;

  MatchCollector(VocabularyColumn column, SnapshotTerms terms, CompletionRequest request) {
    this.column = column;
    this.terms = terms;
    this.request = request;
    suggestions = new TreeSet<>(request.pattern().createComparator());
  }

  VocabularyColumn getColumn() {
    return column;
  }

  /** Adds ascending {@code ids}, none of which was added before. */
  void addValues(long[] ids) {
    if (ids.length > 0 && ids[0] < nextId) {
      templateIndex = -1;
    }
    nextId = 0;
    terms.visitTerms(
        ids,
        (node, index) -> {
          if (ids[index] >= nextId) {
            nextId = addValue(ids[index], node);
          }
        });
  }

  /** Returns the least ID after those of the last {@link #addValues} that can change the result. */
  long getNextId() {
    return nextId;
  }

  boolean exceedsLimit() {
    return unnumberedMatchCount > MAX_UNNUMBERED_MATCH_COUNT;
  }

  Stream<String> streamSuggestions() {
    return exceedsLimit() ? Stream.empty() : suggestions.stream();
  }

  /** Returns the next ID to read. */
  private long addValue(long id, Node node) {
    String iri = node.getURI();
    boolean isMatch = request.pattern().matchesIri(iri);
    if (isMatch
        && suggestions.add(request.getSuggestion(iri))
        && suggestions.size() > request.limit()) {
      suggestions.pollLast();
    }
    if (!TermIds.isTemplated(id)) {
      unnumberedMatchCount += isMatch && !hasNumber(node) ? 1 : 0;
      return id + 1;
    }
    if (templateIndex != IriTemplates.getTemplateIndex(id)) {
      templateIndex = IriTemplates.getTemplateIndex(id);
      finalSuggestionCount = 0;
    }
    long endId = IriTemplates.getFirstId(templateIndex + 1L);
    if (!isMatch) {
      return id + Math.min(request.pattern().computeDistanceToMatch(iri), endId - id);
    }
    finalSuggestionCount += request.pattern().precedesHigherNumbers(iri) ? 1 : 0;
    return request.isForNamespaces() || finalSuggestionCount >= request.limit() ? endId : id + 1;
  }

  /** A numbered IRI has no template once there are too many, and hidden graphs count for that. */
  private static boolean hasNumber(Node iri) {
    byte[] term = TermNodes.toBytes(iri);
    return IriTemplates.findNumberStart(term, 0, term.length) >= 0;
  }
}
