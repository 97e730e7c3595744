package org.nunatak.query.execution;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.apache.jena.sparql.algebra.op.OpService;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.RowTable;
import org.nunatak.runtime.StoreException;

/**
 * The calls of the SERVICE patterns of one request. Blank node labels are scoped to a response, so
 * each blank node of one evaluation of a pattern must come from one call. If several calls have
 * returned some, the plan runs again and combines their inputs. Thread-safe.
 */
public final class ServiceCallLog {
  /** The heap of an entry, apart from the IDs. */
  private static final long OBJECT_BYTES = 256;

  /**
   * Inputs and substituted values can differ in each run. After more runs with a conflict, each
   * evaluation of the pattern is one call without bindings, which bounds the number of runs.
   */
  private static final int MAX_CONFLICT_COUNT = 3;

  /** The calls that make up one evaluation of a pattern. */
  public final class Entry {
    private final ServiceInputSet inputs;
    private final BitSet blankIndexes = new BitSet();
    private int blankResponseCount;

    /** The combined call has this many of the first {@code inputs}. */
    private int combinedInputCount;

    private boolean hasSucceeded;
    private @Nullable StoreException silentFailure;

    private Entry(int variableCount) {
      this.inputs = new ServiceInputSet(memory, variableCount);
    }

    /**
     * Records a response with blank nodes that the query reads, at {@code variableIndexes}. Each of
     * {@code callInputs} has the sent value of each variable, or UNBOUND.
     */
    public synchronized void recordBlankResponse(
        List<LongList> callInputs, IntList variableIndexes) {
      hasBlankResponse = true;
      blankResponseCount++;
      addInputs(callInputs, variableIndexes);
    }

    private synchronized void addCombinedInputs(
        List<LongList> callInputs, IntList variableIndexes) {
      addInputs(callInputs, variableIndexes);
      combinedInputCount = inputs.listInputs().size();
    }

    private void addInputs(List<LongList> callInputs, IntList variableIndexes) {
      variableIndexes.intStream().forEach(blankIndexes::set);
      callInputs.forEach(inputs::addInput);
    }

    /** Returns the indexes of the variables in which the query has read a blank node. */
    public synchronized IntList getBlankIndexes() {
      return IntArrayList.toList(blankIndexes.stream());
    }

    /** Returns whether {@code input} is one of {@link #getCombinedInputs}. */
    public synchronized boolean isCombined(LongList input) {
      int index = inputs.findIndex(input);
      return index != RowTable.ABSENT && index < combinedInputCount;
    }

    /** Returns a view of the inputs whose responses were in conflict in an earlier run. */
    public synchronized List<LongList> getCombinedInputs() {
      return inputs.listInputs().subList(0, combinedInputCount);
    }

    /**
     * Records a call of a SILENT pattern, which has succeeded if {@code failure} is null. An
     * evaluation cannot fail in part, so both outcomes together fail the query.
     */
    public synchronized void recordSilentCall(@Nullable StoreException failure) {
      hasSucceeded |= failure == null;
      silentFailure = failure == null ? silentFailure : failure;
      if (hasSucceeded && silentFailure != null) {
        throw new StoreException(
            silentFailure.getCode(),
            "SERVICE SILENT failed for only some of its bindings: " + silentFailure.getMessage());
      }
    }

    /** Returns whether the evaluation has failed. */
    public synchronized boolean hasSilentFailure() {
      return silentFailure != null;
    }

    private synchronized boolean prepareRerun() {
      boolean hasConflict = blankResponseCount > 1;
      blankResponseCount = 0;
      if (hasConflict) {
        combinedInputCount = inputs.listInputs().size();
      }
      return hasConflict;
    }
  }

  private final QueryMemory memory;
  private final IdentityHashMap<OpService, Map<LongList, Entry>> entries = new IdentityHashMap<>(1);
  private final IdentityHashMap<OpService, Integer> conflictCounts = new IdentityHashMap<>(1);

  /** The entries of the last run in which each pattern had a conflict. */
  private final IdentityHashMap<OpService, List<Entry>> conflictingEntries =
      new IdentityHashMap<>(1);

  private volatile boolean hasBlankResponse;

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
              memory.reserveBytes(OBJECT_BYTES + (long) Long.BYTES * key.size());
              return new Entry(service.slots().length);
            });
  }

  /**
   * Like {@link #getEntry}, but returns null instead of creating an empty entry. Repeated conflicts
   * can mean that the keys differ in each run, so a new key then inherits the combined inputs of
   * the entries that had one of {@code callInputs}.
   */
  public synchronized @Nullable Entry findEntry(
      Pattern.Service service, LongList key, Collection<LongList> callInputs) {
    Entry entry = entries.getOrDefault(service.op(), Map.of()).get(key);
    if (entry == null && conflictCounts.getOrDefault(service.op(), 0) > 1) {
      for (Entry previous : conflictingEntries.getOrDefault(service.op(), List.of())) {
        if (callInputs.stream().anyMatch(previous::isCombined)) {
          entry = getEntry(service, key);
          entry.addCombinedInputs(previous.getCombinedInputs(), previous.getBlankIndexes());
        }
      }
    }
    return entry;
  }

  /** Returns whether a response of any run had a blank node that the query reads. */
  public boolean hasBlankResponse() {
    return hasBlankResponse;
  }

  /** Returns whether calls of {@code service} may have bindings in this run. */
  public synchronized boolean allowsBindings(Pattern.Service service) {
    return conflictCounts.getOrDefault(service.op(), 0) <= MAX_CONFLICT_COUNT;
  }

  /** Ends a run of the plan, and returns whether its result must be replaced by that of another. */
  public synchronized boolean prepareRerun() {
    boolean needsRerun = false;
    for (Map.Entry<OpService, Map<LongList, Entry>> service : entries.entrySet()) {
      List<Entry> conflicts = new ArrayList<>();
      for (Entry entry : service.getValue().values()) {
        if (entry.prepareRerun()) {
          conflicts.add(entry);
        }
      }
      if (!conflicts.isEmpty()) {
        conflictingEntries.put(service.getKey(), conflicts);
        conflictCounts.merge(service.getKey(), 1, Integer::sum);
        needsRerun = true;
      }
    }
    return needsRerun;
  }
}
