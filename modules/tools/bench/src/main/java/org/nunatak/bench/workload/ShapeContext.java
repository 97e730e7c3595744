package org.nunatak.bench.workload;

import com.google.common.collect.ImmutableList;
import java.time.LocalDate;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.graph.Curation;
import org.nunatak.bench.graph.Kind;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.graph.Link;
import org.nunatak.bench.graph.NumberAttribute;
import org.nunatak.bench.graph.Schema;
import org.nunatak.bench.graph.TextAttribute;
import org.nunatak.bench.graph.Texts;

/** The arguments and the graph state from which a shape computes its expected rows. */
final class ShapeContext {
  /** Signals that the arguments reach more edges than an interactive query should. */
  static final class WorkLimitException extends RuntimeException {
    WorkLimitException() {
      super(null, null, false, false);
    }
  }

  static final long UNLIMITED_WORK = Long.MAX_VALUE;

  final LifeScienceGraph graph;
  final ImmutableList<Long> keys;
  final long number;
  final AnswerRows rows = new AnswerRows();
  private final LongUnaryOperator revisions;
  private final long workLimit;
  private long work;

  ShapeContext(
      LifeScienceGraph graph,
      ImmutableList<Long> keys,
      long number,
      LongUnaryOperator revisions,
      long workLimit) {
    this.graph = graph;
    this.keys = keys;
    this.number = number;
    this.revisions = revisions;
    this.workLimit = workLimit;
  }

  long getKey() {
    return keys.getFirst();
  }

  String getWord() {
    return Texts.WORDS.get((int) number);
  }

  void addRow(@Nullable Object... cells) {
    rows.addRow(cells);
  }

  String getIri(Kind kind, long entity) {
    return graph.getIri(kind, entity);
  }

  long getTarget(Link link, long source) {
    return graph.getTarget(link, source);
  }

  long[] getTargets(Link link, long source) {
    return graph.getTargets(link, source);
  }

  long[] getSources(Link link, long target) {
    if (workLimit != UNLIMITED_WORK) {
      chargeWork(1 + graph.estimateSourceCount(link, target));
    }
    return graph.getSources(link, target);
  }

  long[] getPartners(long protein) {
    return Schema.INTERACTIONS.getPartners(graph, protein);
  }

  /** Adds {@code edgeCount} to the work done, and fails if that exceeds the limit. */
  void chargeWork(long edgeCount) {
    work += edgeCount;
    if (work > workLimit) {
      throw new WorkLimitException();
    }
  }

  long getRevision(long protein) {
    return revisions.applyAsLong(protein);
  }

  List<Curation.Annotation> getAnnotations(long protein) {
    return Schema.CURATION.getAnnotations(graph, protein, getRevision(protein));
  }

  String getText(TextAttribute attribute, long entity) {
    return attribute.getText(graph, entity);
  }

  long getNumber(NumberAttribute attribute, long entity) {
    return attribute.getNumber(graph, entity);
  }

  /** Returns the value as a cell of {@link AnswerRows}. */
  @Nullable String getCell(TextAttribute attribute, long entity) {
    if (!attribute.hasValue(graph, entity)) {
      return null;
    }
    String text = getText(attribute, entity);
    return attribute.language().isEmpty() ? text : text + "@" + attribute.language();
  }

  /** Returns the value as a cell of {@link AnswerRows}. */
  Object getCell(NumberAttribute attribute, long entity) {
    return formatCell(attribute, getNumber(attribute, entity));
  }

  static Object formatCell(NumberAttribute attribute, long value) {
    return switch (attribute.format()) {
      case INTEGER, IRREGULAR_INTEGER -> (double) value;
      case HUNDREDTHS -> value / 100.0;
      case DATE -> LocalDate.ofEpochDay(value).toString();
    };
  }
}
