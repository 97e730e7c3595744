package org.nunatak.expression;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.WordQuery.Dialect;

/** Evaluates a {@link WordFunction}, and parses the search only when it changes. */
final class WordEvaluator {
  private final EvaluationFrame frame;
  private final WordFunction function;
  private String parsedText = "";
  private Dialect parsedDialect = Dialect.JENA;
  private @Nullable WordQuery parsedQuery;

  WordEvaluator(EvaluationFrame frame, WordFunction function) {
    this.frame = frame;
    this.function = function;
  }

  /** Returns {@code result}, or null if an argument has the wrong type. */
  @Nullable Value computeResult(List<Value> arguments, Value result) {
    for (int index = 0; index < arguments.size(); index++) {
      Value argument = arguments.get(index);
      if (index < WordFunction.COMMON_ARGUMENT_COUNT
          ? !argument.isStringLiteral()
          : argument.getNumberType() == NumberType.NONE) {
        return null;
      }
    }
    WordQuery query = getQuery(arguments.get(1), arguments.get(2));
    List<Value> numbers = arguments.subList(WordFunction.COMMON_ARGUMENT_COUNT, arguments.size());
    String words =
        TextFolding.extractWords(
            arguments.getFirst().getText().toString(), frame.getDeadline()::checkActive);
    frame.recordWork(arguments.getFirst().getText().getLength());

    return switch (function) {
      case MATCHES -> result.setBoolean(computeScore(query, words, List.of()) > 0);
      case HAS_PHRASE -> {
        int phraseIndex = (int) numbers.getFirst().getDouble();
        yield phraseIndex < 0 || phraseIndex >= query.phrases().size()
            ? null
            : result.setInteger(Math.min(1, query.countOccurrences(phraseIndex, words)));
      }
      case SCORE ->
          numbers.isEmpty() || numbers.size() == 1 + query.phrases().size()
              ? result.setFloatingPoint(
                  NumberType.FLOAT, (float) computeScore(query, words, numbers))
              : null;
    };
  }

  private double computeScore(WordQuery query, String words, List<Value> matchCounts) {
    double[] scores = new double[query.phrases().size()];
    double halfSaturation = WordQuery.computeHalfSaturation(words);
    for (int index = 0; index < scores.length; index++) {
      frame.recordWork(words.length());
      int frequency = query.countOccurrences(index, words);
      if (frequency > 0) {
        double inverseShare =
            matchCounts.isEmpty()
                ? 1
                : matchCounts.getFirst().getDouble()
                    / Math.max(1, matchCounts.get(1 + index).getDouble());
        // StrictMath gives the same bits on every node.
        scores[index] = StrictMath.log1p(inverseShare) * frequency / (frequency + halfSaturation);
      }
    }
    return query.combineScores(scores);
  }

  private WordQuery getQuery(Value search, Value dialectName) {
    String text = search.getText().toString();
    Dialect dialect = Dialect.fromName(dialectName.getText().toString());
    if (parsedQuery == null || dialect != parsedDialect || !text.equals(parsedText)) {
      parsedQuery = WordQuery.parseQuery(text, dialect);
      parsedText = text;
      parsedDialect = dialect;
    }
    return parsedQuery;
  }
}
