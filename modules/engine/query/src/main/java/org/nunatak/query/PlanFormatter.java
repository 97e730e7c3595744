package org.nunatak.query;

import com.google.common.base.Ascii;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.jena.riot.out.NodeFmtLib;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Symbols;
import org.nunatak.query.distributed.StageReport;
import org.nunatak.query.exchange.ExchangeStep;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Profile;
import org.nunatak.query.execution.Step;
import org.nunatak.query.planner.Plan;
import org.nunatak.query.stage.Fragment;
import org.nunatak.query.stage.SegmentStep;
import org.nunatak.query.stage.Stage;
import org.nunatak.runtime.StoreException;

/** Formats a plan as an indented list of steps, with measurements if there is a profile. */
final class PlanFormatter {
  /** A plan repeats a term or a name in each step, so the query's length does not bound its own. */
  private static final int MAX_TEXT_LENGTH = 1_000_000;

  private static final int MAX_OPERAND_LENGTH = 500;

  private final Symbols symbols;
  private final Bindings bindings;
  private final @Nullable Profile profile;
  private final Map<Step, StageReport> reports;
  private final Map<Step, Pipeline> substitutes = new HashMap<>();
  private final Map<Step, Step> replacements = new HashMap<>();
  private final Map<Step, String> labelsByScan = new HashMap<>();
  private final Set<Step> ownerLookups = new HashSet<>();
  private final StringBuilder text = new StringBuilder();

  PlanFormatter(
      Symbols symbols,
      Bindings bindings,
      @Nullable Profile profile,
      Map<Step, StageReport> reports) {
    this.reports = reports;
    this.symbols = symbols;
    this.bindings = bindings;
    this.profile = profile;
  }

  String formatPlan(Plan plan, List<Fragment> fragments) {
    for (Fragment fragment : fragments) {
      substitutes.put(fragment.replacedStep(), fragment.remainder());
      for (Stage stage : fragment.stages()) {
        replacements.putAll(stage.replacements());
        ownerLookups.addAll(stage.ownerLookups());
        stage.scans().stream()
            .filter(Stage.Scan::isByValue)
            .forEach(scan ->
                labelsByScan.put(
                    scan.step(),
                    scan.position() == Pattern.Quad.SUBJECT ? " [by subject]" : " [by object]"));
      }
    }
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
    List<Step> steps = pipeline.steps();
    // The first stage starts with the step that the substitute is keyed by.
    Pipeline substitute = steps.isEmpty() ? null : substitutes.remove(steps.getFirst());
    if (substitute != null) {
      appendPipeline(substitute, firstIndent, indent);
    } else if (steps.size() == 1 && steps.getFirst() instanceof SegmentStep segment) {
      appendPipeline(segment.getChildren().getFirst(), firstIndent, indent);
    } else {
      appendSteps(steps, firstIndent, indent);
    }
  }

  private void appendSteps(List<Step> steps, String firstIndent, String indent) {
    String lineIndent = firstIndent;
    for (Step planned : steps) {
      Step step = replacements.getOrDefault(planned, planned);
      if (step instanceof ExchangeStep exchange) {
        appendPipeline(exchange.getProducer(), lineIndent, indent);
        lineIndent = indent;
      }
      text.append(lineIndent).append(step.describeStep(this::formatOperand));
      text.append(labelsByScan.getOrDefault(step, ""));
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
      StageReport report = reports.get(step);
      if (report != null) {
        text.append("; ").append(report.formatReport());
      }
      text.append(")\n");
      if (text.length() > MAX_TEXT_LENGTH) {
        throw new StoreException(
            StoreException.Code.LIMIT_EXCEEDED,
            "the text of the plan exceeds the limit of %d characters".formatted(MAX_TEXT_LENGTH));
      }
      // A lookup on the owner of its keys never switches to its hash join.
      if (!ownerLookups.contains(step)) {
        step.getChildren()
            .forEach(child -> appendPipeline(child, indent + "  - ", indent + "    "));
      }
      lineIndent = indent;
    }
  }

  private String formatOperand(int operand) {
    if (operand == Operands.ALL_GRAPHS) {
      return "(all graphs)";
    }
    String operandText =
        Operands.isVariable(operand)
            ? symbols.getSlotName(operand)
            : NodeFmtLib.strNT(bindings.terms().getNode(bindings.getConstant(operand)));
    return Ascii.truncate(operandText, MAX_OPERAND_LENGTH, "...");
  }
}
