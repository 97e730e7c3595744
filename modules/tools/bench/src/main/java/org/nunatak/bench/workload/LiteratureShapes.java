package org.nunatak.bench.workload;

import static org.nunatak.bench.graph.Kind.AUTHOR;
import static org.nunatak.bench.graph.Kind.DISEASE;
import static org.nunatak.bench.graph.Kind.INSTITUTION;
import static org.nunatak.bench.graph.Kind.PAPER;
import static org.nunatak.bench.graph.Kind.PROTEIN;
import static org.nunatak.bench.graph.Schema.AUTHOR_INSTITUTION;
import static org.nunatak.bench.graph.Schema.AUTHOR_NAME;
import static org.nunatak.bench.graph.Schema.GENE_DISEASE;
import static org.nunatak.bench.graph.Schema.INSTITUTION_COUNTRY;
import static org.nunatak.bench.graph.Schema.INSTITUTION_NAME;
import static org.nunatak.bench.graph.Schema.JOURNAL_NAME;
import static org.nunatak.bench.graph.Schema.PAPER_ABSTRACT;
import static org.nunatak.bench.graph.Schema.PAPER_AUTHOR;
import static org.nunatak.bench.graph.Schema.PAPER_CITATION;
import static org.nunatak.bench.graph.Schema.PAPER_JOURNAL;
import static org.nunatak.bench.graph.Schema.PAPER_PROTEIN;
import static org.nunatak.bench.graph.Schema.PAPER_TITLE;
import static org.nunatak.bench.graph.Schema.PAPER_YEAR;
import static org.nunatak.bench.graph.Schema.PROTEIN_GENE;
import static org.nunatak.bench.graph.Schema.REVIEW;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Interactive shapes on papers and authors. Nightly deltas change the answers of several. */
final class LiteratureShapes {
  private LiteratureShapes() {}

