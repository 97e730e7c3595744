package org.nunatak.bench.workload;

import static org.nunatak.bench.graph.Kind.ACTIVITY;
import static org.nunatak.bench.graph.Kind.COMPOUND;
import static org.nunatak.bench.graph.Kind.PAPER;
import static org.nunatak.bench.graph.Kind.PROTEIN;
import static org.nunatak.bench.graph.Kind.TRIAL;
import static org.nunatak.bench.graph.Schema.ACTIVITY_ASSAY;
import static org.nunatak.bench.graph.Schema.ACTIVITY_COMPOUND;
import static org.nunatak.bench.graph.Schema.ACTIVITY_MEASURE;
import static org.nunatak.bench.graph.Schema.ACTIVITY_POTENCY;
import static org.nunatak.bench.graph.Schema.ASSAY_PAPER;
import static org.nunatak.bench.graph.Schema.ASSAY_TARGET;
import static org.nunatak.bench.graph.Schema.ASSAY_TYPE;
import static org.nunatak.bench.graph.Schema.AUTHOR_INSTITUTION;
import static org.nunatak.bench.graph.Schema.COMPOUND_RING_COUNT;
import static org.nunatak.bench.graph.Schema.INSTITUTION_COUNTRY;
import static org.nunatak.bench.graph.Schema.PAPER_AUTHOR;
import static org.nunatak.bench.graph.Schema.PAPER_CITATION;
import static org.nunatak.bench.graph.Schema.PAPER_PROTEIN;
import static org.nunatak.bench.graph.Schema.PAPER_TITLE;
import static org.nunatak.bench.graph.Schema.PAPER_YEAR;
import static org.nunatak.bench.graph.Schema.TRIAL_COMPOUND;
import static org.nunatak.bench.graph.Schema.TRIAL_ENROLLMENT;
import static org.nunatak.bench.graph.Schema.TRIAL_PHASE;
import static org.nunatak.bench.graph.Schema.TRIAL_STATUS;
import static org.nunatak.bench.graph.Schema.TRIAL_TITLE;
import static org.nunatak.bench.workload.AnalyticShapes.addCounts;
import static org.nunatak.bench.workload.AnalyticShapes.getOrganism;
import static org.nunatak.bench.workload.AnalyticShapes.streamEntities;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One query for each kind of large join. They have no parameters, so their answers can be computed
 * ahead of a run. No commit changes those answers; deltas do.
 */
final class LargeJoinShapes {
  private static final Pattern TITLE_PATTERN = Pattern.compile("^cell .*(ase|tion)$");

  /** One solution of a query that groups by {@code key}, and counts and sums {@code value}. */
  private record Addend(List<String> key, long value) {}

  private LargeJoinShapes() {}

  static List<Shape> createShapes() {
    return List.of(
        new TemplateShape(
            "large-star",
            """
            SELECT ?type ?measure (COUNT(*) AS ?count) (SUM(?potency) AS ?total) WHERE {
              ?activity ls:assay ?assay ; ls:compound ?compound ; ls:measure ?measure ;
                ls:potency ?potency .
              ?assay ls:assayType ?type .
            } GROUP BY ?type ?measure\
            """,
            LargeJoinShapes::evaluateStar),
        new TemplateShape(
            "large-chain",
            """
            SELECT ?country (COUNT(DISTINCT ?compound) AS ?count) WHERE {
              ?activity ls:compound ?compound ; ls:potency ?potency ; ls:assay ?assay .
              ?assay dct:source ?paper .
              ?paper dct:creator ?author .
              ?author ls:affiliation ?institution .
              ?institution ls:country ?country .
              FILTER(?potency >= 9.5)
            } GROUP BY ?country\
            """,
            LargeJoinShapes::evaluateChain),
        new TemplateShape(
            "large-subqueries",
            """
            SELECT ?type (COUNT(*) AS ?count) (SUM(?assayCount * ?paperCount) AS ?total) WHERE {
              {
                SELECT ?target ?type (COUNT(*) AS ?assayCount) WHERE {
                  ?assay ls:target ?target ; ls:assayType ?type .
                } GROUP BY ?target ?type
              }
              {
                SELECT ?target (COUNT(*) AS ?paperCount) WHERE {
                  ?paper ls:mentions ?target ; ls:year ?year .
                  FILTER(?year >= 2005)
                } GROUP BY ?target
              }
            } GROUP BY ?type\
            """,
            LargeJoinShapes::evaluateSubqueries),
        new TemplateShape(
            "large-text",
            """
            SELECT ?year (COUNT(*) AS ?count) WHERE {
              ?paper dct:title ?title ; ls:year ?year .
              FILTER(CONTAINS(?title, "kinase protein") || STRLEN(?title) > 90
                || REGEX(?title, "^cell .*(ase|tion)$"))
            } GROUP BY ?year\
            """,
            LargeJoinShapes::evaluateTextFilters),
        new TemplateShape(
            "large-top-k",
            """
            SELECT ?compound (SUM(?enrollment) AS ?total) WHERE {
              ?trial ls:intervention ?compound ; ls:enrollment ?enrollment .
              ?compound ls:ringCount ?ringCount .
              FILTER(?ringCount >= 3)
            } GROUP BY ?compound ORDER BY DESC(?total) ?compound LIMIT 100\
            """,
            LargeJoinShapes::evaluateTopK),
        new TemplateShape(
            "large-negation",
            """
            SELECT ?organism (COUNT(*) AS ?count) WHERE {
              ?target ls:encodedBy ?gene .
              ?gene ls:organism ?organism .
              FILTER NOT EXISTS { ?assay ls:target ?target }
            } GROUP BY ?organism\
            """,
            LargeJoinShapes::evaluateNegation),
        new TemplateShape(
            "large-triangles",
            """
            SELECT (COUNT(*) AS ?count) WHERE {
              ?first ls:cites ?second, ?third ; ls:year ?year .
              ?second ls:cites ?third .
              FILTER(?year >= 2011)
            }\
            """,
            LargeJoinShapes::evaluateTriangles),
        new TemplateShape(
            "large-result",
            """
            SELECT ?trial ?title WHERE {
              ?trial ls:phase 3 ; ls:status "completed" ; ls:enrollment ?enrollment ;
                dct:title ?title .
              FILTER(?enrollment >= 750)
            }\
            """,
            LargeJoinShapes::evaluateLargeResult));
  }

