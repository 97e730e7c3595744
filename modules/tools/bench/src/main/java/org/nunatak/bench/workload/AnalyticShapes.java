package org.nunatak.bench.workload;

import static org.nunatak.bench.graph.Kind.ACTIVITY;
import static org.nunatak.bench.graph.Kind.COMPOUND;
import static org.nunatak.bench.graph.Kind.JOURNAL;
import static org.nunatak.bench.graph.Kind.PAPER;
import static org.nunatak.bench.graph.Kind.PROTEIN;
import static org.nunatak.bench.graph.Kind.TRIAL;
import static org.nunatak.bench.graph.Schema.ACTIVITY_ASSAY;
import static org.nunatak.bench.graph.Schema.ACTIVITY_COMPOUND;
import static org.nunatak.bench.graph.Schema.ACTIVITY_POTENCY;
import static org.nunatak.bench.graph.Schema.ASSAY_TARGET;
import static org.nunatak.bench.graph.Schema.AUTHOR_INSTITUTION;
import static org.nunatak.bench.graph.Schema.COMPOUND_RING_COUNT;
import static org.nunatak.bench.graph.Schema.COMPOUND_WEIGHT;
import static org.nunatak.bench.graph.Schema.DRUG;
import static org.nunatak.bench.graph.Schema.GENE_ORGANISM;
import static org.nunatak.bench.graph.Schema.INSTITUTION_COUNTRY;
import static org.nunatak.bench.graph.Schema.INTERACTIONS;
import static org.nunatak.bench.graph.Schema.JOURNAL_NAME;
import static org.nunatak.bench.graph.Schema.PAPER_AUTHOR;
import static org.nunatak.bench.graph.Schema.PAPER_CITATION;
import static org.nunatak.bench.graph.Schema.PAPER_JOURNAL;
import static org.nunatak.bench.graph.Schema.PAPER_TITLE;
import static org.nunatak.bench.graph.Schema.PAPER_YEAR;
import static org.nunatak.bench.graph.Schema.PROTEIN_GENE;
import static org.nunatak.bench.graph.Schema.PROTEIN_MASS;
import static org.nunatak.bench.graph.Schema.PROTEIN_TERM;
import static org.nunatak.bench.graph.Schema.TERM_HIERARCHY;
import static org.nunatak.bench.graph.Schema.TRIAL_COMPOUND;
import static org.nunatak.bench.graph.Schema.TRIAL_ENROLLMENT;
import static org.nunatak.bench.graph.Schema.TRIAL_PHASE;
import static org.nunatak.bench.graph.Schema.TRIAL_SPONSOR;
import static org.nunatak.bench.graph.Schema.TRIAL_START;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.graph.Kind;

/** Shapes that join and aggregate whole predicates. No commit changes their answers; deltas do. */
final class AnalyticShapes {
  private AnalyticShapes() {}

