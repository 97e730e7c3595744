package org.nunatak.bench.graph;

import static org.nunatak.bench.graph.Kind.ACTIVITY;
import static org.nunatak.bench.graph.Kind.ASSAY;
import static org.nunatak.bench.graph.Kind.AUTHOR;
import static org.nunatak.bench.graph.Kind.COMPOUND;
import static org.nunatak.bench.graph.Kind.DISEASE;
import static org.nunatak.bench.graph.Kind.GENE;
import static org.nunatak.bench.graph.Kind.INSTITUTION;
import static org.nunatak.bench.graph.Kind.JOURNAL;
import static org.nunatak.bench.graph.Kind.PAPER;
import static org.nunatak.bench.graph.Kind.PROTEIN;
import static org.nunatak.bench.graph.Kind.TERM;
import static org.nunatak.bench.graph.Kind.TRIAL;
import static org.nunatak.bench.graph.Vocabulary.DCT;
import static org.nunatak.bench.graph.Vocabulary.RDFS;
import static org.nunatak.bench.graph.Vocabulary.SCHEMA;

import com.google.common.collect.ImmutableSet;
import java.util.ArrayList;
import java.util.List;
import org.nunatak.bench.graph.NumberAttribute.Format;
import org.nunatak.bench.graph.TextAttribute.TextFunction;

/** The properties of each kind of entity. Every entity also has the rdf:type of its kind. */
public final class Schema {
  private static final List<Property> PROPERTIES = new ArrayList<>();
  private static final String LABEL = RDFS + "label";

  public static final Hierarchy TERM_HIERARCHY = register(new Hierarchy(TERM));
  public static final TextAttribute TERM_LABEL = defineSentence(TERM, LABEL, "en", 4);
  public static final TextAttribute TERM_GERMAN_LABEL =
      register(
          new TextAttribute(
              TERM, LABEL, "de", false, 50, (entity, hash) -> Texts.createName(hash, 6)));

  public static final Hierarchy DISEASE_HIERARCHY = register(new Hierarchy(DISEASE));
  public static final TextAttribute DISEASE_LABEL = defineSentence(DISEASE, LABEL, "en", 3);

  public static final TextAttribute GENE_SYMBOL =
      defineText(
          GENE,
          SCHEMA + "symbol",
          (entity, hash) -> Identifiers.formatLetters(entity + 676, 'A') + (hash & 7));
  public static final TextAttribute GENE_ORGANISM =
      defineCategory(GENE, "organism", Texts.ORGANISMS);
  public static final NumberAttribute GENE_CHROMOSOME =
      defineNumber(GENE, "chromosome", Format.INTEGER, 1, 24);
  public static final Link GENE_DISEASE =
      defineLink(GENE, SCHEMA + "associatedWith", DISEASE, 0, 5);

  public static final TextAttribute PROTEIN_LABEL = defineSentence(PROTEIN, LABEL, "", 3);
  public static final TextAttribute PROTEIN_SEQUENCE =
      defineLongText(
          PROTEIN,
          SCHEMA + "sequence",
          (entity, hash) ->
              Texts.joinSelections(
                  Texts.AMINO_ACIDS, hash, 60 + Hashing.reduceSkewed(hash, 600), ""));
  public static final NumberAttribute PROTEIN_MASS =
      defineNumber(PROTEIN, "mass", Format.IRREGULAR_INTEGER, 5_000, 200_000);
  public static final Link PROTEIN_GENE = defineLink(PROTEIN, SCHEMA + "encodedBy", GENE, 1, 1);
  public static final Link PROTEIN_TERM =
      defineLink(PROTEIN, SCHEMA + "classifiedWith", TERM, 1, 8);
  public static final Interactions INTERACTIONS = register(new Interactions());
  public static final Curation CURATION = register(new Curation());

  public static final Subclass DRUG = register(new Subclass(COMPOUND, SCHEMA + "Drug", 8));
  public static final TextAttribute COMPOUND_LABEL =
      defineText(COMPOUND, LABEL, (entity, hash) -> Texts.createName(hash, 4) + "nib");
  public static final TextAttribute COMPOUND_SMILES =
      register(
          new TextAttribute(
              COMPOUND,
              SCHEMA + "smiles",
              "",
              true,
              80,
              (entity, hash) -> Texts.joinSelections(Texts.SMILES_FRAGMENTS, hash, 14, "")));
  public static final NumberAttribute COMPOUND_WEIGHT =
      defineNumber(COMPOUND, "weight", Format.HUNDREDTHS, 10_000, 90_000);
  public static final NumberAttribute COMPOUND_RING_COUNT =
      defineNumber(COMPOUND, "ringCount", Format.INTEGER, 0, 7);

  public static final TextAttribute ASSAY_TYPE =
      defineCategory(ASSAY, "assayType", Texts.ASSAY_TYPES);

  // No query shape names this attribute, so it needs no constant.
  static {
    defineLongText(ASSAY, DCT + "description", (entity, hash) -> Texts.createSentence(hash, 10));
  }

  public static final Link ASSAY_TARGET = defineLink(ASSAY, SCHEMA + "target", PROTEIN, 1, 1);
  public static final Link ASSAY_PAPER = defineLink(ASSAY, DCT + "source", PAPER, 1, 1);

  public static final Link ACTIVITY_ASSAY = defineLink(ACTIVITY, SCHEMA + "assay", ASSAY, 1, 1);
  public static final Link ACTIVITY_COMPOUND =
      register(new Link(ACTIVITY, SCHEMA + "compound", COMPOUND, 1, 1, true));
  public static final TextAttribute ACTIVITY_MEASURE =
      defineCategory(ACTIVITY, "measure", Texts.MEASURES);
  public static final NumberAttribute ACTIVITY_POTENCY =
      defineNumber(ACTIVITY, "potency", Format.HUNDREDTHS, 300, 1_000);

