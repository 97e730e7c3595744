package org.nunatak.query;

import java.util.Locale;
import org.apache.jena.riot.out.NodeFmtLib;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Symbols;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Profile;
import org.nunatak.query.execution.Step;
import org.nunatak.query.planner.Plan;

/** Formats a plan as an indented list of steps, with measurements if there is a profile. */
final class PlanFormatter {
  private final Symbols symbols;
  private final Bindings bindings;
  private final @Nullable Profile profile;
  private final StringBuilder text = new StringBuilder();

  PlanFormatter(Symbols symbols, Bindings bindings, @Nullable Profile profile) {
    this.symbols = symbols;
    this.bindings = bindings;
    this.profile = profile;
  }

  String formatPlan(Plan plan) {
    appendPipeline(plan.pipeline(), "", "");
    if (plan.offset() > 0) {
      text.append("Offset ").append(plan.offset()).append('\n');
    }
    if (plan.limit() < Long.MAX_VALUE) {
      text.append("Limit ").append(plan.limit()).append('\n');
    }
    return text.toString();
  }

  private void appendPipeline(Pipeline pipeline, String firstIndent, String indent) {
    String lineIndent = firstIndent;
    for (Step step : pipeline.steps()) {
      text.append(lineIndent).append(step.describeStep(this::formatOperand));
      text.append(
          String.format(Locale.ROOT, "  (estimated rows %.0f", step.getEstimatedRowCount()));
      if (profile != null) {
        Profile.Counters counters = profile.getCounters(step);
        text.append(
            String.format(
                Locale.ROOT,
                ", rows %d, time %.3f ms",
                counters.getOutputRowCount(),
                counters.getNanos() / 1e6));
      }
      text.append(")\n");
      step.getChildren().forEach(child -> appendPipeline(child, indent + "  - ", indent + "    "));
      lineIndent = indent;
    }
  }

  private String formatOperand(int operand) {
    return Operands.isVariable(operand)
        ? symbols.getSlotName(operand)
        : NodeFmtLib.strNT(bindings.terms().getNode(bindings.getConstant(operand)));
  }
}
