package org.nunatak.query.operator;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.KeyGroups;

/**
 * Binds one variable that several triple patterns constrain. For each row it enumerates the pattern
 * with the fewest matches and tests the others, which makes cyclic joins worst-case optimal.
 */
public final class IntersectStep extends Step {
  private final List<Pattern.Quad> quads;
  private final List<Pipeline> alternatives;
  private final int slot;

  /** {@code alternatives[i]} looks up all of {@code quads}, starting with {@code quads[i]}. */
  public IntersectStep(List<Pattern.Quad> quads, List<Pipeline> alternatives, int slot) {
    this.quads = quads;
    this.alternatives = alternatives;
    this.slot = slot;
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    return Pipeline.applyDemand(alternatives, demand);
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return "Intersect " + formatOperand.apply(slot);
  }

  @Override
  public List<Pipeline> getChildren() {
    return alternatives;
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    List<Operator> chains = alternatives.stream().map(p -> driver.createChain(p, next)).toList();
    return batch -> {
      int rowCount = batch.getRowCount();
      long[] fewestMatches = new long[rowCount];
      Arrays.fill(fewestMatches, Long.MAX_VALUE);
      int[] choices = new int[rowCount];
      for (int choice = 0; choice < quads.size(); choice++) {
        updateChoices(driver, batch, choice, fewestMatches, choices);
      }
      int[] rows = new int[rowCount];
      for (int choice = 0; choice < quads.size(); choice++) {
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
          rows[count] = row;
          count += choices[row] == choice ? 1 : 0;
        }
        if (count > 0
            && !chains
                .get(choice)
                .pushBatch(count == rowCount ? batch : batch.selectRows(rows, count))) {
          return false;
        }
      }
      return true;
    };
  }

  private void updateChoices(
      PipelineDriver driver, Batch batch, int choice, long[] fewest, int[] choices) {
    int[] operands = quads.get(choice).operands();
    int variableMask = 0;
    for (int position = 0; position < operands.length; position++) {
      boolean isBound = Operands.isVariable(operands[position]) && operands[position] != slot;
      variableMask |= isBound ? 1 << position : 0;
    }
    BoundQuad quad = new BoundQuad(quads.get(choice), variableMask, driver.getBindings());
    AccessPath path = quad.choosePath(batch, false, Demand.NO_SLOT);
    PrefixBuilder builder = new PrefixBuilder(quad, path);
    long[] counts =
        driver.getBindings().source().estimateRowCounts(path.order(), builder.buildPrefixes(batch));
    KeyGroups groups = builder.getGroups();
    for (int group = 0; group < counts.length; group++) {
      for (int i = groups.getGroupStart(group); i < groups.getGroupEnd(group); i++) {
        int row = groups.getSortedRows()[i];
        if (counts[group] < fewest[row]) {
          fewest[row] = counts[group];
          choices[row] = choice;
        }
      }
    }
  }
}
