package org.nunatak.query.execution;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.sparql.algebra.op.OpService;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.RowTable;
import org.nunatak.term.TermIds;

/**
 * The calls of the SERVICE patterns of one request. Blank node labels are scoped to a response, so
 * all blank nodes of one evaluation of a pattern must come from one call. If several calls have
 * returned some, the plan runs again and combines their inputs in one call. Thread-safe.
 */
public final class ServiceCallLog {
  /** The heap of an entry or of a row of a combined call, apart from the IDs. */
  private static final long OBJECT_BYTES = 256;

  /** The inputs can differ in each run. After more conflicts, a combined call has no bindings. */
  private static final int MAX_CONFLICT_COUNT = 3;

  /**
   * One call for the inputs of an earlier run.
   *
   * @param variableIndexes the indexes of the variables that all those inputs bind
   * @param rows the distinct inputs, without their other values
   */
  public record CombinedCall(IntList variableIndexes, Set<LongList> rows) {
    /** Returns whether the response has every solution that matches {@code input}. */
    public boolean coversInput(LongList input) {
      return rows.contains(projectInput(input, variableIndexes));
    }
  }

  /** The calls that make up one evaluation of a pattern. */
  public final class Entry {
    private final int variableCount;
    private final RowTable inputs;
    private int blankResponseCount;
    private int conflictCount;
    private @Nullable CombinedCall combinedCall;

    private Entry(int variableCount) {
      this.variableCount = variableCount;
      this.inputs = new RowTable(memory, variableCount);
    }

    /**
     * Records a response with a blank node that the query reads. Each of {@code callInputs} has the
     * sent value of each variable, or UNBOUND.
     */
    public synchronized void recordBlankResponse(List<LongList> callInputs) {
      blankResponseCount++;
      inputs.reserveRows(callInputs.size());
      for (LongList input : callInputs) {
        long[][] columns =
            input.longStream().mapToObj(id -> new long[] {id}).toArray(long[][]::new);
        inputs.addRow(columns, 0, input.longStream().reduce(0, RowTable::mixHash));
      }
    }

    /**
     * Returns the call that replaces those of earlier runs, or null if they need no replacement.
     */
    public synchronized @Nullable CombinedCall findCombinedCall() {
      return combinedCall;
    }

    private synchronized boolean prepareRerun() {
      boolean hasConflict = blankResponseCount > 1;
      blankResponseCount = 0;
      if (hasConflict) {
        conflictCount++;
        IntList indexes =
            IntArrayList.toList(
                IntStream.range(0, conflictCount <= MAX_CONFLICT_COUNT ? variableCount : 0)
                    .filter(index ->
                        streamInputs().allMatch(input -> input.getLong(index) != TermIds.UNBOUND)));
        Set<LongList> rows = new LinkedHashSet<>();
        streamInputs()
            .forEach(input -> {
              if (rows.add(projectInput(input, indexes))) {
                reserveObject(input);
              }
            });
        combinedCall = new CombinedCall(indexes, rows);
      }
      return hasConflict;
    }

    private Stream<LongList> streamInputs() {
      return IntStream.range(0, inputs.getRowCount())
          .mapToObj(row ->
              LongArrayList.toList(
                  IntStream.range(0, variableCount)
                      .mapToLong(column -> inputs.getRows().getValue(row, column))));
    }
  }

  private final QueryMemory memory;
  private final IdentityHashMap<OpService, Map<LongList, Entry>> entries = new IdentityHashMap<>(1);

  public ServiceCallLog(QueryMemory memory) {
    this.memory = memory;
  }

  /**
   * Returns the entry of {@code service} for the endpoint and substituted values in {@code key}.
   */
  public synchronized Entry getEntry(Pattern.Service service, LongList key) {
    return entries
        .computeIfAbsent(service.op(), _ -> new HashMap<>())
        .computeIfAbsent(
            key,
            _ -> {
              reserveObject(key);
              return new Entry(service.slots().length);
            });
  }

  /** Like {@link #getEntry}, but returns null instead of creating the entry. */
  public synchronized @Nullable Entry findEntry(Pattern.Service service, LongList key) {
    return entries.getOrDefault(service.op(), Map.of()).get(key);
  }

  /** Ends a run of the plan, and returns whether its result must be replaced by that of another. */
  public synchronized boolean prepareRerun() {
    boolean needsRerun = false;
    for (Map<LongList, Entry> serviceEntries : entries.values()) {
      for (Entry entry : serviceEntries.values()) {
        needsRerun |= entry.prepareRerun();
      }
    }
    return needsRerun;
  }

  private void reserveObject(LongList ids) {
    memory.reserveBytes(OBJECT_BYTES + (long) Long.BYTES * ids.size());
  }

  private static LongList projectInput(LongList input, IntList indexes) {
    long[] ids = new long[input.size()];
    indexes.intStream().forEach(index -> ids[index] = input.getLong(index));
    return LongArrayList.wrap(ids);
  }
}
