package org.nunatak.bench.workload;

import static org.nunatak.bench.graph.Kind.GENE;
import static org.nunatak.bench.graph.Kind.PAPER;
import static org.nunatak.bench.graph.Kind.PROTEIN;
import static org.nunatak.bench.graph.Kind.TERM;
import static org.nunatak.bench.graph.Schema.GENE_ORGANISM;
import static org.nunatak.bench.graph.Schema.GENE_SYMBOL;
import static org.nunatak.bench.graph.Schema.PAPER_TITLE;
import static org.nunatak.bench.graph.Schema.PAPER_YEAR;
import static org.nunatak.bench.graph.Schema.PROTEIN_GENE;
import static org.nunatak.bench.graph.Schema.PROTEIN_LABEL;
import static org.nunatak.bench.graph.Schema.PROTEIN_MASS;
import static org.nunatak.bench.graph.Schema.PROTEIN_SEQUENCE;
import static org.nunatak.bench.graph.Schema.TERM_HIERARCHY;
import static org.nunatak.bench.graph.Schema.TERM_LABEL;

import java.util.List;
import org.nunatak.bench.graph.Curation;

/** Interactive shapes that read the triples that commits change. */
final class CurationShapes {
  private CurationShapes() {}

  static List<Shape> createShapes() {
    return List.of(
        new TemplateShape(
                "protein-card",
                """
                SELECT ?revision ?name ?mass ?sequence ?symbol ?organism WHERE {
                  $keys a ls:Protein ; ls:revision ?revision ; rdfs:label ?name ; ls:mass ?mass ;
                    ls:sequence ?sequence ; ls:encodedBy ?gene .
                  ?gene ls:symbol ?symbol ; ls:organism ?organism .
                }\
                """,
                model -> {
                  long protein = model.getKey();
                  long gene = model.getTarget(PROTEIN_GENE, protein);
                  model.addRow(
                      model.getRevision(protein),
                      model.getCell(PROTEIN_LABEL, protein),
                      model.getCell(PROTEIN_MASS, protein),
                      model.getCell(PROTEIN_SEQUENCE, protein),
                      model.getCell(GENE_SYMBOL, gene),
                      model.getCell(GENE_ORGANISM, gene));
                })
            .withKey(PROTEIN),
        new TemplateShape(
                "protein-annotations",
                """
                SELECT ?revision ?annotation ?evidence ?comment ?termLabel ?title ?year WHERE {
                  $keys ls:revision ?revision ; ls:annotation ?annotation .
                  ?annotation a ls:Annotation ; ls:evidence ?evidence ; rdfs:comment ?comment ;
                    ls:term ?term ; dct:source ?paper .
                  ?term rdfs:label ?termLabel .
                  ?paper dct:title ?title ; ls:year ?year .
                  FILTER(LANGMATCHES(LANG(?termLabel), "en"))
                }\
                """,
                model -> {
                  for (Curation.Annotation annotation : model.getAnnotations(model.getKey())) {
                    model.addRow(
                        model.getRevision(model.getKey()),
                        annotation.getIri(),
                        annotation.evidence(),
                        annotation.getComment(),
                        model.getCell(TERM_LABEL, annotation.term()),
                        model.getCell(PAPER_TITLE, annotation.paper()),
                        model.getCell(PAPER_YEAR, annotation.paper()));
                  }
                })
            .withKey(PROTEIN),
        new TemplateShape(
                "partner-evidence-counts",
                """
                SELECT ?protein ?revision ?evidence (COUNT(?annotation) AS ?count) WHERE {
                  $keys ls:interactsWith ?protein .
                  ?protein ls:revision ?revision ; ls:annotation ?annotation .
                  ?annotation ls:evidence ?evidence .
                } GROUP BY ?protein ?revision ?evidence\
                """,
                model -> {
                  for (long protein : model.getPartners(model.getKey())) {
                    String iri = model.getIri(PROTEIN, protein);
                    for (Curation.Annotation annotation : model.getAnnotations(protein)) {
                      model.addRow(iri, model.getRevision(protein), annotation.evidence());
                    }
                  }
                  model.rows.countDuplicates();
                })
            .withKey(PROTEIN),
        new TemplateShape(
                "inferred-annotations",
                """
                SELECT DISTINCT ?revision ?ancestor WHERE {
                  $keys ls:revision ?revision ; ls:annotation ?annotation .
                  ?annotation ls:term ?term .
                  ?term rdfs:subClassOf* ?ancestor .
                }\
                """,
                model -> {
                  for (Curation.Annotation annotation : model.getAnnotations(model.getKey())) {
                    for (long ancestor : TERM_HIERARCHY.getAncestors(annotation.term())) {
                      model.addRow(model.getRevision(model.getKey()), model.getIri(TERM, ancestor));
                    }
                  }
                  model.rows.removeDuplicates();
                })
            .withKey(PROTEIN),
        new TemplateShape(
                "symbol-experimental-terms",
                """
                SELECT ?protein ?revision ?term WHERE {
                  ?gene ls:symbol $symbol .
                  ?protein ls:encodedBy ?gene ; ls:revision ?revision .
                  OPTIONAL {
                    ?protein ls:annotation ?annotation .
                    ?annotation ls:evidence ?evidence ; ls:term ?term .
                    FILTER(?evidence != "IEA")
                  }
                }\
                """,
                model -> {
                  for (long protein : model.getSources(PROTEIN_GENE, model.getKey())) {
                    String iri = model.getIri(PROTEIN, protein);
                    List<Curation.Annotation> annotations =
                        model.getAnnotations(protein).stream()
                            .filter(annotation -> !annotation.evidence().equals("IEA"))
                            .toList();
                    for (Curation.Annotation annotation : annotations) {
                      model.addRow(
                          iri, model.getRevision(protein), model.getIri(TERM, annotation.term()));
                    }
                    if (annotations.isEmpty()) {
                      model.addRow(iri, model.getRevision(protein), null);
                    }
                  }
                })
            .withKey(GENE),
        new TemplateShape(
                "protein-list",
                """
                SELECT ?protein ?revision ?name ?paper WHERE {
                  VALUES ?protein { $keys }
                  ?protein ls:revision ?revision ; rdfs:label ?name ; ls:annotation ?annotation .
                  ?annotation dct:source ?paper .
                }\
                """,
                model -> {
                  for (long protein : model.keys) {
                    String iri = model.getIri(PROTEIN, protein);
                    String name = model.getCell(PROTEIN_LABEL, protein);
                    for (Curation.Annotation annotation : model.getAnnotations(protein)) {
                      model.addRow(
                          iri,
                          model.getRevision(protein),
                          name,
                          model.getIri(PAPER, annotation.paper()));
                    }
                  }
                })
            .withKeys(PROTEIN, 8));
  }
}
