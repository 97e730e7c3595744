package org.nunatak.bench.workload;

import static org.nunatak.bench.graph.Kind.DISEASE;
import static org.nunatak.bench.graph.Kind.PROTEIN;
import static org.nunatak.bench.graph.Kind.TERM;
import static org.nunatak.bench.graph.Kind.TRIAL;
import static org.nunatak.bench.graph.Schema.ASSAY_TARGET;
import static org.nunatak.bench.graph.Schema.DISEASE_HIERARCHY;
import static org.nunatak.bench.graph.Schema.GENE_CHROMOSOME;
import static org.nunatak.bench.graph.Schema.GENE_DISEASE;
import static org.nunatak.bench.graph.Schema.GENE_ORGANISM;
import static org.nunatak.bench.graph.Schema.GENE_SYMBOL;
import static org.nunatak.bench.graph.Schema.INTERACTIONS;
import static org.nunatak.bench.graph.Schema.PROTEIN_GENE;
import static org.nunatak.bench.graph.Schema.PROTEIN_LABEL;
import static org.nunatak.bench.graph.Schema.PROTEIN_MASS;
import static org.nunatak.bench.graph.Schema.PROTEIN_TERM;
import static org.nunatak.bench.graph.Schema.TERM_GERMAN_LABEL;
import static org.nunatak.bench.graph.Schema.TERM_HIERARCHY;
import static org.nunatak.bench.graph.Schema.TERM_LABEL;
import static org.nunatak.bench.graph.Schema.TRIAL_DISEASE;
import static org.nunatak.bench.graph.Schema.TRIAL_PHASE;
import static org.nunatak.bench.graph.Schema.TRIAL_START;
import static org.nunatak.bench.graph.Schema.TRIAL_TITLE;

import java.util.List;

/** Interactive shapes on interactions, ontologies and diseases. */
final class BiologyShapes {
  private BiologyShapes() {}

  static List<Shape> createShapes() {
    return List.of(
        new TemplateShape(
                "interaction-triangles",
                """
                SELECT ?second ?third ?name WHERE {
                  $keys ls:interactsWith ?second .
                  ?second ls:interactsWith ?third .
                  ?third ls:interactsWith $keys ; rdfs:label ?name .
                }\
                """,
                model -> {
                  for (long second : model.getPartners(model.getKey())) {
                    for (long third : model.getPartners(second)) {
                      if (INTERACTIONS.hasEdge(model.graph, third, model.getKey())) {
                        model.addRow(
                            model.getIri(PROTEIN, second),
                            model.getIri(PROTEIN, third),
                            model.getCell(PROTEIN_LABEL, third));
                      }
                    }
                  }
                })
            .withKey(PROTEIN),
        new TemplateShape(
                "indirect-partners",
                """
                SELECT DISTINCT ?partner ?mass WHERE {
                  $keys ls:interactsWith/ls:interactsWith ?partner .
                  ?partner ls:mass ?mass .
                  FILTER(?mass > $number)
                  MINUS { $keys ls:interactsWith ?partner }
                }\
                """,
                model -> {
                  for (long neighbor : model.getPartners(model.getKey())) {
                    for (long partner : model.getPartners(neighbor)) {
                      if (model.getNumber(PROTEIN_MASS, partner) > model.number
                          && !INTERACTIONS.hasEdge(model.graph, model.getKey(), partner)) {
                        model.addRow(
                            model.getIri(PROTEIN, partner), model.getCell(PROTEIN_MASS, partner));
                      }
                    }
                  }
                  model.rows.removeDuplicates();
                })
            .withKey(PROTEIN)
            .withNumber(5_000, 100_000),
        new TemplateShape(
                "term-ancestors",
                """
                SELECT DISTINCT ?ancestor ?label ?germanLabel WHERE {
                  $keys rdfs:subClassOf+ ?ancestor .
                  ?ancestor rdfs:label ?label .
                  FILTER(LANG(?label) = "en")
                  OPTIONAL { ?ancestor rdfs:label ?germanLabel FILTER(LANG(?germanLabel) = "de") }
                }\
                """,
                model -> {
                  for (long ancestor : TERM_HIERARCHY.getAncestors(model.getKey())) {
                    if (ancestor != model.getKey()) {
                      model.addRow(
                          model.getIri(TERM, ancestor),
                          model.getCell(TERM_LABEL, ancestor),
                          model.getCell(TERM_GERMAN_LABEL, ancestor));
                    }
                  }
                })
            .withKey(TERM),
        new TemplateShape(
                "term-members",
                """
                SELECT ?member ?name ?symbol ?organism WHERE {
                  ?member a ls:Protein ; ls:classifiedWith $keys ; rdfs:label ?name ; ls:encodedBy ?gene .
                  ?gene ls:symbol ?symbol ; ls:organism ?organism .
                }\
                """,
                model -> {
                  for (long protein : model.getSources(PROTEIN_TERM, model.getKey())) {
                    long gene = model.getTarget(PROTEIN_GENE, protein);
                    model.addRow(
                        model.getIri(PROTEIN, protein),
                        model.getCell(PROTEIN_LABEL, protein),
                        model.getCell(GENE_SYMBOL, gene),
                        model.getCell(GENE_ORGANISM, gene));
                  }
                })
            .withKey(TERM),
        new TemplateShape(
                "disease-trials",
                """
                SELECT DISTINCT ?trial ?title ?phase ?start WHERE {
                  ?disease rdfs:subClassOf* $keys .
                  ?trial ls:condition ?disease ; dct:title ?title ; ls:phase ?phase ; ls:startDate ?start .
                  FILTER(?start >= $date)
                }\
                """,
                model -> {
                  for (long disease :
                      DISEASE_HIERARCHY.getDescendants(
                          model.graph, model.getKey(), model::chargeWork)) {
                    for (long trial : model.getSources(TRIAL_DISEASE, disease)) {
                      if (model.getNumber(TRIAL_START, trial) >= model.number) {
                        model.addRow(
                            model.getIri(TRIAL, trial),
                            model.getCell(TRIAL_TITLE, trial),
                            model.getCell(TRIAL_PHASE, trial),
                            model.getCell(TRIAL_START, trial));
                      }
                    }
                  }
                })
            .withKey(DISEASE)
            .withNumber(11_000, 17_000),
        new TemplateShape(
                "untested-disease-targets",
                """
                SELECT ?target ?symbol ?chromosome WHERE {
                  ?gene ls:associatedWith $keys ; ls:symbol ?symbol ; ls:chromosome ?chromosome .
                  ?target ls:encodedBy ?gene .
                  FILTER NOT EXISTS { ?assay ls:target ?target }
                }\
                """,
                model -> {
                  for (long gene : model.getSources(GENE_DISEASE, model.getKey())) {
                    for (long protein : model.getSources(PROTEIN_GENE, gene)) {
                      if (model.getSources(ASSAY_TARGET, protein).length == 0) {
                        model.addRow(
                            model.getIri(PROTEIN, protein),
                            model.getCell(GENE_SYMBOL, gene),
                            model.getCell(GENE_CHROMOSOME, gene));
                      }
                    }
                  }
                })
            .withKey(DISEASE));
  }
}