  static List<Shape> createShapes() {
    return List.of(
        new TemplateShape(
            "class-sizes",
            """
            SELECT ?class (COUNT(*) AS ?count) WHERE {
              ?entity a ?class .
              FILTER(?class NOT IN (ls:Annotation, ls:Drug, ls:Review))
            } GROUP BY ?class\
            """,
            model -> {
              for (Kind kind : Kind.values()) {
                model.addRow(kind.classIri, model.graph.streamEntities(kind).count());
              }
            }),
        new TemplateShape(
                "busiest-journals",
                """
                SELECT ?journal ?name (COUNT(?paper) AS ?count) WHERE {
                  ?paper a ls:Paper ; ls:journal ?journal ; ls:year ?year .
                  ?journal ls:name ?name .
                  FILTER(?year >= $number)
                } GROUP BY ?journal ?name ORDER BY DESC(?count) ?journal LIMIT 20\
                """,
                model -> {
                  addCounts(
                      model,
                      streamRecentPapers(model)
                          .mapToObj(paper -> model.getTarget(PAPER_JOURNAL, paper)),
                      journal ->
                          AnswerRows.createRow(
                              model.getIri(JOURNAL, journal),
                              model.getCell(JOURNAL_NAME, journal)));
                  model.rows.keepHighest(2, 20);
                })
            .withNumber(1995, 2015),
        new TemplateShape(
                "most-cited-papers",
                """
                SELECT ?cited (COUNT(*) AS ?count) WHERE {
                  ?paper ls:cites ?cited ; ls:year ?year .
                  FILTER(?year >= $number)
                } GROUP BY ?cited ORDER BY DESC(?count) ?cited LIMIT 20\
                """,
                model ->
                    model.rows.setHighest(
                        streamEntities(model, PAPER)
                            .mapToObj(cited ->
                                AnswerRows.createRow(
                                    model.getIri(PAPER, cited),
                                    Arrays.stream(model.getSources(PAPER_CITATION, cited))
                                        .filter(paper -> isRecent(model, paper))
                                        .count()))
                            .filter(row -> !Objects.equals(row.get(1), 0.0)),
                        1,
                        20))
            .withNumber(1995, 2015),
        new TemplateShape(
                "potency-by-organism",
                """
                SELECT ?organism (COUNT(*) AS ?count) WHERE {
                  ?activity ls:potency ?potency ; ls:assay ?assay .
                  ?assay ls:target ?target .
                  ?target ls:encodedBy ?gene .
                  ?gene ls:organism ?organism .
                  FILTER(?potency >= $hundredths)
                } GROUP BY ?organism\
                """,
                model ->
                    addCounts(
                        model,
                        streamEntities(model, ACTIVITY)
                            .filter(activity ->
                                model.getNumber(ACTIVITY_POTENCY, activity) >= model.number)
                            .mapToObj(activity ->
                                getOrganism(
                                    model,
                                    model.getTarget(
                                        ASSAY_TARGET, model.getTarget(ACTIVITY_ASSAY, activity))))))
            .withNumber(690, 710),
        new TemplateShape(
                "papers-by-country",
                """
                SELECT ?country (COUNT(DISTINCT ?paper) AS ?count) WHERE {
                  ?paper ls:year ?year ; dct:creator ?author .
                  ?author ls:affiliation ?institution .
                  ?institution ls:country ?country .
                  FILTER(?year >= $number)
                } GROUP BY ?country\
                """,
                model ->
                    addCounts(
                        model,
                        streamRecentPapers(model)
                            .boxed()
                            .flatMap(paper ->
                                Arrays.stream(model.getTargets(PAPER_AUTHOR, paper))
                                    .mapToObj(author ->
                                        model.getText(
                                            INSTITUTION_COUNTRY,
                                            model.getTarget(AUTHOR_INSTITUTION, author)))
                                    .distinct())))
            .withNumber(2000, 2020),
        new TemplateShape(
                "title-word-trend",
                """
                SELECT ?year (COUNT(*) AS ?count) WHERE {
                  ?paper dct:title ?title ; ls:year ?year .
                  FILTER(CONTAINS(LCASE(?title), $word))
                } GROUP BY ?year\
                """,
                model ->
                    addCounts(
                        model,
                        streamEntities(model, PAPER)
                            .filter(paper ->
                                model.getText(PAPER_TITLE, paper).contains(model.getWord()))
                            .mapToObj(paper -> model.getCell(PAPER_YEAR, paper))))
            .withNumber(0, 40),
        new TemplateShape(
                "enrollment-by-country",
                """
                SELECT ?country ?phase (COUNT(*) AS ?count) (SUM(?enrollment) AS ?total)
                  (MAX(?enrollment) AS ?largest) WHERE {
                  ?trial a ls:Trial ; ls:phase ?phase ; ls:enrollment ?enrollment ; ls:startDate ?start ;
                    ls:sponsor ?sponsor .
                  ?sponsor ls:country ?country .
                  FILTER(?start >= $date)
                } GROUP BY ?country ?phase\
                """,
                AnalyticShapes::addEnrollmentStatistics)
            .withNumber(11_000, 15_000),
        new TemplateShape(
                "triangle-count",
                """
                SELECT (COUNT(*) AS ?count) WHERE {
                  ?first ls:interactsWith ?second ; ls:mass ?mass .
                  ?second ls:interactsWith ?third .
                  ?third ls:interactsWith ?first .
                  FILTER(?mass > $number)
                }\
                """,
                model ->
                    model.addRow(
                        streamHeavyProteins(model)
                            .flatMap(first ->
                                Arrays.stream(model.getPartners(first))
                                    .flatMap(second -> Arrays.stream(model.getPartners(second)))
                                    .filter(
                                        third -> INTERACTIONS.hasEdge(model.graph, third, first)))
                            .count()))
            .withNumber(50_000, 50_020),
        new TemplateShape(
                "ontology-branch-members",
                """
                SELECT ?organism (COUNT(DISTINCT ?member) AS ?count) WHERE {
                  ?term rdfs:subClassOf* $term .
                  ?member ls:classifiedWith ?term ; ls:encodedBy ?gene .
                  ?gene ls:organism ?organism .
                } GROUP BY ?organism\
                """,
                model -> {
                  LongOpenHashSet branch =
                      new LongOpenHashSet(
                          TERM_HIERARCHY.getDescendants(
                              model.graph, model.number, edgeCount -> {}));
                  addCounts(
                      model,
                      streamEntities(model, PROTEIN)
                          .filter(protein ->
                              Arrays.stream(model.getTargets(PROTEIN_TERM, protein))
                                  .anyMatch(branch::contains))
                          .mapToObj(protein -> getOrganism(model, protein)));
                })
            .withNumber(1, 4),
        new TemplateShape(
                "drugs-without-trials",
                """
                SELECT ?ringCount (COUNT(*) AS ?count) WHERE {
                  ?drug a ls:Drug ; ls:weight ?weight ; ls:ringCount ?ringCount .
                  FILTER(?weight < $number)
                  FILTER NOT EXISTS { ?trial ls:intervention ?drug }
                } GROUP BY ?ringCount\
                """,
                model ->
                    addCounts(
                        model,
                        streamEntities(model, COMPOUND)
                            .filter(drug ->
                                DRUG.contains(model.graph, drug)
                                    && model.getNumber(COMPOUND_WEIGHT, drug) < model.number * 100
                                    && model.getSources(TRIAL_COMPOUND, drug).length == 0)
                            .mapToObj(drug -> model.getCell(COMPOUND_RING_COUNT, drug))))
            .withNumber(500, 800),
        // Every snapshot has one revision and at least one complete annotation per protein.
        new TemplateShape(
                "curation-coverage",
                """
                SELECT ?organism (COUNT(?version) AS ?count) WHERE {
                  ?member ls:revision ?version ; ls:mass ?mass ; ls:encodedBy ?gene .
                  ?gene ls:organism ?organism .
                  FILTER(?mass > $number)
                  FILTER EXISTS { ?member ls:annotation ?annotation . ?annotation ls:term ?term }
                } GROUP BY ?organism\
                """,
                model ->
                    addCounts(
                        model,
                        streamHeavyProteins(model)
                            .mapToObj(protein -> getOrganism(model, protein))))
            .withNumber(5_000, 20_000),
        new TemplateShape(
                "promiscuity-histogram",
                """
                SELECT ?targetCount (COUNT(*) AS ?count) WHERE {
                  {
                    SELECT ?compound (COUNT(DISTINCT ?target) AS ?targetCount) WHERE {
                      ?activity ls:compound ?compound ; ls:potency ?potency ; ls:assay ?assay .
                      ?assay ls:target ?target .
                      FILTER(?potency >= $hundredths)
                    } GROUP BY ?compound
                  }
                } GROUP BY ?targetCount\
                """,
                model ->
                    addCounts(
                        model,
                        streamEntities(model, COMPOUND)
                            .map(compound ->
                                Arrays.stream(model.getSources(ACTIVITY_COMPOUND, compound))
                                    .filter(activity ->
                                        model.getNumber(ACTIVITY_POTENCY, activity) >= model.number)
                                    .map(activity ->
                                        model.getTarget(
                                            ASSAY_TARGET,
                                            model.getTarget(ACTIVITY_ASSAY, activity)))
                                    .distinct()
                                    .count())
                            .filter(targetCount -> targetCount > 0)
                            .boxed()))
            .withNumber(690, 710),
        new TemplateShape(
                "journal-self-citations",
                """
                SELECT ?year (COUNT(*) AS ?count) WHERE {
                  ?paper ls:journal ?journal ; ls:cites ?cited ; ls:year ?year .
                  ?cited ls:journal ?journal .
                  FILTER(?year >= $number)
                } GROUP BY ?year\
                """,
                model ->
                    addCounts(
                        model,
                        streamRecentPapers(model)
                            .boxed()
                            .flatMap(paper ->
                                Arrays.stream(model.getTargets(PAPER_CITATION, paper))
                                    .filter(cited ->
                                        model.getTarget(PAPER_JOURNAL, cited)
                                            == model.getTarget(PAPER_JOURNAL, paper))
                                    .mapToObj(cited -> model.getCell(PAPER_YEAR, paper)))))
            .withNumber(1995, 2015));
  }

