package org.nunatak.readcopy;

import java.util.List;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;

/** The keyspaces that a node should copy. */
record CopyPlan(List<Keyspace> keyspaces) {
  static final CopyPlan EMPTY = new CopyPlan(List.of());

  SpanSet getStatementSpans() {
    return SpanSet.of(
        keyspaces.stream().map(Span::ofAll).filter(span -> !span.isLexicon()).toList());
  }

  SpanSet getLexiconSpans() {
    return keyspaces.contains(Keyspace.LEXICON)
        ? SpanSet.of(List.of(Span.ofAll(Keyspace.LEXICON)))
        : SpanSet.EMPTY;
  }
}
