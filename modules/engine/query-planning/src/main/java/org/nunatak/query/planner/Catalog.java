package org.nunatak.query.planner;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.SortedSet;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermIds;

/**
 * Measures, ahead of any query, what the first plan of a shape needs to know about the frequent
 * predicates and classes. See journal/new-shapes.md.
 */
public final class Catalog {
  /** These samples find at most 512 predicates, and as many classes. */
  private static final int MAX_SAMPLE_COUNT = 8;

  private Catalog() {}

  /**
   * Fills {@code statistics}, one read at a time. Returns the IDs of the predicates and classes,
   * and of one numbered IRI for each template that the samples contain.
   */
  public static long[] measureStore(
      Statistics statistics, StatementSource source, long typePredicate) {
    statistics.getGraphCount(source);
    LongSet termIds = new LongLinkedOpenHashSet();
    for (long predicate : listValues(source, Prefixes.EMPTY_PREFIX)) {
      TriplePattern pattern = new TriplePattern(0, predicate, 0);
      statistics.refreshRowCount(source, pattern);
      statistics.guessDistinctCount(source, pattern, Pattern.Quad.OBJECT);
      termIds.add(predicate);
      addTemplates(statistics.getSample(source, pattern, Pattern.Quad.SUBJECT), termIds);
      addTemplates(statistics.getSample(source, pattern, Pattern.Quad.OBJECT), termIds);
    }
    if (termIds.contains(typePredicate)) {
      for (long type : listValues(source, new Prefixes(new long[][] {{typePredicate}}, 1, 1))) {
        statistics.refreshRowCount(source, new TriplePattern(0, typePredicate, type));
        termIds.add(type);
      }
    }
    return termIds.longStream().filter(TermIds::isIri).toArray();
  }

  private static SortedSet<Long> listValues(StatementSource source, Prefixes prefix) {
    return DistinctValues.sampleValues(source, IndexOrder.POS, prefix, MAX_SAMPLE_COUNT).values();
  }

  private static void addTemplates(long[] sortedSample, LongSet termIds) {
    long lastTemplate = TermIds.UNBOUND;
    for (long id : sortedSample) {
      if (TermIds.isTemplated(id) && IriTemplates.getTemplateId(id) != lastTemplate) {
        lastTemplate = IriTemplates.getTemplateId(id);
        termIds.add(id);
      }
    }
  }
}
