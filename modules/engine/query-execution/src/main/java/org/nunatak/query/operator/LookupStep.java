package org.nunatak.query.operator;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.access.MergingReader;
import org.nunatak.query.access.Morsels;
import org.nunatak.query.access.RowReader;
import org.nunatak.query.access.Star;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.access.ValueRanges;
import org.nunatak.query.algebra.Costs;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.ScanKeys;
import org.nunatak.query.execution.Step;
import org.nunatak.query.fetch.TreeTemplate;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.SlotSet;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;

/**
 * Joins rows with a triple pattern by looking up their sorted, distinct keys in an index. With no
 * bound variable it is a scan. Once it has made so many seeks that reading the whole pattern into a
 * hash table costs less than further lookups, it switches to that.
 */
public final class LookupStep extends Step {
  /** From this many rows on, an order that starts with the constants keeps lookups together. */
  private static final int DENSE_ROW_COUNT = 64;

  private static final int MIN_MORSEL_ROW_COUNT = 4096;
  private static final int MIN_REMOTE_MORSEL_ROW_COUNT = 16_384;
  private static final int MORSELS_PER_THREAD = 8;
  private static final int STAGE_SWITCH_FACTOR = 20;

  /**
   * A scan of runs has larger morsels, up to a size that stays short if commits interrupt the runs.
   */
  private static final int MAX_RUN_MORSEL_FACTOR = 1024;

  private static final int MIN_REPEATED_MATCH_FACTOR = 16;
  private static final int EDGE_MASK = 1 << Pattern.Quad.SUBJECT | 1 << Pattern.Quad.OBJECT;
  private static final int DENSE_BIT = 1 << IndexOrder.COLUMN_COUNT;

  /** Smaller batches do not count toward the switch, so that they touch no shared counter. */
  private static final int MIN_COUNTED_ROW_COUNT = 128;

  /**
   * The hash join that replaces the lookups after {@code seekCount} seeks.
   *
   * @param isExpected whether the planner expects that many
   */
  public record HashSwitch(Pipeline pipeline, long seekCount, boolean isExpected) {
    double getPatternRowCount() {
      Pipeline scan = pipeline.steps().getFirst().getChildren().getFirst();
      return scan.steps().getFirst().getEstimatedRowCount();
    }
  }

  private final Pattern.Quad quad;
  private final @Nullable HashSwitch hashSwitch;
  private final SlotSet boundSlots;
  private final boolean isLargeScan;
  private final boolean hasSubjectRestriction;
  private boolean ignoresGraphOrder;
  private boolean filtersDuplicates;
  private boolean readsOnlyCounts;
  private @Nullable SortCutoff cutoff;
  private @Nullable KeyedScan keyedScan;

  private IndexOrder starOrder = IndexOrder.SPO;
  private @Nullable Star star;
  private Supplier<List<TreeTemplate>> trees = List::of;
  private Demand demand = Demand.of(SlotSet.EMPTY, false);

  /**
   * Creates a lookup.
   *
   * @param boundSlots the variables that the input is expected to bind
   * @param isLargeScan whether one key is expected to match enough rows for several threads
   */
  public LookupStep(
      Pattern.Quad quad, SlotSet boundSlots, boolean isLargeScan, @Nullable HashSwitch hashSwitch) {
    this.hashSwitch = hashSwitch;
    this.quad = quad;
    this.boundSlots = boundSlots;
    this.isLargeScan = isLargeScan;
    this.hasSubjectRestriction =
        quad.restrictions().stream()
            .anyMatch(restriction -> restriction.slot() == quad.operands()[Pattern.Quad.SUBJECT]);
  }

  public Pattern.Quad getQuad() {
    return quad;
  }

  /** Returns the variables that the input is expected to bind. */
  public SlotSet getBoundSlots() {
    return boundSlots;
  }

  /** Returns whether the input is expected to bind a variable of the pattern. */
  public boolean hasKeys() {
    return quad.scope().certain().intersects(boundSlots);
  }

  /** Returns a hash join with the same output as this finished step. */
  public HashJoinStep createHashJoin(long patternRowCount) {
    HashJoinStep join = createHashJoin(quad, boundSlots, patternRowCount, true);
    new Pipeline(List.of(join)).applyDemand(demand);
    return join;
  }

  /** Returns a join with a table of all {@code rowCount} matches of {@code quad}. */
  public static HashJoinStep createHashJoin(
      Pattern.Quad quad, SlotSet boundSlots, long rowCount, boolean isLargeScan) {
    Step scan = new LookupStep(quad, SlotSet.EMPTY, isLargeScan, null);
    scan.setEstimatedRowCount((double) rowCount);
    SlotSet slots = quad.scope().certain();
    return new HashJoinStep(new Pipeline(List.of(scan)), slots, slots.intersect(boundSlots), null);
  }

