package org.nunatak.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import java.time.LocalDate;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.nunatak.bench.graph.Kind;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.graph.Schema;
import org.nunatak.bench.graph.Texts;
import org.nunatak.bench.graph.Vocabulary;

/**
 * A query template, with the function that computes its answer from the generated graph.
 *
 * <p>The template may contain {@code $keys} (the IRIs of Zipf-distributed entities), {@code
 * $symbol} (the symbol of such a gene), and {@code $number} (uniform in a range) or that number as
 * {@code $hundredths}, as a {@code $date}, as the IRI of a {@code $term} or as the index of a
 * {@code $word}. A shape that reads curated data projects {@code ?revision}, and {@code ?protein}
 * unless that is its key.
 */
final class TemplateShape extends Shape {

  private static final Pattern PLACEHOLDER = Pattern.compile("\\$[a-z]+");

  private final String name;
  private final String template;
  private final Consumer<ShapeContext> evaluator;
  private final boolean ordered;
  private Kind keyKind = Kind.PROTEIN;
  private int keyCount;
  private long numberMinimum;
  private long numberLimit = 1;
  private long variantLimit = Long.MAX_VALUE;

  TemplateShape(String name, String body, Consumer<ShapeContext> evaluator) {
    this.name = name;
    this.evaluator = evaluator;
    this.ordered = body.lastIndexOf("ORDER BY") > body.lastIndexOf('}');
    this.template = Prefixes.addDeclarations(body);
  }

  TemplateShape withKey(Kind kind) {
    return withKeys(kind, 1);
  }

  TemplateShape withKeys(Kind kind, int count) {
    keyKind = kind;
    keyCount = count;
    return this;
  }

  TemplateShape withNumber(long minimum, long limit) {
    numberMinimum = minimum;
    numberLimit = limit;
    return this;
  }

  @Override
  public Shape limitVariants(long count) {
    checkArgument(count > 0, "expected at least 1 variant, actual %s", count);
    variantLimit = count;
    return this;
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public CurationVariables getCurationVariables() {
    return CurationVariables.DEFAULT;
  }

  @Override
  public boolean isOrdered() {
    return ordered;
  }

  @Override
  public Query createQuery(LifeScienceGraph graph, EntitySampler sampler, RandomGenerator random) {
    ImmutableList<Long> keys =
        Stream.generate(() -> sampler.sampleEntity(keyKind, random))
            .limit(keyCount)
            .distinct()
            .collect(ImmutableList.toImmutableList());
    long number = drawNumber(random);
    String text =
        PLACEHOLDER
            .matcher(template)
            .replaceAll(match ->
                Matcher.quoteReplacement(formatArgument(match.group(), graph, keys, number)));
    return new Query(this, keys, number, false, text);
  }

  private long drawNumber(RandomGenerator random) {
    long valueCount = numberLimit - numberMinimum;
    return variantLimit >= valueCount
        ? random.nextLong(numberMinimum, numberLimit)
        : numberMinimum + valueCount * (2 * random.nextLong(variantLimit) + 1) / (2 * variantLimit);
  }

  private String formatArgument(
      String placeholder, LifeScienceGraph graph, List<Long> keys, long number) {
    return switch (placeholder) {
      case "$keys" ->
          keys.stream()
              .map(key -> "<" + graph.getIri(keyKind, key) + ">")
              .collect(Collectors.joining(" "));
      case "$symbol" -> '"' + Schema.GENE_SYMBOL.getText(graph, keys.getFirst()) + '"';
      case "$number" -> Long.toString(number);
      case "$hundredths" -> Double.toString(number / 100.0);
      case "$date" -> "\"" + LocalDate.ofEpochDay(number) + "\"^^<" + Vocabulary.XSD + "date>";
      case "$term" -> "<" + graph.getIri(Kind.TERM, number) + ">";
      case "$word" -> '"' + Texts.WORDS.get((int) number) + '"';
      default ->
          throw new IllegalStateException("unknown placeholder " + placeholder + " in " + name);
    };
  }

  @Override
  void evaluate(ShapeContext model) {
    evaluator.accept(model);
  }
}
