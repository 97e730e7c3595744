package org.nunatak.readcopy;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.Stream;
import org.nunatak.gateway.context.Column;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;

/** What a node should copy: whole keyspaces or columns, and never both. */
record CopyPlan(List<Keyspace> keyspaces, List<Column> columns) {
  static final CopyPlan EMPTY = new CopyPlan(List.of(), List.of());

  /** Returns the spans that are copied as the replicas store them. */
  SpanSet getStatementSpans() {
    return SpanSet.of(
        Stream.concat(
                keyspaces.stream().map(Span::ofAll).filter(span -> !span.isLexicon()),
                columns.stream()
                    .filter(column ->
                        column.kind() == Column.Kind.BY_OBJECT
                            || column.kind() == Column.Kind.ONE_OBJECT)
                    .map(Column::getObjectSpan))
            .toList());
  }

  SpanSet getLexiconSpans() {
    return keyspaces.contains(Keyspace.LEXICON)
        ? SpanSet.of(List.of(Span.ofAll(Keyspace.LEXICON)))
        : SpanSet.EMPTY;
  }

  /**
   * Returns the keys whose changes the copies need. Every statement of a predicate is in its POS
   * span.
   */
  SpanSet getLogSpans() {
    return keyspaces.isEmpty()
        ? SpanSet.of(
            Lists.transform(columns, column -> Column.createSpan(Keyspace.POS, column.predicate())))
        : SpanSet.ALL;
  }

  List<Long> listPredicates(Column.Kind kind) {
    return columns.stream().filter(column -> column.kind() == kind).map(Column::predicate).toList();
  }
}