  /** Returns the keys that this step reads for the unit row, or null if it has no match. */
  public @Nullable ScanKeys findScanKeys(Bindings bindings, Batch unit) {
    BoundQuad bound = new BoundQuad(quad, 0, bindings);
    if (bound.isUnsatisfiable()) {
      return null;
    }
    AccessPath path = bound.choosePath(unit, false, demand.sortSlot());
    return new ScanKeys(
        path, ValueRanges.getIntervals(bound.ranges, path, path.createPrefix(bound.values)));
  }

  boolean ignoresDuplicates() {
    return demand.ignoresDuplicates();
  }

  /** Returns whether {@code position} is expected to be known and the predicate is a constant. */
  boolean hasPrefix(int position) {
    return isKnown(position) && Operands.isConstant(quad.operands()[Pattern.Quad.PREDICATE]);
  }

  /** Returns whether {@code position} is expected to be known. */
  boolean isKnown(int position) {
    int operand = quad.operands()[position];
    return Operands.isConstant(operand) || boundSlots.contains(operand);
  }

  /** Spares a lookup the estimates by which it would choose the graph-first order. */
  public LookupStep setIgnoresGraphOrder(boolean isIgnored) {
    ignoresGraphOrder = isIgnored;
    return this;
  }

  void setStar(IndexOrder order, Star operands) {
    starOrder = order;
    star = operands;
  }

  /** Sets what the query reads from the nodes of this lookup, for those that are not fetched. */
  void setTrees(Supplier<List<TreeTemplate>> templates) {
    trees = templates;
  }

  void setKeyedScan(KeyedScan newKeyedScan) {
    keyedScan = newKeyedScan;
  }

  void setCutoff(SortCutoff newCutoff) {
    cutoff = newCutoff;
  }

  private RowReader openReader(Bindings bindings, AccessPath path) {
    StatementSource source = bindings.source();
    if (source.isLocal()) {
      return source.openReader(path.order());
    }
    return star == null || path.order() != starOrder
        ? source.openReader(path.order())
        : source.openStarReader(
            starOrder,
            star.resolveOperands(bindings::getConstant),
            () -> TreeTemplate.resolveTrees(trees.get(), bindings.constants()));
  }

  @Override
  protected Demand propagateDemand(Demand outputDemand) {
    demand = outputDemand;
    filtersDuplicates =
        demand.ignoresDuplicates()
            && demand.isJoinedLater()
            && !demand.slots().containsAll(quad.scope().certain());
    readsOnlyCounts =
        (demand.ignoresDuplicates() || demand.slots().contains(Batch.WEIGHT_SLOT))
            && boundSlots.containsAll(demand.slots().intersect(quad.scope().certain()));
    if (hashSwitch != null) {
      hashSwitch.pipeline.applyDemand(demand);
    }
    int[] keySlots = quad.scope().certain().intersect(boundSlots).toArray();
    return new Demand(
        demand.slots().union(quad.scope().certain()),
        demand.ignoresDuplicates(),
        keySlots.length == 1 ? keySlots[0] : Demand.NO_SLOT,
        true);
  }

  /** The live slots include those that only later steps bind. */
  @Override
  protected int countOutputColumns() {
    return demand.slots().intersect(boundSlots.union(quad.scope().certain())).toArray().length;
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return (hasKeys() ? "Lookup " : "Scan ")
        + formatOperands(quad.operands(), formatOperand)
        + (quad.restrictions().isEmpty() ? "" : " [key range]");
  }

  @Override
  public List<Pipeline> getChildren() {
    return hashSwitch != null && hashSwitch.isExpected ? List.of(hashSwitch.pipeline) : List.of();
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    Operator output =
        filtersDuplicates ? new DuplicateFilter(driver, this, getLiveSlots(), next) : next;
    return new LookupOperator(
        driver,
        cutoff == null
            ? output
            : cutoff.createFilter(driver, getLiveSlots(), demand.isJoinedLater(), output));
  }

  private final class LookupOperator implements Operator, BoundMasks.MaskConsumer {
    private final PipelineDriver driver;
    private final BatchWriter writer;
    private final Operator next;
    private final int entryIndex;

    /** Takes the keys that replace a scan, and divides them among threads. */
    private final @Nullable Operator keyInput;

    /** Whether this node stores the keys of the input, but not the rest of the pattern. */
    private final boolean isOnOwner;

    /** The most recently used variant, which links to the others. */
    private @Nullable Variant variants;