  public static final TextAttribute TRIAL_TITLE = defineSentence(TRIAL, DCT + "title", "en", 9);
  public static final TextAttribute TRIAL_STATUS =
      defineCategory(TRIAL, "status", Texts.TRIAL_STATUSES);
  public static final NumberAttribute TRIAL_PHASE =
      defineNumber(TRIAL, "phase", Format.INTEGER, 1, 5);
  public static final NumberAttribute TRIAL_ENROLLMENT =
      defineNumber(TRIAL, "enrollment", Format.IRREGULAR_INTEGER, 5, 3_000);
  public static final NumberAttribute TRIAL_START =
      defineNumber(TRIAL, "startDate", Format.DATE, 10_957, 20_454);
  public static final Link TRIAL_DISEASE = defineLink(TRIAL, SCHEMA + "condition", DISEASE, 1, 1);
  public static final Link TRIAL_COMPOUND =
      defineLink(TRIAL, SCHEMA + "intervention", COMPOUND, 1, 4);
  public static final Link TRIAL_SPONSOR = defineLink(TRIAL, SCHEMA + "sponsor", INSTITUTION, 1, 1);

  public static final Subclass REVIEW = register(new Subclass(PAPER, SCHEMA + "Review", 5));
  public static final TextAttribute PAPER_TITLE = defineSentence(PAPER, DCT + "title", "en", 9);
  public static final TextAttribute PAPER_ABSTRACT =
      register(
          new TextAttribute(
              PAPER,
              DCT + "abstract",
              "en",
              true,
              15,
              (entity, hash) -> Texts.createAbstract(hash)));
  public static final NumberAttribute PAPER_YEAR =
      defineNumber(PAPER, "year", Format.INTEGER, 1990, 2026);
  public static final Link PAPER_JOURNAL = defineLink(PAPER, SCHEMA + "journal", JOURNAL, 1, 1);
  public static final Link PAPER_AUTHOR =
      register(new Link(PAPER, DCT + "creator", AUTHOR, 1, 7, true));
  public static final Link PAPER_CITATION = defineLink(PAPER, SCHEMA + "cites", PAPER, 0, 9);
  public static final Link PAPER_PROTEIN = defineLink(PAPER, SCHEMA + "mentions", PROTEIN, 0, 5);

  public static final TextAttribute AUTHOR_NAME =
      defineText(
          AUTHOR,
          SCHEMA + "name",
          (entity, hash) -> Texts.createName(hash, 2) + " " + Texts.createName(~hash, 4));
  public static final Link AUTHOR_INSTITUTION =
      defineLink(AUTHOR, SCHEMA + "affiliation", INSTITUTION, 1, 1);

  public static final TextAttribute INSTITUTION_NAME =
      defineText(
          INSTITUTION, SCHEMA + "name", (entity, hash) -> Texts.createName(hash, 4) + " Institute");
  public static final TextAttribute INSTITUTION_COUNTRY =
      defineCategory(INSTITUTION, "country", Texts.COUNTRIES);

  public static final TextAttribute JOURNAL_NAME =
      defineText(
          JOURNAL,
          SCHEMA + "name",
          (entity, hash) -> "Journal of " + Texts.createSentence(hash, 3));

  /** The text attributes that have few distinct values. */
  public static final ImmutableSet<TextAttribute> CATEGORIES =
      ImmutableSet.of(
          GENE_ORGANISM, ASSAY_TYPE, ACTIVITY_MEASURE, TRIAL_STATUS, INSTITUTION_COUNTRY);

  private Schema() {}

  static List<Property> getProperties(Kind kind) {
    return PROPERTIES.stream().filter(property -> property.getKind() == kind).toList();
  }

  /** Returns the properties of all kinds that are instances of {@code type}. */
  public static <P> List<P> getProperties(Class<P> type) {
    return PROPERTIES.stream().filter(type::isInstance).map(type::cast).toList();
  }

  static double getMeanTripleCount(Kind kind) {
    return 1 + getProperties(kind).stream().mapToDouble(Property::getMeanTripleCount).sum();
  }

  private static <P extends Property> P register(P property) {
    PROPERTIES.add(property);
    return property;
  }

  private static Link defineLink(
      Kind source, String predicate, Kind target, int minDegree, int maxDegree) {
    return register(new Link(source, predicate, target, minDegree, maxDegree, false));
  }

  private static NumberAttribute defineNumber(
      Kind kind, String name, Format format, long minimum, long limit) {
    return register(new NumberAttribute(kind, SCHEMA + name, format, minimum, limit));
  }

  private static TextAttribute defineText(Kind kind, String predicate, TextFunction function) {
    return register(new TextAttribute(kind, predicate, "", false, 100, function));
  }

  private static TextAttribute defineLongText(Kind kind, String predicate, TextFunction function) {
    return register(new TextAttribute(kind, predicate, "", true, 100, function));
  }

  private static TextAttribute defineCategory(Kind kind, String name, List<String> values) {
    return defineText(kind, SCHEMA + name, (entity, hash) -> Texts.selectSkewed(values, hash));
  }

  private static TextAttribute defineSentence(
      Kind kind, String predicate, String language, int wordCount) {
    return register(
        new TextAttribute(
            kind,
            predicate,
            language,
            false,
            100,
            (entity, hash) -> Texts.createSentence(hash, wordCount)));
  }
}
