package org.nunatak.bench.driver;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Counts wrong answers and errors, including those of the warm-up, and keeps one of each kind. */
final class ProblemLog {
  private static final int EXAMPLE_LIMIT = 12;

  private final Map<String, String> wrongAnswers = new LinkedHashMap<>();
  private final Map<String, String> errors = new LinkedHashMap<>();
  private long wrongAnswerCount;
  private long errorCount;

  synchronized void addWrongAnswer(String shape, String description) {
    wrongAnswerCount++;
    wrongAnswers.putIfAbsent(shape, "WRONG ANSWER in " + shape + ": " + description);
  }

  synchronized void addError(String shape, String description) {
    errorCount++;
    if (errors.size() < EXAMPLE_LIMIT) {
      errors.putIfAbsent(
          description.replaceAll("(?<!HTTP \\d{0,2})\\d|<[^>]*>", ""),
          "ERROR in " + shape + ": " + description);
    }
  }

  synchronized long getWrongAnswerCount() {
    return wrongAnswerCount;
  }

  synchronized long getErrorCount() {
    return errorCount;
  }

  synchronized List<String> getExamples() {
    return Stream.concat(errors.values().stream(), wrongAnswers.values().stream()).toList();
  }
}