  private static void addEnrollmentStatistics(ShapeContext model) {
    record Group(String country, long phase) {}
    Map<Group, LongSummaryStatistics> groups =
        streamEntities(model, TRIAL)
            .filter(trial -> model.getNumber(TRIAL_START, trial) >= model.number)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    trial ->
                        new Group(
                            model.getText(
                                INSTITUTION_COUNTRY, model.getTarget(TRIAL_SPONSOR, trial)),
                            model.getNumber(TRIAL_PHASE, trial)),
                    Collectors.summarizingLong(trial -> model.getNumber(TRIAL_ENROLLMENT, trial))));
    groups.forEach((group, enrollment) ->
        model.addRow(
            group.country(),
            group.phase(),
            enrollment.getCount(),
            enrollment.getSum(),
            enrollment.getMax()));
  }

  static LongStream streamEntities(ShapeContext model, Kind kind) {
    return model.graph.streamEntities(kind).parallel();
  }

  private static LongStream streamRecentPapers(ShapeContext model) {
    return streamEntities(model, PAPER).filter(paper -> isRecent(model, paper));
  }

  private static LongStream streamHeavyProteins(ShapeContext model) {
    return streamEntities(model, PROTEIN)
        .filter(protein -> model.getNumber(PROTEIN_MASS, protein) > model.number);
  }

  private static boolean isRecent(ShapeContext model, long paper) {
    return model.getNumber(PAPER_YEAR, paper) >= model.number;
  }

  static String getOrganism(ShapeContext model, long protein) {
    return model.getText(GENE_ORGANISM, model.getTarget(PROTEIN_GENE, protein));
  }

  /** Adds one row per distinct cell of {@code cells}, with its frequency. */
  static <K> void addCounts(ShapeContext model, Stream<K> cells) {
    addCounts(model, cells, cell -> AnswerRows.createRow(cell));
  }

  private static <K> void addCounts(
      ShapeContext model, Stream<K> keys, Function<K, List<@Nullable Object>> formatter) {
    keys.collect(Collectors.groupingBy(key -> key, Collectors.counting()))
        .forEach((key, count) -> model.rows.addGroup(formatter.apply(key), count));
  }
}