    private @Nullable AtomicLong seekCount;
    private @Nullable Operator hashJoin;
    private @Nullable EdgeFilter edgeFilter;

    LookupOperator(PipelineDriver driver, Operator next) {
      this.driver = driver;
      this.next = next;
      this.writer = new BatchWriter(driver, getLiveSlots(), next);
      this.entryIndex = driver.addEntryPoint(this);
      this.keyInput =
          keyedScan == null && !hasSubjectRestriction ? null : driver.createLink(this, Costs.SEEK);
      this.isOnOwner = driver.getExecution().getPlanPart().ownerLookups().contains(LookupStep.this);
    }

    @Override
    public boolean pushBatch(Batch batch) {
      if (hashJoin == null && hashSwitch != null && isSwitchDue(hashSwitch)) {
        hashJoin = driver.createNestedChain(hashSwitch.pipeline, next);
      }
      return hashJoin != null
          ? hashJoin.pushBatch(batch)
          : BoundMasks.splitBatch(batch, quad.operands(), this);
    }

    private boolean isSwitchDue(HashSwitch target) {
      return (seekCount != null && seekCount.get() > getSeekLimit(target))
          || (isManyToManyTest(target) && !isOnOwner && !sharesReplicas());
    }

    private long getSeekLimit(HashSwitch target) {
      return sharesReplicas()
          ? STAGE_SWITCH_FACTOR * target.seekCount
          : readsOnlyCounts && driver.getBindings().source().isLocal()
              ? (long) ((double) target.seekCount * Costs.KEY_COUNT_SHARE)
              : target.seekCount;
    }

    /** In a stage, every node would fetch the whole pattern from the same few replicas. */
    private boolean sharesReplicas() {
      return driver.getExecution().getPlanPart().isStage()
          && !driver.getBindings().source().isLocal();
    }

    /** Only the hash join skips the further matches of a row whose existence test is decided. */
    private boolean isManyToManyTest(HashSwitch target) {
      return driver.findDecidedRows() != null
          && getEstimatedRowCount() > MIN_REPEATED_MATCH_FACTOR * target.getPatternRowCount();
    }

    /** Counts the seeks of a batch, and returns whether all of them together justify the switch. */
    private boolean countSeeks(HashSwitch target, long count) {
      if (seekCount == null) {
        seekCount =
            driver
                .getExecution()
                .getTableExecution(LookupStep.this)
                .getSharedValues()
                .getValue(LookupStep.this, AtomicLong.class, AtomicLong::new);
      }
      // A table that another step has built costs nothing more.
      boolean hasTable =
          count > 0 && ((HashJoinStep) target.pipeline.steps().getFirst()).hasTable(driver);
      return seekCount.addAndGet(hasTable ? getSeekLimit(target) + 1 : count)
          > getSeekLimit(target);
    }

    @Override
    public boolean acceptRows(int boundMask, Batch batch) {
      ScanKeys assignedKeys =
          boundMask == 0
              ? driver.getExecution().getPlanPart().scanKeys().get(LookupStep.this)
              : null;
      if (assignedKeys != null) {
        deferMorsels(
            0,
            assignedKeys.path(),
            Morsels.splitLocalIntervals(
                driver.getBindings().source(),
                assignedKeys.path().order(),
                assignedKeys.intervals()),
            batch.copyRows());
        return true;
      }
      if (boundMask == 0 && keyInput != null) {
        ValueRanges ranges = driver.getBindings().findRanges(quad);
        long[] keys = ranges == null ? null : ranges.findSeekKeys(quad);
        if (ranges != null && keys != null) {
          return pushKeys(batch, quad.operands()[ranges.position()], keys, keyInput);
        }
        keys = keyedScan != null && batch.getRowCount() == 1 ? keyedScan.findKeys(driver) : null;
        if (keyedScan != null && keys != null) {
          return pushKeys(batch, keyedScan.getSlot(), keys, keyInput);
        }
      }
      Batch candidates = isOnOwner && boundMask == EDGE_MASK ? filterEdges(batch) : batch;
      return candidates.getRowCount() == 0 || joinRows(boundMask, candidates);
    }

    private Batch filterEdges(Batch batch) {
      int[] operands = quad.operands();
      if (!Operands.isConstant(operands[Pattern.Quad.PREDICATE])) {
        return batch;
      }
      if (edgeFilter == null) {
        edgeFilter =
            new EdgeFilter(
                driver.getBindings().source(),
                operands[Pattern.Quad.SUBJECT],
                driver.getBindings().getConstant(operands[Pattern.Quad.PREDICATE]),
                operands[Pattern.Quad.OBJECT]);
      }
      return edgeFilter.filterRows(batch, driver.getWorker());
    }

