package org.nunatak.query.stage;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.ExchangeStep;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.ClosureStep;
import org.nunatak.query.operator.DecodedColumn;
import org.nunatak.query.operator.FilterStep;
import org.nunatak.query.operator.HashJoinStep;
import org.nunatak.query.operator.LookupStep;
import org.nunatak.query.table.Batch;

/**
 * A pipeline that runs on several nodes at once, each on its own part of the input.
 *
 * @param source the exchange that the pipeline starts with, if any
 * @param scans the divided scans; without these and a source, the stage runs on one node
 * @param tableInputs the exchanges that fill its hash tables, and the further branches of a union
 * @param replacements for some joins of the plan, the hash join that runs instead
 * @param ownerLookups the lookups whose keys are local, and which never switch to a hash table
 * @param output holds the pipeline, and receives its rows in a later stage
 * @param rowLimit the number of output rows after which a node may stop
 * @param partitioning how its source, scans and tables are divided, or null if by a scan's keys
 * @param needsWholeKeys whether all rows of the source with one key must reach the same task
 * @param hasLinearTable whether the first table input directly fills an inner join of the scanned
 *     rows, so that the joins with its parts add up to the whole
 */
public record Stage(
    @Nullable ExchangeStep source,
    List<Scan> scans,
    List<ExchangeStep> tableInputs,
    Map<Step, Step> replacements,
    Set<Step> ownerLookups,
    ExchangeStep output,
    long rowLimit,
    @Nullable Exchange partitioning,
    boolean needsWholeKeys,
    boolean hasLinearTable,
    StageKey key,
    StageEstimate estimate) {

  /**
   * A scan of which each task runs a part.
   *
   * @param position the position of the pattern by whose values the parts are divided, or {@link
   *     AccessPath#NO_POSITION} if they are intervals of the keys that the step reads by itself
   */
  public record Scan(LookupStep step, int position) {
    public boolean isByValue() {
      return position != AccessPath.NO_POSITION;
    }
  }

  /** Returns the source, if there is one, and then the table inputs. */
  public List<ExchangeStep> listInputs() {
    return Stream.concat(Stream.ofNullable(source), tableInputs.stream()).toList();
  }

  /** Returns the estimated rows of the source, or of all branches of a union. */
  public double estimateSourceRowCount() {
    return listInputs().stream()
        .filter(input -> input.equals(source) || input.getExchange() instanceof Exchange.Local)
        .mapToDouble(Step::getEstimatedRowCount)
        .sum();
  }

  /** Returns whether several pieces may read one partition, and each keep some of its keys. */
  public boolean allowsKeyShares() {
    return source != null
        && source.allowsKeyShares()
        && scans.isEmpty()
        && tableInputs.stream().allMatch(input -> input.isBroadcast() || input.allowsKeyShares());
  }

  /** Returns the hash joins whose tables differ between the pieces of the stage. */
  public Set<Step> findDividedJoins() {
    Set<Step> dividedSteps = new HashSet<>();
    scans.forEach(scan -> dividedSteps.add(replacements.getOrDefault(scan.step(), scan.step())));
    tableInputs.stream().filter(input -> !input.isBroadcast()).forEach(dividedSteps::add);
    return listSteps().stream()
        .filter(step ->
            step instanceof HashJoinStep
                && Steps.streamSteps(step, replacements).anyMatch(dividedSteps::contains))
        .collect(Collectors.toSet());
  }

  /** Returns whether the stage runs on one node, even if its input is empty. */
  public boolean isUndivided() {
    return isUndivided(source, scans);
  }

  static boolean isUndivided(@Nullable ExchangeStep source, List<Scan> scans) {
    return source == null ? scans.isEmpty() : source.getExchange() instanceof Exchange.Gather;
  }

  /** Returns the steps of the stage and all steps below them, in the same order on every node. */
  public List<Step> listSteps() {
    return output.getProducer().steps().stream()
        .flatMap(step -> Steps.streamSteps(step, replacements))
        .toList();
  }

  /** Returns whether the stage looks up keys, which is faster if its input is sorted. */
  public boolean hasLookups() {
    return listSteps().stream()
        .anyMatch(step ->
            step instanceof ClosureStep || (step instanceof LookupStep lookup && lookup.hasKeys()));
  }

  /** Returns whether the threads of the stage are expected to wait for other nodes. */
  public boolean readsRemotely() {
    return listSteps().stream()
        .anyMatch(step ->
            step instanceof LookupStep lookup
                ? lookup.hasKeys() && !ownerLookups.contains(step)
                : step instanceof FilterStep filter
                    && filter.decodesTerms()
                    && !hasLocalTerms(filter));
  }

  private boolean hasLocalTerms(FilterStep filter) {
    DecodedColumn column = filter.findDecodedColumn();
    return column != null
        && partitioning instanceof Exchange.ByTerm byTerm
        && byTerm.slot() == column.slot();
  }

  /** Returns whether a task that runs again on the same input returns the same rows. */
  public boolean isRepeatable() {
    return listSteps().stream().allMatch(Steps::hasRepeatableRoot);
  }

  /** Returns whether several tasks may share one partition of the source, each with its tables. */
  public boolean isSplittable() {
    return source != null
        && source.getExchange().slot() != Batch.ROW_NUMBER_SLOT
        && !needsWholeKeys
        && replacements.values().stream().allMatch(Steps::isRepeatable);
  }

  /**
   * Returns whether several tasks may run one part of the scans, each with a part of the first
   * table.
   */
  public boolean hasSplittableTable() {
    return hasLinearTable && !needsWholeKeys && isRepeatable();
  }

  /** Returns the owners of the keys of the first lookup, or null if it has no constant prefix. */
  public Exchange.@Nullable ByOwner findLookupOwner() {
    return listSteps().stream()
        .flatMap(step ->
            Stream.ofNullable(
                step instanceof LookupStep lookup ? Steps.findOwnerExchange(lookup) : null))
        .findFirst()
        .filter(owner -> !owner.prefixOperands().isEmpty())
        .orElse(null);
  }
}
