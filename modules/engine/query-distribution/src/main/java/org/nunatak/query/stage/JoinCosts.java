package org.nunatak.query.stage;

import org.nunatak.query.algebra.Costs;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.operator.LookupStep;

/**
 * Estimates times in nanoseconds on one core per node. See journal/distributed-joins.md for the
 * measurements.
 *
 * @param hashNodeCount the nodes over which a hash exchange spreads rows
 */
record JoinCosts(ClusterShape shape, int hashNodeCount) {
  /** Two round trips, during which four cores are idle. */
  static final double STAGE_COST = 15e6;

  /** What one call costs each end, doubled because a round waits for the slowest of its calls. */
  private static final double CALL_COST = 650e3;

  private static final double MAX_INLINE_VALUE_COUNT = 300_000;

  /** Per statement of any predicate, in a scan by subject. */
  private static final double SUBJECT_SCAN_COST = 6;

  /** A scan by subject also reads the statements outside a key range. */
  private static final double KEY_RANGE_FACTOR = 2;

  /** Keeps a small table from deciding how a scan is divided, since its few keys may be skewed. */
  private static final double INTERVAL_SCAN_COST = 1e6;

  /** Per row of each step that computes a table. */
  private static final double TABLE_WORK_COST = 15;

  /** Includes one probe for the later steps, which also gain from more nodes. */
  private static final double OUTPUT_COST = Costs.OUTPUT_ROW + Costs.HASH_PROBE;

  /** The statements of a subject for each that has a given predicate. */
  private static final double STATEMENTS_PER_SUBJECT = 8;

  /** The subjects of one kind are spread less evenly than hashed rows. */
  private static final double MAX_OWNER_SHARE = 0.7;

  /** The statements of one predicate are on at least this many nodes. */
  private static final double MIN_REPLICA_COUNT = 3;

  /** The rows on the two sides of a join, and its matches. */
  record Sizes(double inputRowCount, double tableRowCount, double outputRowCount) {}

  /** Returns the nodes over which the rows of {@code builder} are spread. */
  double countNodes(StageBuilder builder) {
    Exchange partitioning = builder.findPartitioning();
    if (builder.isUndivided()) {
      return 1;
    }
    if (shape.isFullyReplicated()) {
      return hashNodeCount;
    }
    return partitioning == null
        ? countReplicas(builder.getScannedRowCount())
        : countNodes(partitioning, builder.getRowCount());
  }

  /**
   * Returns the nodes over which {@code exchange} spreads the keys of {@code rowCount} statements.
   */
  double countNodes(Exchange exchange, double rowCount) {
    if (exchange instanceof Exchange.ByOwner owner) {
      return owner.prefixOperands().isEmpty()
          ? countSubjectOwners(rowCount)
          : countReplicas(rowCount);
    }
    return exchange instanceof Exchange.ByTerm && !shape.isFullyReplicated()
        ? shape.nodeCount()
        : hashNodeCount;
  }

  /** Returns the nodes that store the subjects of a pattern with {@code rowCount} statements. */
  private double countSubjectOwners(double rowCount) {
    if (shape.isFullyReplicated()) {
      return hashNodeCount;
    }
    return Math.min(
        countReplicas(rowCount * STATEMENTS_PER_SUBJECT),
        Math.max(countReplicas(0), shape.nodeCount() * MAX_OWNER_SHARE));
  }

  static double estimateExchange(
      StageBuilder builder, double rowCount, double senderCount, double receiverCount) {
    double valueCount = rowCount * builder.getOutputSlots().length;
    return valueCount * Costs.TRANSFER_VALUE * (1 / senderCount + 1 / receiverCount)
        + estimateCalls(valueCount, senderCount, receiverCount);
  }

  static double estimateBroadcast(StageBuilder table, double senderCount, double receiverCount) {
    double valueCount = table.getRowCount() * table.getOutputSlots().length;
    return valueCount * Costs.TRANSFER_VALUE * (receiverCount / senderCount + 1)
        + estimateCalls(valueCount * receiverCount, senderCount, receiverCount);
  }

  /**
   * Each sender calls each receiver, unless so few values are received that the coordinator passes
   * them on.
   */
  private static double estimateCalls(double valueCount, double senderCount, double receiverCount) {
    return valueCount <= MAX_INLINE_VALUE_COUNT ? 0 : CALL_COST * (senderCount + receiverCount);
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
        * Math.min(nodeRowCount, rowCount * STATEMENTS_PER_SUBJECT / countSubjectOwners(rowCount));
  }

  /** {@code tableShare} is the share of the table that each node builds. */
  static double estimateHashJoin(Sizes sizes, double nodeCount, double tableShare) {
    return sizes.tableRowCount * tableShare * Costs.HASH_BUILD
        + (sizes.inputRowCount * Costs.HASH_PROBE + sizes.outputRowCount * OUTPUT_COST) / nodeCount;
  }

  /** Each node computes the whole table, whose steps have {@code tableWork} rows. */
  static double estimatePrivateTable(Sizes sizes, double tableWork, double nodeCount) {
    return tableWork * TABLE_WORK_COST + estimateHashJoin(sizes, nodeCount, 1);
  }

  static double estimateLocalLookup(Sizes sizes, double nodeCount) {
    return (sizes.inputRowCount * Costs.SEEK + sizes.outputRowCount * OUTPUT_COST) / nodeCount;
  }

  /** A local lookup whose input is not divided by intervals of its key. */
  static double estimateScatteredLookup(Sizes sizes, double nodeCount) {
    return estimateLocalLookup(sizes, nodeCount)
        + sizes.inputRowCount * (Costs.SUBJECT_SEEK - Costs.SEEK) / nodeCount;
  }

  /** Each node sends its keys to their replicas and receives the matches. */
  static double estimateRemoteLookup(Sizes sizes, double nodeCount) {
    return STAGE_COST / 2
        + (sizes.inputRowCount * Costs.REMOTE_SEEK
                + sizes.outputRowCount * (Costs.REMOTE_MATCH + OUTPUT_COST))
            / nodeCount;
  }

  /**
   * Each replica group holds one run of adjacent keys, and a run of rows rarely starts with one.
   */
  private double countReplicas(double rowCount) {
    return Math.min(
        shape.nodeCount(),
        MIN_REPLICA_COUNT + shape.nodeCount() * rowCount / Math.max(1, shape.statementCount()));
  }
}
