package org.nunatak.sparql.update;

import java.util.Arrays;
import java.util.function.BiConsumer;
import org.nunatak.load.parse.ParseLimits;
import org.nunatak.protocol.Placeholders;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.HeapReservation;
import org.nunatak.sparql.evaluation.TemplateTerms;
import org.nunatak.sparql.results.TermRows;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;

/** Passes the quads of templates to a change set, and gives their new terms IDs. */
record TemplateWriter(ChangeSet changes, TermDictionary dictionary, Deadline deadline) {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  /** The copies that interning makes of a term: its batch, its message and its log record. */
  private static final long INTERN_COPY_COUNT = 4;

  void addQuads(TemplateTerms terms, long[] ids, int quadCount) {
    decodeNewTerms(
        terms,
        ids,
        quadCount,
        (quads, newTerms) -> {
          int count = quads.length / WIDTH;
          if (newTerms.getCount() > 0 && changes.canDefer(count, newTerms)) {
            changes.deferQuads(quads, count, newTerms);
          } else {
            changes.addQuads(
                changes.nameNewGraphs(
                    internTerms(newTerms, quads),
                    newTerms,
                    cell -> Placeholders.getTermIndex(quads[cell])),
                count);
          }
        });
  }

  /**
   * Retracted terms are interned too, since retracting a statement that is absent at the snapshot
   * can still collide with a later add.
   */
  void retractQuads(TemplateTerms terms, long[] ids, int quadCount) {
    decodeNewTerms(
        terms,
        ids,
        quadCount,
        (quads, newTerms) ->
            changes.retractQuads(internTerms(newTerms, quads), quads.length / WIDTH));
  }

  /** Returns {@code quads} with store IDs in place of the placeholders for {@code newTerms}. */
  long[] internTerms(TermBatch newTerms, long[] quads) {
    if (newTerms.getCount() == 0) {
      return quads;
    }
    for (int index = 0; index < newTerms.getCount(); index++) {
      ParseLimits.checkTermLength(newTerms.getLength(index));
    }
    try (HeapReservation reservation = new HeapReservation(deadline)) {
      reservation.reserveBytes(INTERN_COPY_COUNT * newTerms.getByteCount());
      return Placeholders.resolve(quads, dictionary.internTerms(newTerms));
    }
  }

  /**
   * Passes the quads on in parts, with placeholders for local IDs and new blank nodes, and with the
   * terms of those.
   */
  private void decodeNewTerms(
      TemplateTerms terms, long[] ids, int quadCount, BiConsumer<long[], TermBatch> consumer) {
    long[] newIds = new long[quadCount * WIDTH];
    Arrays.setAll(
        newIds, cell -> ids[cell] < 0 || TermIds.isLocal(ids[cell]) ? ids[cell] : TermIds.UNBOUND);
    TermRows.decodeCells(
        terms,
        terms.getDeadline(),
        newIds,
        WIDTH,
        quadCount,
        (rows, firstRow) -> {
          int[] termIndexes = rows.termIndexes();
          long[] quads = new long[rows.rowCount() * WIDTH];
          Arrays.setAll(
              quads,
              cell ->
                  termIndexes[cell] < 0
                      ? ids[firstRow * WIDTH + cell]
                      : Placeholders.create(termIndexes[cell]));
          changes.checkNewGraphs(quads, rows.terms());
          consumer.accept(quads, rows.terms());
        });
  }
}
