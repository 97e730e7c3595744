package org.nunatak.bench.workload;

import com.google.common.collect.ImmutableSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.graph.Kind;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.graph.Link;
import org.nunatak.bench.graph.Schema;

/** A random join tree whose root is given by constants. Its name counts its edges. */
final class JoinShape extends Shape {
  /** How the text of a query identifies the root. */
  enum AnchorForm {
    /** Its IRI stands in the patterns. */
    IRI,
    /** {@code VALUES} binds its variable to one or more IRIs. */
    VALUES,
    /** It is the gene with a given symbol. */
    SYMBOL
  }

  /**
   * The constants of the root.
   *
   * @param hubLink the link by whose in-degree a hub is drawn, or null if none leads to the kind
   */
  record Anchor(Kind kind, AnchorForm form, int keyCount, @Nullable Link hubLink) {}

  /** What a query returns for equal solutions. */
  enum Aggregation {
    NONE,
    DISTINCT,
    /** One row, with their number in a further column. */
    COUNT
  }

  /**
   * The projection and the solution modifiers.
   *
   * @param variables the projected variables, of which the count is the last
   * @param limit null if the query returns all rows
   */
  record Projection(List<String> variables, Aggregation aggregation, @Nullable RowLimit limit) {}

  private static final Pattern PLACEHOLDER = Pattern.compile("\\$(\\d+)");

  private final String name;
  private final Anchor anchor;
  private final JoinBranch.Node root;
  private final Projection projection;
  private final CurationVariables curationVariables;
  private final List<Function<ShapeContext, String>> arguments = new ArrayList<>();
  private final String template;

  JoinShape(
      String name,
      Anchor anchor,
      JoinBranch.Node root,
      Projection projection,
      CurationVariables curationVariables,
      @Nullable Random patternShuffler) {
    this.name = name;
    this.anchor = anchor;
    this.root = root;
    this.projection = projection;
    this.curationVariables = curationVariables;
    this.template = Prefixes.addDeclarations(formatSelect(formatWhere(patternShuffler)));
  }

  private String formatWhere(@Nullable Random patternShuffler) {
    GroupWriter group = new GroupWriter(arguments, patternShuffler);
    String keys = group.addArgument(this::formatKeys);
    String variable = root.variable().name();
    if (anchor.form() == AnchorForm.SYMBOL) {
      group.addPattern(variable, Schema.GENE_SYMBOL.predicate(), keys);
    }
    root.write(anchor.form() == AnchorForm.IRI ? keys : variable, group);
    return (anchor.form() == AnchorForm.VALUES
            ? "  VALUES " + variable + " { " + keys + " }\n"
            : "")
        + group.formatBody();
  }

  private String formatKeys(ShapeContext model) {
    return anchor.form() == AnchorForm.SYMBOL
        ? '"' + model.getText(Schema.GENE_SYMBOL, model.getKey()) + '"'
        : model.keys.stream()
            .map(key -> "<" + model.getIri(anchor.kind(), key) + ">")
            .collect(Collectors.joining(" "));
  }

  private String formatSelect(String where) {
    List<String> variables = projection.variables();
    String patternVariables = String.join(" ", variables.subList(0, getPatternColumnCount()));
    String body = " WHERE {\n" + where + "}";
    String select =
        switch (projection.aggregation()) {
          case NONE -> "SELECT " + patternVariables + body;
          case DISTINCT -> "SELECT DISTINCT " + patternVariables + body;
          case COUNT ->
              "SELECT %s (COUNT(*) AS %s)%s GROUP BY %s"
                  .formatted(patternVariables, variables.getLast(), body, patternVariables);
        };
    RowLimit limit = projection.limit();
    return limit == null ? select : select + limit.formatModifiers(variables);
  }

  private int getPatternColumnCount() {
    return projection.variables().size() - (projection.aggregation() == Aggregation.COUNT ? 1 : 0);
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public boolean isOrdered() {
    return false;
  }

  @Override
  public CurationVariables getCurationVariables() {
    return curationVariables;
  }

  @Override
  public Query createQuery(LifeScienceGraph graph, EntitySampler sampler, RandomGenerator random) {
    Link hubLink = sampler.drawsHub(random) ? anchor.hubLink() : null;
    ImmutableSet.Builder<Long> keys = ImmutableSet.builder();
    for (int index = 0; index < anchor.keyCount(); index++) {
      keys.add(
          hubLink != null && index == 0
              ? sampler.sampleByInDegree(hubLink, random)
              : sampler.sampleUniformOrZipf(anchor.kind(), random));
    }
    ShapeContext model =
        new ShapeContext(
            graph, keys.build().asList(), random.nextLong(), _ -> 0, ShapeContext.UNLIMITED_WORK);
    String text =
        PLACEHOLDER
            .matcher(template)
            .replaceAll(match ->
                Matcher.quoteReplacement(
                    arguments.get(Integer.parseInt(match.group(1))).apply(model)));
    return new Query(this, model.keys, model.number, hubLink != null, text);
  }

  @Override
  void evaluate(ShapeContext model) {
    for (long key : model.keys) {
      for (@Nullable Object[] solution : root.match(model, key)) {
        model.addRow(Arrays.copyOf(solution, getPatternColumnCount()));
      }
    }
    switch (projection.aggregation()) {
      case NONE -> {}
      case DISTINCT -> model.rows.removeDuplicates();
      case COUNT -> model.rows.countDuplicates();
    }
    model.rows.setLimit(projection.limit());
  }
}
