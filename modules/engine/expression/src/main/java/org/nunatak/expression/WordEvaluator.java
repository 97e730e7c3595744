package org.nunatak.expression;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;

/** Evaluates a {@link WordFunction}, and parses the search only when it changes. */
final class WordEvaluator {
  private final EvaluationFrame frame;
  private final WordFunction function;
  private WordQuery.@Nullable Source parsedSource;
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
    return switch (function) {
      case MATCHES -> result.setBoolean(computeScore(arguments, new int[0]) > 0);
      case HAS_PHRASE -> {
        WordQuery query = getQuery(arguments);
        int phraseIndex = (int) arguments.getLast().getDouble();
        yield phraseIndex < 0 || phraseIndex >= query.phrases().size()
            ? null
            : result.setBoolean(query.countOccurrences(phraseIndex, extractWords(arguments)) > 0);
      }
      case SCORE -> {
        int[] weights = new int[arguments.size() - WordFunction.COMMON_ARGUMENT_COUNT];
        Arrays.setAll(
            weights,
            index -> (int) arguments.get(WordFunction.COMMON_ARGUMENT_COUNT + index).getDouble());
        yield weights.length == 0 || weights.length == getQuery(arguments).phrases().size()
            ? result.setFloatingPoint(NumberType.FLOAT, computeScore(arguments, weights))
            : null;
      }
      case HASH -> {
        TermBatchBuilder term =
            new TermBatchBuilder(1, 1 + arguments.getFirst().getText().getLength());
        arguments.getFirst().addTo(term);
        yield result.setInteger(TermBytes.computeShardedHash(term.buildView(), 0));
      }
      case SEARCH -> null;
    };
  }

  /** Like {@link #computeResult}, and also returns null if the search is malformed or too large. */
  @Nullable Value computeLenientResult(List<Value> arguments, Value result) {
    if (arguments.size() >= WordFunction.COMMON_ARGUMENT_COUNT
        && arguments.get(1).isStringLiteral()
        && arguments.get(2).isStringLiteral()) {
      try {
        getQuery(arguments);
      } catch (StoreException _) {
        return null;
      }
    }
    return computeResult(arguments, result);
  }

  private String extractWords(List<Value> arguments) {
    Text text = arguments.getFirst().getText();
    frame.recordWork(text.getLength());
    return TextFolding.extractWords(text.toString(), frame.getDeadline()::checkActive);
  }

  private float computeScore(List<Value> arguments, int[] weights) {
    String words = extractWords(arguments);
    return getQuery(arguments).computeScore(words, weights, () -> frame.recordWork(words.length()));
  }

  private WordQuery getQuery(List<Value> arguments) {
    WordQuery.Source source =
        new WordQuery.Source(
            arguments.get(1).getText().toString(), arguments.get(2).getText().toString());
    if (parsedQuery == null || !source.equals(parsedSource)) {
      parsedQuery = source.parseQuery();
      parsedSource = source;
    }
    return parsedQuery;
  }
}