  private static void evaluateStar(ShapeContext model) {
    addCountsAndSums(
        model,
        streamEntities(model, ACTIVITY)
            .mapToObj(activity ->
                new Addend(
                    List.of(
                        model.getText(ASSAY_TYPE, model.getTarget(ACTIVITY_ASSAY, activity)),
                        model.getText(ACTIVITY_MEASURE, activity)),
                    model.getNumber(ACTIVITY_POTENCY, activity))),
        100);
  }

  private static void evaluateChain(ShapeContext model) {
    addCounts(
        model,
        streamEntities(model, COMPOUND)
            .boxed()
            .<String>mapMulti((compound, output) -> {
              Set<String> countries = new HashSet<>();
              for (long activity : model.getSources(ACTIVITY_COMPOUND, compound)) {
                if (model.getNumber(ACTIVITY_POTENCY, activity) >= 950) {
                  long paper =
                      model.getTarget(ASSAY_PAPER, model.getTarget(ACTIVITY_ASSAY, activity));
                  for (long author : model.getTargets(PAPER_AUTHOR, paper)) {
                    countries.add(
                        model.getText(
                            INSTITUTION_COUNTRY, model.getTarget(AUTHOR_INSTITUTION, author)));
                  }
                }
              }
              countries.forEach(output);
            }));
  }

  private static void evaluateSubqueries(ShapeContext model) {
    addCountsAndSums(
        model,
        streamEntities(model, PROTEIN)
            .boxed()
            .<Addend>mapMulti((protein, output) -> {
              Multiset<String> assayTypes = HashMultiset.create();
              for (long assay : model.getSources(ASSAY_TARGET, protein)) {
                assayTypes.add(model.getText(ASSAY_TYPE, assay));
              }
              long paperCount =
                  assayTypes.isEmpty()
                      ? 0
                      : Arrays.stream(model.getSources(PAPER_PROTEIN, protein))
                          .filter(paper -> model.getNumber(PAPER_YEAR, paper) >= 2005)
                          .count();
              if (paperCount > 0) {
                assayTypes.forEachEntry((type, assayCount) ->
                    output.accept(new Addend(List.of(type), assayCount * paperCount)));
              }
            }),
        1);
  }

  private static void evaluateTextFilters(ShapeContext model) {
    addCounts(
        model,
        streamEntities(model, PAPER)
            .filter(paper -> {
              String title = model.getText(PAPER_TITLE, paper);
              return title.contains("kinase protein")
                  || title.length() > 90
                  || TITLE_PATTERN.matcher(title).matches();
            })
            .mapToObj(paper -> model.getCell(PAPER_YEAR, paper)));
  }

  private static void evaluateTopK(ShapeContext model) {
    model.rows.setHighest(
        streamEntities(model, COMPOUND)
            .filter(compound -> model.getNumber(COMPOUND_RING_COUNT, compound) >= 3)
            .boxed()
            .mapMulti((compound, output) -> {
              long total = 0;
              for (long trial : model.getSources(TRIAL_COMPOUND, compound)) {
                total += model.getNumber(TRIAL_ENROLLMENT, trial);
              }
              if (total > 0) {
                output.accept(AnswerRows.createRow(model.getIri(COMPOUND, compound), total));
              }
            }),
        1,
        100);
  }

  private static void evaluateNegation(ShapeContext model) {
    addCounts(
        model,
        streamEntities(model, PROTEIN)
            .filter(protein -> model.getSources(ASSAY_TARGET, protein).length == 0)
            .mapToObj(protein -> getOrganism(model, protein)));
  }

  private static void evaluateTriangles(ShapeContext model) {
    model.addRow(
        streamEntities(model, PAPER)
            .filter(first -> model.getNumber(PAPER_YEAR, first) >= 2011)
            .map(first -> {
              long[] cited = model.getTargets(PAPER_CITATION, first);
              long count = 0;
              for (long second : cited) {
                for (long third : model.getTargets(PAPER_CITATION, second)) {
                  count += Longs.contains(cited, third) ? 1 : 0;
                }
              }
              return count;
            })
            .sum());
  }

  private static void evaluateLargeResult(ShapeContext model) {
    model
        .graph
        .streamEntities(TRIAL)
        .filter(trial ->
            model.getNumber(TRIAL_PHASE, trial) == 3
                && model.getText(TRIAL_STATUS, trial).equals("completed")
                && model.getNumber(TRIAL_ENROLLMENT, trial) >= 750)
        .forEach(
            trial -> model.addRow(model.getIri(TRIAL, trial), model.getCell(TRIAL_TITLE, trial)));
  }

  /** Adds a row for each key, with the count of its addends and their sum over {@code divisor}. */
  private static void addCountsAndSums(ShapeContext model, Stream<Addend> addends, double divisor) {
    addends
        .collect(Collectors.groupingBy(Addend::key, Collectors.summarizingLong(Addend::value)))
        .forEach((key, values) ->
            model.addRow(
                Stream.concat(key.stream(), Stream.of(values.getCount(), values.getSum() / divisor))
                    .toArray()));
  }
}
