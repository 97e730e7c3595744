package org.nunatak.bench.workload;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Collects the text of a group graph pattern: its triple patterns, and then its other clauses. */
final class GroupWriter {
  private final List<Function<ShapeContext, String>> arguments;
  private final @Nullable Random patternShuffler;
  private final List<String> patterns = new ArrayList<>();
  private final List<String> clauses = new ArrayList<>();

  /**
   * Creates an empty group.
   *
   * @param arguments receives the functions that format the placeholders {@code $0}, {@code $1} and
   *     so on
   * @param patternShuffler null to keep the triple patterns in the order of the tree
   */
  GroupWriter(List<Function<ShapeContext, String>> arguments, @Nullable Random patternShuffler) {
    this.arguments = arguments;
    this.patternShuffler = patternShuffler;
  }

  /** Returns the placeholder of text that differs between the queries of a shape. */
  String addArgument(Function<ShapeContext, String> formatter) {
    arguments.add(formatter);
    return "$" + (arguments.size() - 1);
  }

  void addPattern(String subject, String predicateIri, String object) {
    patterns.add(subject + " " + Prefixes.abbreviateIri(predicateIri) + " " + object + " .");
  }

  void addType(String subject, String classIri) {
    patterns.add(subject + " a " + Prefixes.abbreviateIri(classIri) + " .");
  }

  void addFilter(String expression) {
    clauses.add("FILTER(" + expression + ")");
  }

  void addGroup(String keyword, Consumer<GroupWriter> body) {
    GroupWriter inner = new GroupWriter(arguments, patternShuffler);
    body.accept(inner);
    clauses.add(keyword + " {\n" + inner.formatBody() + "}");
  }

  /** Returns the indented lines between the braces. */
  String formatBody() {
    if (patternShuffler != null) {
      Collections.shuffle(patterns, patternShuffler);
    }
    return String.join("\n", Iterables.concat(patterns, clauses)).indent(2);
  }
}
