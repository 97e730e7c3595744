package org.nunatak.bench.workload;

import static org.nunatak.bench.graph.Kind.ACTIVITY;
import static org.nunatak.bench.graph.Kind.ASSAY;
import static org.nunatak.bench.graph.Kind.COMPOUND;
import static org.nunatak.bench.graph.Kind.DISEASE;
import static org.nunatak.bench.graph.Kind.INSTITUTION;
import static org.nunatak.bench.graph.Kind.PAPER;
import static org.nunatak.bench.graph.Kind.TRIAL;
import static org.nunatak.bench.graph.Schema.ACTIVITY_ASSAY;
import static org.nunatak.bench.graph.Schema.ACTIVITY_COMPOUND;
import static org.nunatak.bench.graph.Schema.ACTIVITY_MEASURE;
import static org.nunatak.bench.graph.Schema.ACTIVITY_POTENCY;
import static org.nunatak.bench.graph.Schema.ASSAY_PAPER;
import static org.nunatak.bench.graph.Schema.ASSAY_TARGET;
import static org.nunatak.bench.graph.Schema.ASSAY_TYPE;
import static org.nunatak.bench.graph.Schema.COMPOUND_LABEL;
import static org.nunatak.bench.graph.Schema.COMPOUND_RING_COUNT;
import static org.nunatak.bench.graph.Schema.COMPOUND_SMILES;
import static org.nunatak.bench.graph.Schema.COMPOUND_WEIGHT;
import static org.nunatak.bench.graph.Schema.DISEASE_LABEL;
import static org.nunatak.bench.graph.Schema.GENE_DISEASE;
import static org.nunatak.bench.graph.Schema.GENE_SYMBOL;
import static org.nunatak.bench.graph.Schema.PAPER_TITLE;
import static org.nunatak.bench.graph.Schema.PROTEIN_GENE;
import static org.nunatak.bench.graph.Schema.TRIAL_COMPOUND;
import static org.nunatak.bench.graph.Schema.TRIAL_DISEASE;
import static org.nunatak.bench.graph.Schema.TRIAL_ENROLLMENT;
import static org.nunatak.bench.graph.Schema.TRIAL_SPONSOR;
import static org.nunatak.bench.graph.Schema.TRIAL_STATUS;
import static org.nunatak.bench.graph.Schema.TRIAL_TITLE;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Interactive shapes on compounds, assays and trials. */
final class ChemistryShapes {
  private ChemistryShapes() {}

