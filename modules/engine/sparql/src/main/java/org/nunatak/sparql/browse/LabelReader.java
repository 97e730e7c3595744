package org.nunatak.sparql.browse;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.access.RowReader;
import org.nunatak.query.access.StatementSource;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermIds;

/**
 * Chooses one label for each resource: by {@code language} first, and then by predicate. Without
 * {@code readsAllLabels}, it reads a bounded number in the order of their IDs.
 */
record LabelReader(
    StatementSource source, SnapshotTerms terms, String language, boolean readsAllLabels) {
  private static final int ROW_LIMIT = 65_536;
  private static final int LABEL_LENGTH_LIMIT = 200;
  private static final List<Node> PREDICATES =
      Stream.of(
              "http://www.w3.org/2000/01/rdf-schema#label",
              "http://www.w3.org/2004/02/skos/core#prefLabel",
              "http://purl.org/dc/terms/title",
              "http://schema.org/name",
              "https://schema.org/name",
              "http://xmlns.com/foaf/0.1/name")
          .map(NodeFactory::createURI)
          .toList();
  private static final Comparator<Label> PREFERENCE =
      Comparator.comparingInt(Label::languageRank)
          .thenComparingInt(Label::predicateRank)
          .thenComparing(Label::text);

  private record Label(int languageRank, int predicateRank, String text) {}

  /** Returns the labels of the sorted, distinct {@code ids}, by ID. */
  Map<Long, String> readLabels(long[] ids) {
    long[] predicateIds = terms.findIds(PREDICATES);
    Prefixes prefixes =
        createPrefixes(
            Arrays.stream(ids).filter(id -> !TermIds.isLiteral(id)).toArray(),
            Arrays.stream(predicateIds).filter(id -> id != TermIds.UNBOUND).sorted().toArray());
    if (prefixes.count() == 0) {
      return Map.of();
    }
    RowReader reader = source.openReader(IndexOrder.SPO);
    reader.seekPrefixes(prefixes, 0);
    long[] objectIds = new long[ROW_LIMIT];
    int[] prefixIndexes = new int[ROW_LIMIT];
    Map<Long, Label> labels = new HashMap<>();
    int rowCount;
    do {
      rowCount =
          reader.readRows(new long[][] {null, null, objectIds, null}, prefixIndexes, ROW_LIMIT);
      terms.visitTerms(
          Arrays.copyOf(objectIds, rowCount),
          (node, row) -> {
            if (node.isLiteral() && !node.getLiteralLexicalForm().isBlank()) {
              var prefix = prefixes.getStart(prefixIndexes[row]);
              Label label =
                  new Label(
                      rankLanguage(node.getLiteralLanguage()),
                      Longs.indexOf(predicateIds, prefix.second()),
                      abbreviateLiteral(node, LABEL_LENGTH_LIMIT));
              labels.merge(prefix.first(), label, BinaryOperator.minBy(PREFERENCE));
            }
          });
    } while (readsAllLabels && rowCount == ROW_LIMIT);
    return Maps.transformValues(labels, Label::text);
  }

  /** Returns the lexical form, with an ellipsis after at most {@code codePointLimit} of them. */
  static String abbreviateLiteral(Node literal, int codePointLimit) {
    String text = literal.getLiteralLexicalForm();
    return text.codePointCount(0, text.length()) <= codePointLimit
        ? text
        : text.substring(0, text.offsetByCodePoints(0, codePointLimit)) + "…";
  }

  private int rankLanguage(String tag) {
    String primaryTag = tag.split("-", 2)[0];
    if (primaryTag.equalsIgnoreCase(language.split("-", 2)[0])) {
      return tag.equalsIgnoreCase(language) ? 0 : 1;
    }
    return tag.isEmpty() ? 2 : primaryTag.equals("en") ? 3 : 4;
  }

  private static Prefixes createPrefixes(long[] subjectIds, long[] predicateIds) {
    long[][] columns = new long[2][subjectIds.length * predicateIds.length];
    Arrays.setAll(columns[0], index -> subjectIds[index / predicateIds.length]);
    Arrays.setAll(columns[1], index -> predicateIds[index % predicateIds.length]);
    return new Prefixes(columns, columns.length, columns[0].length);
  }
}
