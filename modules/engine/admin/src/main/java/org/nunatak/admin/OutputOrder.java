package org.nunatak.admin;

import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.nunatak.admin.ChangeFeed.Change;
import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.GraphScope;
import org.nunatak.query.operator.sort.RowSorter;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.InlineIntegers;
import org.nunatak.term.InlineLiterals;

/**
 * Sorts the statements and changes of a response by their terms, unless its user may see the order
 * of their IDs. See journal/term-order.md.
 */
public record OutputOrder(Gateway gateway, Function<Deadline, QueryMemory> memoryFactory) {
  /** The timestamp, the quad, and whether it is retracted. */
  private static final int CHANGE_WIDTH = IndexOrder.COLUMN_COUNT + 2;

  /** Small commits are sorted together, so that they share the reads of their terms. */
  private static final int BATCH_CHANGE_COUNT = 4096;

  /** Passes the batches of quads that {@code scan} produces to {@code consumer}. */
  void orderQuads(
      GraphScope scope,
      Snapshot snapshot,
      Deadline deadline,
      Consumer<Consumer<long[]>> scan,
      Consumer<long[]> consumer) {
    if (scope.allowsStorageOrder()) {
      scan.accept(consumer);
      return;
    }
    try (RowSorter sorter = createSorter(snapshot, deadline, IndexOrder.COLUMN_COUNT)) {
      scan.accept(sorter::addRows);
      sorter.emitRows(consumer, deadline);
    }
  }

  /** Passes the changes that {@code scan} produces in timestamp order to {@code consumer}. */
  void orderChanges(
      GraphScope scope,
      Snapshot snapshot,
      Deadline deadline,
      Consumer<Consumer<Change>> scan,
      Consumer<Change> consumer) {
    if (scope.allowsStorageOrder()) {
      scan.accept(consumer);
      return;
    }
    try (ChangeSorter sorter =
        new ChangeSorter(
            () -> createSorter(snapshot, deadline, CHANGE_WIDTH), deadline, consumer)) {
      scan.accept(sorter::addChange);
      sorter.emitChanges();
    }
  }

  private RowSorter createSorter(Snapshot snapshot, Deadline deadline, int width) {
    QueryTerms terms =
        new QueryTerms(
            new RequestDictionary(gateway.getTermResolver(), deadline),
            snapshot.getTimestamp(),
            deadline);
    return new RowSorter(terms, memoryFactory.apply(deadline), width);
  }

  private static final class ChangeSorter implements AutoCloseable {
    private final Supplier<RowSorter> sorterFactory;
    private final Deadline deadline;
    private final Consumer<Change> consumer;
    private RowSorter sorter;
    private long changeCount;
    private long lastTimestamp;

    ChangeSorter(Supplier<RowSorter> sorterFactory, Deadline deadline, Consumer<Change> consumer) {
      this.sorterFactory = sorterFactory;
      this.deadline = deadline;
      this.consumer = consumer;
      sorter = sorterFactory.get();
    }

    void addChange(Change change) {
      if (changeCount >= BATCH_CHANGE_COUNT && change.timestamp() != lastTimestamp) {
        emitChanges();
        sorter.close();
        sorter = sorterFactory.get();
        changeCount = 0;
      }
      changeCount++;
      lastTimestamp = change.timestamp();
      Key quad = change.quad();
      sorter.addRows(
          new long[] {
            InlineIntegers.createId(lastTimestamp),
            quad.first(),
            quad.second(),
            quad.third(),
            quad.fourth(),
            change.isRetraction() ? InlineLiterals.TRUE : InlineLiterals.FALSE
          });
    }

    void emitChanges() {
      sorter.emitRows(
          cells -> {
            for (int start = 0; start < cells.length; start += CHANGE_WIDTH) {
              consumer.accept(
                  new Change(
                      InlineIntegers.getValue(cells[start]),
                      Key.of(cells, start + 1),
                      cells[start + CHANGE_WIDTH - 1] == InlineLiterals.TRUE));
            }
          },
          deadline);
    }

    @Override
    public void close() {
      sorter.close();
    }
  }
}