  static List<Shape> createShapes() {
    return List.of(
        new TemplateShape(
                "paper-card",
                """
                SELECT ?title ?journalName ?authorName ?institutionName ?country ?abstract WHERE {
                  $keys dct:title ?title ; ls:journal ?journal ; dct:creator ?author .
                  ?journal ls:name ?journalName .
                  ?author ls:name ?authorName ; ls:affiliation ?institution .
                  ?institution ls:name ?institutionName ; ls:country ?country .
                  OPTIONAL { $keys dct:abstract ?abstract }
                }\
                """,
                model -> {
                  long paper = model.getKey();
                  for (long author : model.getTargets(PAPER_AUTHOR, paper)) {
                    long institution = model.getTarget(AUTHOR_INSTITUTION, author);
                    model.addRow(
                        model.getCell(PAPER_TITLE, paper),
                        model.getCell(JOURNAL_NAME, model.getTarget(PAPER_JOURNAL, paper)),
                        model.getCell(AUTHOR_NAME, author),
                        model.getCell(INSTITUTION_NAME, institution),
                        model.getCell(INSTITUTION_COUNTRY, institution),
                        model.getCell(PAPER_ABSTRACT, paper));
                  }
                })
            .withKey(PAPER),
        new TemplateShape(
                "latest-citations",
                """
                SELECT ?paper ?year ?title WHERE {
                  ?paper a ls:Paper ; ls:cites $keys ; ls:year ?year ; dct:title ?title .
                } ORDER BY DESC(?year) ?paper LIMIT 10\
                """,
                model -> {
                  for (long paper : model.getSources(PAPER_CITATION, model.getKey())) {
                    model.addRow(
                        model.getIri(PAPER, paper),
                        model.getCell(PAPER_YEAR, paper),
                        model.getCell(PAPER_TITLE, paper));
                  }
                  model.rows.keepHighest(1, 10);
                })
            .withKey(PAPER),
        new TemplateShape(
                "coauthors",
                """
                SELECT DISTINCT ?coauthor ?name ?country WHERE {
                  ?paper dct:creator $keys , ?coauthor .
                  ?coauthor ls:name ?name ; ls:affiliation/ls:country ?country .
                  FILTER(?coauthor != $keys)
                }\
                """,
                model -> {
                  for (long paper : model.getSources(PAPER_AUTHOR, model.getKey())) {
                    for (long author : model.getTargets(PAPER_AUTHOR, paper)) {
                      if (author != model.getKey()) {
                        model.addRow(
                            model.getIri(AUTHOR, author),
                            model.getCell(AUTHOR_NAME, author),
                            model.getCell(
                                INSTITUTION_COUNTRY, model.getTarget(AUTHOR_INSTITUTION, author)));
                      }
                    }
                  }
                  model.rows.removeDuplicates();
                })
            .withKey(AUTHOR),
        new TemplateShape(
                "institution-title-search",
                """
                SELECT DISTINCT ?paper ?title WHERE {
                  ?author ls:affiliation $keys .
                  ?paper dct:creator ?author ; dct:title ?title .
                  FILTER(REGEX(?title, $word, "i"))
                }\
                """,
                model -> {
                  for (long author : model.getSources(AUTHOR_INSTITUTION, model.getKey())) {
                    for (long paper : model.getSources(PAPER_AUTHOR, author)) {
                      if (model.getText(PAPER_TITLE, paper).contains(model.getWord())) {
                        model.addRow(model.getIri(PAPER, paper), model.getCell(PAPER_TITLE, paper));
                      }
                    }
                  }
                  model.rows.removeDuplicates();
                })
            .withKey(INSTITUTION)
            .withNumber(0, 100),
        new TemplateShape(
                "co-citations",
                """
                SELECT ?other (COUNT(?paper) AS ?count) WHERE {
                  ?paper ls:cites $keys , ?other .
                  ?other ls:year ?year .
                  FILTER(?other != $keys && ?year >= $number)
                } GROUP BY ?other ORDER BY DESC(?count) ?other LIMIT 10\
                """,
                model -> {
                  for (long paper : model.getSources(PAPER_CITATION, model.getKey())) {
                    for (long other : model.getTargets(PAPER_CITATION, paper)) {
                      if (other != model.getKey()
                          && model.getNumber(PAPER_YEAR, other) >= model.number) {
                        model.addRow(model.getIri(PAPER, other));
                      }
                    }
                  }
                  model.rows.countDuplicates();
                  model.rows.keepHighest(1, 10);
                })
            .withKey(PAPER)
            .withNumber(1990, 2010),
        new TemplateShape(
                "disease-literature",
                """
                  SELECT ?paper ?year ?title WHERE {
                    ?gene ls:associatedWith $keys .
                    ?target ls:encodedBy ?gene .
                ?paper ls:mentions ?target ; ls:year ?year ; dct:title ?title .
                    FILTER(?year >= $number && !CONTAINS(?title, "murine"))
                    FILTER NOT EXISTS { ?paper a ls:Review }
                  }\
                """,
                model -> {
                  for (long gene : model.getSources(GENE_DISEASE, model.getKey())) {
                    for (long protein : model.getSources(PROTEIN_GENE, gene)) {
                      for (long paper : model.getSources(PAPER_PROTEIN, protein)) {
                        if (model.getNumber(PAPER_YEAR, paper) >= model.number
                            && !REVIEW.contains(model.graph, paper)
                            && !model.getText(PAPER_TITLE, paper).contains("murine")) {
                          model.addRow(
                              model.getIri(PAPER, paper),
                              model.getCell(PAPER_YEAR, paper),
                              model.getCell(PAPER_TITLE, paper));
                        }
                      }
                    }
                  }
                })
            .withKey(DISEASE)
            .withNumber(1990, 2020),
        new TemplateShape(
                "recent-protein-authors",
                """
                SELECT ?paper ?year ?name WHERE {
                  {
                    SELECT ?paper ?year WHERE { ?paper ls:mentions $keys ; ls:year ?year }
                    ORDER BY DESC(?year) ?paper LIMIT 5
                  }
                  ?paper dct:creator ?author .
                  ?author ls:name ?name .
                }\
                """,
                model -> {
                  AnswerRows latest = new AnswerRows();
                  for (long paper : model.getSources(PAPER_PROTEIN, model.getKey())) {
                    latest.addRow(
                        model.getIri(PAPER, paper), model.getCell(PAPER_YEAR, paper), paper);
                  }
                  latest.keepHighest(1, 5);
                  for (List<@Nullable Object> row : latest.getRows()) {
                    for (long author : model.getTargets(PAPER_AUTHOR, AnswerRows.getLong(row, 2))) {
                      model.addRow(row.get(0), row.get(1), model.getCell(AUTHOR_NAME, author));
                    }
                  }
                })
            .withKey(PROTEIN));
  }
}