  static List<Shape> createShapes() {
    return List.of(
        new TemplateShape(
                "compound-card",
                """
                SELECT ?name ?weight ?ringCount ?smiles WHERE {
                  $keys a ls:Compound ; rdfs:label ?name ; ls:weight ?weight ; ls:ringCount ?ringCount .
                  OPTIONAL { $keys ls:smiles ?smiles }
                }\
                """,
                model -> {
                  long compound = model.getKey();
                  model.addRow(
                      model.getCell(COMPOUND_LABEL, compound),
                      model.getCell(COMPOUND_WEIGHT, compound),
                      model.getCell(COMPOUND_RING_COUNT, compound),
                      model.getCell(COMPOUND_SMILES, compound));
                })
            .withKey(COMPOUND),
        new TemplateShape(
                "compound-targets",
                """
                SELECT ?symbol ?measure ?potency ?assayType WHERE {
                  ?activity a ls:Activity ; ls:compound $keys ; ls:measure ?measure ; ls:potency ?potency ;
                    ls:assay ?assay .
                  ?assay ls:assayType ?assayType ; ls:target ?target .
                  ?target ls:encodedBy ?gene .
                  ?gene ls:symbol ?symbol .
                }\
                """,
                model -> {
                  for (long activity : model.getSources(ACTIVITY_COMPOUND, model.getKey())) {
                    long assay = model.getTarget(ACTIVITY_ASSAY, activity);
                    long gene = model.getTarget(PROTEIN_GENE, model.getTarget(ASSAY_TARGET, assay));
                    model.addRow(
                        model.getCell(GENE_SYMBOL, gene),
                        model.getCell(ACTIVITY_MEASURE, activity),
                        model.getCell(ACTIVITY_POTENCY, activity),
                        model.getCell(ASSAY_TYPE, assay));
                  }
                })
            .withKey(COMPOUND),
        new TemplateShape(
                "potent-disease-compounds",
                """
                SELECT ?activity ?potency ?name WHERE {
                  ?gene ls:associatedWith $keys .
                  ?target ls:encodedBy ?gene .
                  ?assay ls:target ?target .
                  ?activity ls:assay ?assay ; ls:potency ?potency ; ls:compound ?compound .
                  ?compound rdfs:label ?name .
                  FILTER(?potency >= $hundredths)
                } ORDER BY DESC(?potency) ?activity LIMIT 20\
                """,
                model -> {
                  for (long gene : model.getSources(GENE_DISEASE, model.getKey())) {
                    for (long protein : model.getSources(PROTEIN_GENE, gene)) {
                      for (long assay : model.getSources(ASSAY_TARGET, protein)) {
                        addPotentActivities(model, assay);
                      }
                    }
                  }
                  model.rows.keepHighest(1, 20);
                })
            .withKey(DISEASE)
            .withNumber(600, 900),
        new TemplateShape(
                "assay-summary",
                """
                SELECT ?measure (COUNT(*) AS ?count) (MAX(?potency) AS ?best) (SUM(?ringCount) AS ?rings) WHERE {
                  ?activity ls:assay $keys ; ls:measure ?measure ; ls:potency ?potency ; ls:compound ?compound .
                  ?compound ls:ringCount ?ringCount .
                } GROUP BY ?measure\
                """,
                model ->
                    Arrays.stream(model.getSources(ACTIVITY_ASSAY, model.getKey()))
                        .boxed()
                        .collect(
                            Collectors.groupingBy(
                                activity -> model.getText(ACTIVITY_MEASURE, activity)))
                        .forEach((measure, activities) ->
                            model.addRow(
                                measure,
                                activities.size(),
                                activities.stream()
                                        .mapToLong(
                                            activity -> model.getNumber(ACTIVITY_POTENCY, activity))
                                        .max()
                                        .orElseThrow()
                                    / 100.0,
                                activities.stream()
                                    .mapToLong(activity ->
                                        model.getNumber(
                                            COMPOUND_RING_COUNT,
                                            model.getTarget(ACTIVITY_COMPOUND, activity)))
                                    .sum())))
            .withKey(ASSAY),
        new TemplateShape(
                "compound-evidence",
                """
                SELECT DISTINCT ?source ?title WHERE {
                  { ?source ls:intervention $keys }
                  UNION
                  { ?activity ls:compound $keys ; ls:assay ?assay . ?assay dct:source ?source }
                  ?source dct:title ?title .
                }\
                """,
                model -> {
                  for (long trial : model.getSources(TRIAL_COMPOUND, model.getKey())) {
                    model.addRow(model.getIri(TRIAL, trial), model.getCell(TRIAL_TITLE, trial));
                  }
                  for (long activity : model.getSources(ACTIVITY_COMPOUND, model.getKey())) {
                    long paper =
                        model.getTarget(ASSAY_PAPER, model.getTarget(ACTIVITY_ASSAY, activity));
                    model.addRow(model.getIri(PAPER, paper), model.getCell(PAPER_TITLE, paper));
                  }
                  model.rows.removeDuplicates();
                })
            .withKey(COMPOUND),
        new TemplateShape(
                "sponsor-pipeline",
                """
                SELECT ?trial ?name ?indication ?size WHERE {
                  ?trial ls:sponsor $keys ; ls:status ?status ; ls:enrollment ?enrollment ;
                    ls:intervention ?compound ; ls:condition ?disease .
                  ?compound rdfs:label ?name .
                  ?disease rdfs:label ?indication .
                  FILTER(?status IN ("completed", "recruiting"))
                  BIND(IF(?enrollment > $number, "large", "small") AS ?size)
                }\
                """,
                model -> {
                  for (long trial : model.getSources(TRIAL_SPONSOR, model.getKey())) {
                    if (List.of("completed", "recruiting")
                        .contains(model.getText(TRIAL_STATUS, trial))) {
                      for (long compound : model.getTargets(TRIAL_COMPOUND, trial)) {
                        model.addRow(
                            model.getIri(TRIAL, trial),
                            model.getCell(COMPOUND_LABEL, compound),
                            model.getCell(DISEASE_LABEL, model.getTarget(TRIAL_DISEASE, trial)),
                            model.getNumber(TRIAL_ENROLLMENT, trial) > model.number
                                ? "large"
                                : "small");
                      }
                    }
                  }
                })
            .withKey(INSTITUTION)
            .withNumber(100, 2_000));
  }

  private static void addPotentActivities(ShapeContext model, long assay) {
    for (long activity : model.getSources(ACTIVITY_ASSAY, assay)) {
      if (model.getNumber(ACTIVITY_POTENCY, activity) >= model.number) {
        model.addRow(
            model.getIri(ACTIVITY, activity),
            model.getCell(ACTIVITY_POTENCY, activity),
            model.getCell(COMPOUND_LABEL, model.getTarget(ACTIVITY_COMPOUND, activity)));
      }
    }
  }
}
