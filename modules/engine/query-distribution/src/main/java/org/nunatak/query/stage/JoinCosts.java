package org.nunatak.query.stage;

import java.util.Arrays;
import java.util.List;
import org.nunatak.query.algebra.Costs;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.LookupStep;

/**
 * Estimates times in nanoseconds on one core per node. The cost of a stage is its time, plus its
 * work divided by all nodes, which is the time that it takes from other queries. See
 * journal/distributed-joins.md for the measurements.
 *
 * @param hashNodeCount the nodes over which a hash exchange spreads rows
 * @param heapByteLimit the memory of one task
 */
record JoinCosts(
    ClusterShape shape, int hashNodeCount, long heapByteLimit, SlotStatistics statistics) {
  /** Two round trips, during which four cores are idle. */
  static final double STAGE_COST = 15e6;

  /** What one call costs each end, doubled because a round waits for the slowest of its calls. */
  static final double CALL_COST = 650e3;

  /** Unlike operators, the transfers of a node do not use all its cores, and are paced. */
  private static final double TRANSFER_COST = 2 * Costs.TRANSFER_VALUE;

  private static final double BYTES_PER_VALUE = 3;

  /** What one transferred byte costs each end. */
  static final double BYTE_COST = TRANSFER_COST / BYTES_PER_VALUE;

  /**
   * What one transferred byte costs all other requests together. It exceeds the CPU time, because
   * bursts also fill the queues in which short messages wait. See journal/exchange-traffic.md.
   */
  static final double TRAFFIC_COST = 20 * BYTE_COST;

  /** The cost of a processed row, on average. */
  static final double ROW_COST = 16;

  /** The processed rows that take as long as a further stage. */
  static final double ROWS_PER_STAGE = STAGE_COST / ROW_COST;

  /** Creating the operators and buffers of a task, and waking its threads. */
  private static final double TASK_COST = 2e6;

  private static final double MAX_PIECE_OVERHEAD = 0.2;

  /** With this many, the last piece delays a stage by about a tenth. */
  private static final double BALANCING_PIECES_PER_NODE = 12;

  /**
   * Pieces that pull their rows are larger, since each divides the blocks and pages of all senders.
   */
  private static final double PULLING_PIECE_FACTOR = 2;

  /** The memory of a row with two keys, doubled because pieces differ in size. */
  private static final double DIVIDED_TABLE_BYTES_PER_ROW = 2 * 128;

  /** The input of lookups gets a quarter of the limit. Doubled because pieces differ in size. */
  private static final double SORTED_BYTES_PER_VALUE = 2 * 4 * Long.BYTES;

  private static final double MAX_INLINE_VALUE_COUNT = 300_000;

  /** Per statement of any predicate, in a scan by subject. */
  private static final double SUBJECT_SCAN_COST = 3;

  /** Sorting a received row, and merging it with an index. */
  private static final double SORTED_KEY_COST = 40;

  /** Partitioning a received row, and dropping it by the bitmap of an {@code EdgeFilter}. */
  private static final double FILTERED_KEY_COST = 20;

  /** A scan by subject also reads the statements outside a key range. */
  private static final double KEY_RANGE_FACTOR = 2;

  /** Keeps a small table from deciding how a scan is divided, since its few keys may be skewed. */
  private static final double INTERVAL_SCAN_COST = 1e6;

  /** Per row of each step that computes a table. */
  private static final double TABLE_WORK_COST = 15;

  /** Includes one probe for the later steps, which also gain from more nodes. */
  private static final double OUTPUT_COST = Costs.OUTPUT_ROW + Costs.HASH_PROBE;

  /** The statements of a subject for each that has a given predicate. */
  private static final double STATEMENTS_PER_SUBJECT = 6;

  /** The subjects of one kind are spread less evenly than hashed rows. */
  private static final double MAX_OWNER_SHARE = 0.7;

  /** The statements of one predicate are on at least this many nodes. */
  private static final double MIN_REPLICA_COUNT = 3;

  private static final double REMOTE_BATCH_ROW_COUNT = 4096;

  /** A table holds three copies of a value while it is indexed, in three quarters of the limit. */
  private static final double WHOLE_TABLE_BYTES_PER_VALUE = 40;

  private static final double WHOLE_TABLE_BYTES_PER_ROW = 24;

  /** Building a table in spill files took 1,000 ns per row. */
  static final double SPILL_FACTOR = 30;

  /** The rows on the two sides of a join, and its matches. */
  record Sizes(double inputRowCount, double tableRowCount, double outputRowCount) {}

  /** An exchange whose rows the tasks of a stage pull. */
  record PulledInput(double senderCount, double valueCount, boolean isBroadcast) {}

  /** Returns the nodes over which the rows of {@code builder} are spread. */
  double countNodes(StageBuilder builder) {
    Exchange partitioning = builder.findPartitioning();
    if (builder.isUndivided()) {
      return 1;
    }
    if (partitioning == null) {
      return shape.isFullyReplicated()
          ? hashNodeCount
          : countReplicas(builder.getScannedRowCount());
    }
    return partitioning instanceof Exchange.Local
        ? builder.getLocalNodeCount()
        : countNodes(partitioning, builder.getOwnedRowCount());
  }

  /**
   * Returns the nodes over which {@code exchange} spreads the keys of {@code rowCount} statements.
   */
  double countNodes(Exchange exchange, double rowCount) {
    if (exchange instanceof Exchange.ByOwner owner) {
      return owner.prefixOperands().isEmpty()
          ? countSubjectOwners(owner.slot(), rowCount)
          : countReplicas(rowCount);
    }
    return exchange instanceof Exchange.ByGrid
            || (exchange instanceof Exchange.ByTerm && !shape.isFullyReplicated())
        ? shape.nodeCount()
        : hashNodeCount;
  }

  /** Returns the nodes that store the subjects of a pattern with {@code rowCount} statements. */
  private double countSubjectOwners(int slot, double rowCount) {
    if (shape.isFullyReplicated()) {
      return hashNodeCount;
    }
    Double measuredCount = statistics.ownerCountsBySlot().get(slot);
    if (measuredCount != null) {
      return Math.max(countReplicas(0), measuredCount);
    }
    return Math.min(
        countReplicas(rowCount * STATEMENTS_PER_SUBJECT),
        Math.max(countReplicas(0), shape.nodeCount() * MAX_OWNER_SHARE));
  }

  double estimateExchange(
      StageBuilder builder, double rowCount, double senderCount, double receiverCount) {
    double valueCount = rowCount * builder.getOutputSlots().length;
    return valueCount * TRANSFER_COST * (1 / senderCount + 1 / receiverCount)
        + estimateTraffic(valueCount)
        + estimateCalls(new PulledInput(senderCount, valueCount, false), receiverCount);
  }

  double estimateBroadcast(StageBuilder table, double senderCount, double receiverCount) {
    double valueCount = table.getRowCount() * table.getOutputSlots().length;
    return valueCount * TRANSFER_COST * (receiverCount / senderCount + 1)
        + estimateTraffic(valueCount * receiverCount)
        + estimateCalls(new PulledInput(senderCount, valueCount, true), receiverCount);
  }

  /** Returns what other requests lose on each node by a transfer of {@code valueCount} values. */
  double estimateTraffic(double valueCount) {
    return valueCount * BYTES_PER_VALUE * TRAFFIC_COST / shape.nodeCount();
  }

  /** Returns the work of sending {@code valueCount} values to each of {@code copyCount} nodes. */
  static Work estimateSending(double valueCount, double copyCount) {
    return new Work(valueCount * copyCount * TRANSFER_COST, 0);
  }

  /** Returns the work of receiving {@code valueCount} values, without the calls. */
  static Work estimateReceiving(Exchange exchange, double valueCount) {
    double nanos = valueCount * TRANSFER_COST;
    return exchange instanceof Exchange.Broadcast ? new Work(0, nanos) : new Work(nanos, 0);
  }

  /** Returns the time in which the coordinator receives and merges the rows of {@code gathered}. */
  static double estimateRemainder(StageBuilder gathered) {
    return gathered.getRowCount()
        * (Costs.HASH_BUILD + gathered.getOutputSlots().length * TRANSFER_COST);
  }

  static boolean isInline(double valueCount) {
    return valueCount <= MAX_INLINE_VALUE_COUNT;
  }

  /** Returns the cost of a stage whose {@code work} is on {@code nodeCount} of its tasks. */
  double estimateStage(Work work, double nodeCount, double taskCount, List<PulledInput> inputs) {
    return STAGE_COST
        + work.estimateTime(nodeCount) * (1 + nodeCount / shape.nodeCount())
        + CALL_COST * taskCount / 2
        + inputs.stream().mapToDouble(input -> estimateCalls(input, nodeCount)).sum();
  }

  /**
   * Returns the number of nodes at which one more costs as much in calls as it saves in work.
   * {@code senderCounts} has one element for each pulled input.
   */
  double chooseNodeCount(Work work, double... senderCounts) {
    double callCount =
        0.5 + senderCounts.length + 2 * Arrays.stream(senderCounts).sum() / shape.nodeCount();
    return Math.clamp(
        Math.ceil(Math.sqrt(work.dividedNanos() / (CALL_COST * callCount))), 1, shape.nodeCount());
  }

  /**
   * Returns the number of pieces whose fixed costs are a small part of {@code work}, which may be
   * less than one. The coordinator handles their calls one after another, so a call costs the time
   * of all nodes.
   *
   * @param pieceNanos the work that the steps add for each piece
   */
  static double countPieces(
      Work work, double nodeCount, double pieceNanos, List<PulledInput> inputs) {
    double callCount =
        nodeCount
            + inputs.stream()
                .filter(input -> !input.isBroadcast)
                .mapToDouble(PulledInput::senderCount)
                .sum();
    double fixedNanos = TASK_COST + CALL_COST * callCount + pieceNanos;
    return Math.min(
        MAX_PIECE_OVERHEAD * nodeCount * work.estimateTime(nodeCount) / fixedNanos,
        BALANCING_PIECES_PER_NODE * nodeCount / (callCount > nodeCount ? PULLING_PIECE_FACTOR : 1));
  }

  /** Returns the pieces among which tables of {@code rowCount} rows need not spill. */
  double countPiecesForMemory(double rowCount) {
    return rowCount * DIVIDED_TABLE_BYTES_PER_ROW / heapByteLimit;
  }

  /**
   * Returns the pieces that each sort their part of {@code valueCount} values at once. Each further
   * wave of a piece would scan the keys of its lookups again.
   */
  double countPiecesForSorting(double valueCount) {
    return valueCount * SORTED_BYTES_PER_VALUE / heapByteLimit;
  }

  /** Returns the work of creating, sending and merging {@code rowCount} partial results. */
  static double estimatePartialRows(double rowCount, int slotCount) {
    return 2 * rowCount * (Costs.HASH_BUILD + slotCount * TRANSFER_COST);
  }

  /** Any range may have a subject of a pattern, so a scan by subject asks every replica group. */
  double countSubjectScanTasks(double ownerCount) {
    return shape.isFullyReplicated()
        ? ownerCount
        : ownerCount + (shape.nodeCount() - ownerCount) / MIN_REPLICA_COUNT;
  }

  /** Few values need no call, because the coordinator passes them on. */
  private double estimateCalls(PulledInput input, double receiverCount) {
    return isInline(input.valueCount * (input.isBroadcast ? receiverCount : 1))
        ? 0
        : new Transfer(
                input.senderCount,
                receiverCount,
                input.senderCount * receiverCount,
                input.valueCount * BYTES_PER_VALUE,
                input.isBroadcast,
                shape.nodeCount())
            .estimateCost();
  }

  /**
   * Returns the additional time of {@code scan} if it divides its rows as {@code exchange} does.
   */
  double estimateScan(LookupStep scan, Exchange exchange) {
    if (!shape.isFullyReplicated()) {
      return estimateSubjectScan(scan);
    }
    int[] operands = scan.getQuad().operands();
    boolean isInIndexOrder =
        operands[Pattern.Quad.SUBJECT] != exchange.slot()
            || Operands.isConstant(operands[Pattern.Quad.OBJECT])
            || Operands.isVariable(operands[Pattern.Quad.PREDICATE]);
    return INTERVAL_SCAN_COST + (isInIndexOrder ? 0 : estimateSubjectScan(scan));
  }

  /** The nodes read all statements near those of the pattern's predicate, and skip the rest. */
  private double estimateSubjectScan(LookupStep scan) {
    Pattern.Quad quad = scan.getQuad();
    double nodeRowCount =
        (double) shape.statementCount()
            / (shape.isFullyReplicated() ? hashNodeCount : shape.nodeCount());
    if (Operands.isVariable(quad.operands()[Pattern.Quad.PREDICATE])
        || Operands.isConstant(quad.operands()[Pattern.Quad.OBJECT])) {
      return SUBJECT_SCAN_COST * nodeRowCount;
    }
    double rowCount =
        scan.getEstimatedRowCount()
            * (quad.restrictions().stream()
                    .allMatch(restriction -> restriction.alternatives().isEmpty())
                ? 1
                : KEY_RANGE_FACTOR);
    return SUBJECT_SCAN_COST
        * Math.min(
            nodeRowCount,
            rowCount
                * STATEMENTS_PER_SUBJECT
                / countSubjectOwners(quad.operands()[Pattern.Quad.SUBJECT], rowCount));
  }

  /** Returns the work of {@code step} apart from its joins and paths. */
  static Work estimateStep(Step step, double inputRowCount, double outputRowCount) {
    double inputCost = Steps.findDecodedColumn(step) == null ? 0 : Costs.TEXT_FORMULA;

    return new Work(inputRowCount * inputCost + outputRowCount * Costs.OUTPUT_ROW, 0);
  }

  /** Returns the work of the path searches in {@code step}, which is next in {@code builder}. */
  static Work estimatePaths(StageBuilder builder, Step step) {

    return new Work(
        Costs.REMOTE_SEEK
            * Steps.streamPaths(step)
                .mapToDouble(path -> builder.assumeRowCount(builder.estimateRowCount(path)))
                .sum(),
        0);
  }

  /**
   * Returns the most nodes that can share a join which is divided by {@code slot}. The rows of a
   * frequent value are split, into parts that are no smaller than its table.
   */
  double countJoinNodes(Sizes sizes, int slot) {
    return statistics.getValueCount(slot)
        * Math.max(1, sizes.inputRowCount / Math.max(1, sizes.tableRowCount));
  }

  /** Returns whether one value of {@code slot} has more than twice a node's share of the rows. */
  boolean hasFrequentValue(int slot) {
    return 2 * statistics.getValueCount(slot) < shape.nodeCount();
  }

  /** The table is divided as the input is. */
  static Work estimateHashJoin(Sizes sizes) {
    return new Work(estimateProbes(sizes) + sizes.tableRowCount * Costs.HASH_BUILD, 0);
  }

  /** Every node builds the whole table. {@code stageTableBytes} includes the stage's other ones. */
  Work estimateWholeTable(Sizes sizes, double stageTableBytes) {
    boolean maySpill = stageTableBytes > heapByteLimit;
    return new Work(
        estimateProbes(sizes),
        sizes.tableRowCount * Costs.HASH_BUILD * (maySpill ? SPILL_FACTOR : 1));
  }

  /** Returns the part of a task's memory limit that a table needs in order not to spill. */
  static double estimateTableBytes(double rowCount, int slotCount) {
    return rowCount * (WHOLE_TABLE_BYTES_PER_ROW + slotCount * WHOLE_TABLE_BYTES_PER_VALUE);
  }

  private static double estimateProbes(Sizes sizes) {
    return sizes.inputRowCount * Costs.HASH_PROBE + sizes.outputRowCount * OUTPUT_COST;
  }

  /** Each node computes the rows of {@code wholeTable}, whose steps have {@code tableWork} rows. */
  static Work estimatePrivateTable(Work wholeTable, double tableWork) {
    return wholeTable.addWork(new Work(0, tableWork * TABLE_WORK_COST));
  }

  /** {@code isScattered} is false if the input is divided by intervals of the lookup's key. */
  static Work estimateLocalLookup(Sizes sizes, boolean isScattered) {
    return new Work(
        sizes.inputRowCount * (isScattered ? Costs.SUBJECT_SEEK : Costs.SEEK)
            + sizes.outputRowCount * OUTPUT_COST,
        0);
  }

  /**
   * The input is sorted, and merged with a scan of the pattern unless its keys are sparse. With a
   * {@code keyCount} of 2, rows without a match are dropped before the sort.
   */
  static Work estimateOwnerLookup(Sizes sizes, int keyCount) {
    boolean isFiltered = keyCount == 2 && 2 * sizes.outputRowCount < sizes.inputRowCount;

    return new Work(
        Math.min(
                sizes.inputRowCount * Costs.SEEK,
                sizes.inputRowCount * (isFiltered ? FILTERED_KEY_COST : SORTED_KEY_COST)
                    + sizes.tableRowCount * SUBJECT_SCAN_COST * STATEMENTS_PER_SUBJECT)
            + sizes.outputRowCount * OUTPUT_COST,
        0);
  }

  /** Each batch calls every replica group of the {@code ownerCount} nodes that store the keys. */
  Work estimateRemoteLookup(Sizes sizes, double nodeCount, double ownerCount) {
    double batchCount = Math.max(nodeCount, sizes.inputRowCount / REMOTE_BATCH_ROW_COUNT);
    double callCount = Math.min(sizes.inputRowCount, batchCount * ownerCount / MIN_REPLICA_COUNT);
    double nanosPerEnd =
        (callCount * CALL_COST
                + sizes.inputRowCount * Costs.REMOTE_SEEK
                + sizes.outputRowCount * Costs.REMOTE_MATCH)
            / 2;
    return new Work(
        nanosPerEnd + sizes.outputRowCount * OUTPUT_COST,
        STAGE_COST / 2
            + nanosPerEnd / ownerCount
            + estimateTraffic(sizes.inputRowCount + sizes.outputRowCount)
                * Long.BYTES
                / BYTES_PER_VALUE);
  }

  /**
   * Each replica group holds a run of adjacent keys. The fullest group sets the time, so those at
   * the ends of a run of rows do not count.
   */
  private double countReplicas(double rowCount) {
    return Math.min(
        shape.nodeCount(),
        Math.max(
            MIN_REPLICA_COUNT, shape.nodeCount() * rowCount / Math.max(1, shape.statementCount())));
  }
}
