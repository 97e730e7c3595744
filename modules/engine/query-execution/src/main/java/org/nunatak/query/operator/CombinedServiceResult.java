package org.nunatak.query.operator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Map;
import org.nunatak.query.execution.ServiceInputSet;
import org.nunatak.query.operator.ServiceCall.RemoteFailure;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.RowTable;
import org.nunatak.runtime.StoreException;

/**
 * The solutions of a SERVICE for many inputs, with one label for each blank node. They come from
 * one call. If that fails, only the inputs that share a blank node, as the endpoint reports them,
 * are sent in one call, and the others in blocks.
 */
final class CombinedServiceResult {
  /** The solutions by the indexes of the variables that their inputs bind. */
  private final Map<IntList, JoinTable> tables;

  private CombinedServiceResult(Map<IntList, JoinTable> tables) {
    this.tables = tables;
  }

  /**
   * Fetches the solutions for {@code inputs}. SILENT does not apply, because the endpoint has
   * answered the pattern in an earlier run.
   *
   * @param nodeIndexes the indexes of the variables whose blank nodes the query reads
   */
  static CombinedServiceResult fetchResult(
      ServiceCall call, List<LongList> inputs, IntList nodeIndexes, QueryMemory memory) {
    try {
      try {
        return new CombinedServiceResult(call.fetchTables(inputs));
      } catch (RemoteFailure failure) {
        return fetchInParts(call, inputs, nodeIndexes, memory, failure);
      }
    } catch (RemoteFailure remote) {
      throw new StoreException(
          remote.failure.getCode(),
          "a SERVICE cannot fetch its blank nodes with one label each: "
              + remote.failure.getMessage());
    }
  }

  /** Returns the solutions for the inputs that bind the variables at {@code boundIndexes}. */
  JoinTable getTable(IntList boundIndexes) {
    return requireNonNull(
        tables.size() == 1 ? Iterables.getOnlyElement(tables.values()) : tables.get(boundIndexes));
  }

  /**
   * Sends only keys: the values of the variables that all {@code inputs} bind. It throws {@code
   * failure} if those do not partition the solutions with blank nodes.
   */
  private static CombinedServiceResult fetchInParts(
      ServiceCall call,
      List<LongList> inputs,
      IntList nodeIndexes,
      QueryMemory memory,
      RemoteFailure failure) {
    IntList keyIndexes = new IntArrayList(ServiceCall.getBoundIndexes(inputs.getFirst()));
    inputs.forEach(input -> keyIndexes.retainAll(ServiceCall.getBoundIndexes(input)));
    if (keyIndexes.isEmpty() || !call.supportsKeySearch()) {
      throw failure;
    }
    int variableCount = inputs.getFirst().size();
    try (ServiceInputSet keys = new ServiceInputSet(memory, variableCount);
        ServiceInputSet sharingKeys = new ServiceInputSet(memory, variableCount)) {
      inputs.forEach(input -> keys.addInput(projectInput(input, keyIndexes)));
      call.searchKeys(
          keyIndexes,
          nodeIndexes,
          key -> {
            if (!ServiceCall.getBoundIndexes(key).equals(keyIndexes)) {
              throw failure;
            }
            if (keys.findIndex(key) != RowTable.ABSENT) {
              sharingKeys.addInput(key);
            }
          });
      List<LongList> sharingInputs = sharingKeys.listInputs();
      JoinTable table =
          sharingInputs.isEmpty() ? call.createTable() : call.fetchTable(sharingInputs);
      Iterables.partition(
              Iterables.filter(
                  keys.listInputs(), key -> sharingKeys.findIndex(key) == RowTable.ABSENT),
              ServiceCall.MAX_INPUT_ROW_COUNT)
          .forEach(block -> fetchBlock(call, block, table));
      return new CombinedServiceResult(Map.of(keyIndexes, table));
    }
  }

  /** Adds the solutions for {@code inputs} to {@code table}, in halves if the call is too large. */
  private static void fetchBlock(ServiceCall call, List<LongList> inputs, JoinTable table) {
    int formerRowCount = table.getRowCount();
    try {
      call.fetchSolutions(inputs, table);
    } catch (RemoteFailure failure) {
      if (!failure.exceedsLimit() || inputs.size() == 1 || table.getRowCount() > formerRowCount) {
        throw failure;
      }
      ServiceCall.halveInputs(inputs).forEach(half -> fetchBlock(call, half, table));
    }
  }

  private static LongList projectInput(LongList input, IntList indexes) {
    long[] ids = new long[input.size()];
    indexes.intStream().forEach(index -> ids[index] = input.getLong(index));
    return LongArrayList.wrap(ids);
  }
}