    private boolean joinRows(int boundMask, Batch batch) {
      boolean isDense =
          batch.getRowCount() >= DENSE_ROW_COUNT && driver.getBindings().source().isLocal();
      int variantKey = boundMask | (isDense ? DENSE_BIT : 0);
      IndexJoin join = getJoin(variantKey, batch, null);
      join.groupInput(batch);
      if (isLargeScan && join.isSplittable() && driver.acceptsMorsels(batch.getRowCount())) {
        deferMorsels(
            variantKey,
            new ScanKeys(join.getPath(), join.getIntervals()),
            join.estimateRunLength(),
            batch.copyRows());
        return true;
      }
      if (hashSwitch != null
          && !isOnOwner
          && batch.getRowCount() >= MIN_COUNTED_ROW_COUNT
          && countSeeks(hashSwitch, join.estimateSeekCount(batch))) {
        return pushBatch(batch);
      }
      return join.joinInput(batch);
    }

    private void deferMorsels(int variantKey, ScanKeys keys, long runLength, Batch input) {
      AccessPath path = keys.path();
      List<List<KeyInterval>> morsels =
          Morsels.splitIntervals(
              driver.getBindings().source(),
              path.order(),
              keys.intervals(),
              driver.getBindings().source().isLocal()
                  ? MIN_MORSEL_ROW_COUNT * Math.clamp(runLength, 1, MAX_RUN_MORSEL_FACTOR)
                  : MIN_REMOTE_MORSEL_ROW_COUNT,
              MORSELS_PER_THREAD * driver.getParallelism());
      deferMorsels(variantKey, path, morsels, input);
    }

    private void deferMorsels(
        int variantKey, AccessPath path, List<List<KeyInterval>> morsels, Batch input) {
      // The rows that a sort needs should come first, so that its cutoff drops the others.
      for (List<KeyInterval> morsel :
          cutoff != null && cutoff.isDescending() ? morsels.reversed() : morsels) {
        driver.deferWork(
            entryIndex,
            LookupOperator.class,
            operator -> {
              IndexJoin driverJoin = operator.getJoin(variantKey, input, path);
              driverJoin.groupInput(input);
              return driverJoin.joinMorsel(input, morsel);
            });
      }
    }

    private IndexJoin getJoin(int variantKey, Batch batch, @Nullable AccessPath requiredPath) {
      for (Variant variant = variants; variant != null; variant = variant.next()) {
        if (variant.key() == variantKey
            && (requiredPath == null || requiredPath.equals(variant.join().getPath()))) {
          return variant.join();
        }
      }
      boolean isDense = (variantKey & DENSE_BIT) != 0;
      BoundQuad bound = new BoundQuad(quad, variantKey & ~DENSE_BIT, driver.getBindings());
      AccessPath path =
          requiredPath != null
              ? requiredPath
              : ignoresGraphOrder && hasKeys()
                  ? bound.chooseTriplePath(isDense, demand.sortSlot())
                  : bound.choosePath(batch, isDense, demand.sortSlot());
      RowReader reader =
          isOnOwner || isDense
              ? new MergingReader(
                  driver.getBindings().source(),
                  path.order(),
                  path.order() == IndexOrder.SPO
                          && path.prefixLength() > 1
                          && bound.isConstant(Pattern.Quad.PREDICATE)
                      ? bound.values[Pattern.Quad.PREDICATE]
                      : 0)
              : openReader(driver.getBindings(), path);
      IndexJoin join = new IndexJoin(driver, bound, path, reader, demand, writer);
      variants = new Variant(variantKey, join, variants);
      return join;
    }
  }

  /** Pushes each row of {@code input} with each of {@code keys} in {@code slot}. */
  private static boolean pushKeys(Batch input, int slot, long[] keys, Operator lookup) {
    long pairCount = (long) input.getRowCount() * keys.length;
    for (long start = 0; start < pairCount; start += Batch.MAX_ROW_COUNT) {
      int[] rows = new int[(int) Math.min(Batch.MAX_ROW_COUNT, pairCount - start)];
      long[] values = new long[rows.length];
      for (int i = 0; i < rows.length; i++) {
        rows[i] = (int) ((start + i) % input.getRowCount());
        values[i] = keys[(int) ((start + i) / input.getRowCount())];
      }
      Batch batch = input.selectRows(rows, rows.length);
      batch.setColumn(slot, values);
      if (!lookup.pushBatch(batch)) {
        return false;
      }
    }
    return true;
  }

  private record Variant(int key, IndexJoin join, @Nullable Variant next) {}
}
