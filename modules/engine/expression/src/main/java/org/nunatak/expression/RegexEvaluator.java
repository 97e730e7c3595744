package org.nunatak.expression;

import com.google.common.collect.Iterables;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/** Evaluates REGEX and REPLACE, and recompiles the pattern only when it changes. */
final class RegexEvaluator implements Evaluator {
  /** Matching a longer pattern counts toward the checks of the deadline. */
  private static final int MAX_UNCOUNTED_PATTERN_BYTES = 256;

  private static final Text NO_FLAGS = new Text();

  private final EvaluationFrame frame;
  private final Value result;
  private final StringReservation resultReservation;
  private final Evaluator input;
  private final Evaluator pattern;
  private final @Nullable Evaluator replacement;
  private final @Nullable Evaluator flags;

  private final Text compiledPattern = new Text();
  private final Text compiledFlags = new Text();
  private @Nullable RegularExpression compiled;
  private boolean isCompiled;

  /** The arguments that determine {@link #compiled}. */
  private final List<Evaluator> patternArguments;

  /** Whether {@link #compiled} applies to all further rows of the batch. */
  private boolean isCurrentInBatch;

  /** The arguments are input, pattern, the replacement if {@code replaces}, and optional flags. */
  RegexEvaluator(EvaluationFrame frame, List<Evaluator> arguments, boolean replaces) {
    this.frame = frame;
    result = frame.createRegister();
    input =
        StringReservation.wrapOperand(frame, StringReservation.SEARCH_COPY_COUNT, arguments.get(0));
    List<Evaluator> parsedOperands =
        StringReservation.wrapOperands(
            frame, StringReservation.EXPANSION_COPY_COUNT, arguments.subList(1, arguments.size()));
    pattern = parsedOperands.getFirst();
    replacement = replaces ? parsedOperands.get(1) : null;
    flags = arguments.size() > (replaces ? 3 : 2) ? parsedOperands.getLast() : null;
    patternArguments =
        flags == null ? List.of(arguments.get(1)) : List.of(arguments.get(1), arguments.getLast());
    resultReservation = new StringReservation(frame, StringReservation.CONVERSION_COPY_COUNT);
    frame.addSizeEstimate(() ->
        compiledPattern.getLength()
            + compiledFlags.getLength()
            + (compiled == null ? 0 : compiled.estimateRetainedBytes()));
    frame.addResetAction(() -> {
      isCurrentInBatch = false;
      if (compiled != null) {
        compiled.releaseInput();
      }
    });
  }

  @Override
  public @Nullable Value evaluate() {
    Value string = input.evaluate();
    RegularExpression regex = getRegularExpression();
    if (string == null || !string.isStringLiteral() || regex == null) {
      return null;
    }
    frame.recordWork(string.getText().getLength());
    if (replacement == null) {
      return result.setBoolean(regex.findMatch(string.getText(), frame.getDeadline()));
    }
    Text replacementText = evaluateString(replacement);
    String replaced =
        replacementText == null
            ? null
            : regex.replaceMatches(
                string.getText(),
                replacementText.toString(),
                resultReservation,
                frame.getDeadline());
    frame.recordWork(replaced == null ? 0 : replaced.length());
    return replaced == null ? null : result.setStringLike(string, replaced);
  }

  private @Nullable RegularExpression getRegularExpression() {
    if (isCurrentInBatch) {
      return compiled;
    }
    Text patternText = evaluateString(pattern);
    Text flagsText = flags == null ? NO_FLAGS : evaluateString(flags);
    if (patternText == null || flagsText == null) {
      return null;
    }
    frame.recordWork(patternText.getLength());
    if (!isCompiled
        || !patternText.equalsText(compiledPattern)
        || !flagsText.equalsText(compiledFlags)) {
      compiled =
          RegularExpression.compilePattern(
              patternText.toString(), flagsText.toString(), replacement != null);
      isCompiled = true;
      copyText(patternText, compiledPattern);
      copyText(flagsText, compiledFlags);
    }
    isCurrentInBatch =
        Iterables.all(patternArguments, RegexEvaluator::isConstantInBatch)
            && patternText.getLength() <= MAX_UNCOUNTED_PATTERN_BYTES;
    return compiled;
  }

  private static boolean isConstantInBatch(Evaluator evaluator) {
    return evaluator instanceof ConstantEvaluator
        || (evaluator instanceof ColumnEvaluator column
            && column.findConstantId() != TermIds.UNBOUND);
  }

  private static @Nullable Text evaluateString(Evaluator evaluator) {
    Value value = evaluator.evaluate();
    return value != null && value.getKind() == TermKind.STRING ? value.getText() : null;
  }

  private static void copyText(Text source, Text target) {
    target.setRange(
        Arrays.copyOfRange(source.data, source.start, source.end), 0, source.getLength());
  }
}
