package org.nunatak.bench.workload;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.graph.Curation;
import org.nunatak.bench.graph.Hierarchy;
import org.nunatak.bench.graph.Interactions;
import org.nunatak.bench.graph.Kind;
import org.nunatak.bench.graph.Link;
import org.nunatak.bench.graph.NumberAttribute;
import org.nunatak.bench.graph.Schema;
import org.nunatak.bench.graph.TextAttribute;

/** A class of the generated graph, with the predicates that a random join tree can follow. */
final class EntityType {
  /** A function of one entity. The entity number of an annotation is its hash. */
  @FunctionalInterface
  interface EntityFunction<T> {
    T apply(ShapeContext model, long entity);
  }

  /**
   * A predicate that leads to other entities.
   *
   * @param link the generator's link, if the predicate is one
   * @param isTotal whether every entity has at least one neighbor, and never many
   */
  record Relation(
      String predicate,
      boolean isInverse,
      EntityType target,
      @Nullable Link link,
      double meanFanOut,
      boolean isTotal,
      EntityFunction<long[]> neighbors) {}

  /** The conditions and solution modifiers that apply to the values of an attribute. */
  enum Domain {
    /** Numbers with one lexical form per value. */
    NUMBER,
    /** Numbers whose equal values may be distinct terms, which {@link AnswerRows} would merge. */
    IRREGULAR_NUMBER,
    DATE,
    CATEGORY,
    SENTENCE,
    TEXT
  }

  /**
   * A predicate with literal values.
   *
   * @param number the generator's attribute, for numbers and dates
   * @param isTotal whether every entity has a value
   * @param cells the values as cells of {@link AnswerRows}
   */
  record Attribute(
      String predicate,
      Domain domain,
      @Nullable NumberAttribute number,
      boolean isTotal,
      EntityFunction<List<Object>> cells) {}

  private static final Map<Kind, EntityType> TYPES = new EnumMap<>(Kind.class);

  static final EntityType ANNOTATION =
      new EntityType(
          Curation.ANNOTATION_CLASS, (model, hash) -> getAnnotation(model, hash).getIri());

  /** The only relation whose edges commits change. */
  static final Relation PROTEIN_ANNOTATION =
      new Relation(
          Curation.ANNOTATION,
          false,
          ANNOTATION,
          null,
          Curation.MEAN_ANNOTATION_COUNT,
          true,
          (model, protein) ->
              model.getAnnotations(protein).stream()
                  .mapToLong(Curation.Annotation::hash)
                  .toArray());

  static final Attribute PROTEIN_REVISION =
      new Attribute(
          Curation.REVISION,
          Domain.NUMBER,
          null,
          true,
          (model, protein) -> List.of((double) model.getRevision(protein)));

  static {
    for (Kind kind : Kind.values()) {
      TYPES.put(kind, new EntityType(kind.classIri, (model, entity) -> model.getIri(kind, entity)));
    }
    Schema.getProperties(Link.class).forEach(EntityType::addLink);
    Schema.getProperties(NumberAttribute.class).forEach(EntityType::addNumber);
    Multimaps.index(
            Schema.getProperties(TextAttribute.class), text -> text.kind() + text.predicate())
        .asMap()
        .values()
        .forEach(languages -> addText(List.copyOf(languages)));
    for (Hierarchy hierarchy : Schema.getProperties(Hierarchy.class)) {
      getType(hierarchy.kind())
          .addForwardRelation(
              Hierarchy.PREDICATE,
              hierarchy.kind(),
              hierarchy.getMeanTripleCount(),
              false,
              (_, entity) -> hierarchy.getParents(entity));
    }
    getType(Kind.PROTEIN)
        .addForwardRelation(
            Interactions.PREDICATE,
            Kind.PROTEIN,
            Schema.INTERACTIONS.getMeanTripleCount(),
            false,
            ShapeContext::getPartners);
    addAnnotationProperties();
  }

  final String classIri;
  final EntityFunction<String> iriFunction;
  final List<Relation> relations = new ArrayList<>();
  final List<Attribute> attributes = new ArrayList<>();

  private EntityType(String classIri, EntityFunction<String> iriFunction) {
    this.classIri = classIri;
    this.iriFunction = iriFunction;
  }

  static EntityType getType(Kind kind) {
    return requireNonNull(TYPES.get(kind));
  }

  private void addForwardRelation(
      String predicate,
      Kind target,
      double meanFanOut,
      boolean isTotal,
      EntityFunction<long[]> neighbors) {
    relations.add(
        new Relation(predicate, false, getType(target), null, meanFanOut, isTotal, neighbors));
  }

  private static void addLink(Link link) {
    getType(link.source())
        .addForwardRelation(
            link.predicate(),
            link.target(),
            link.getMeanTripleCount(),
            link.minDegree() > 0,
            (model, source) -> model.getTargets(link, source));
    getType(link.target())
        .relations
        .add(
            new Relation(
                link.predicate(),
                true,
                getType(link.source()),
                link,
                link.getMeanInDegree(),
                false,
                (model, target) -> model.getSources(link, target)));
  }

  private static void addNumber(NumberAttribute number) {
    Domain domain =
        switch (number.format()) {
          case INTEGER, HUNDREDTHS -> Domain.NUMBER;
          case IRREGULAR_INTEGER -> Domain.IRREGULAR_NUMBER;
          case DATE -> Domain.DATE;
        };
    getType(number.kind())
        .attributes
        .add(
            new Attribute(
                number.predicate(),
                domain,
                number,
                true,
                (model, entity) -> List.of(model.getCell(number, entity))));
  }

  /** Adds one predicate, which has a generator's attribute for each of its languages. */
  private static void addText(List<TextAttribute> languages) {
    TextAttribute first = languages.getFirst();
    Domain domain =
        Schema.CATEGORIES.contains(first)
            ? Domain.CATEGORY
            : first.equals(Schema.PAPER_TITLE) || first.equals(Schema.TRIAL_TITLE)
                ? Domain.SENTENCE
                : Domain.TEXT;
    getType(first.kind())
        .attributes
        .add(
            new Attribute(
                first.predicate(),
                domain,
                null,
                first.percentage() == 100,
                (model, entity) -> {
                  List<Object> cells = new ArrayList<>(1);
                  for (TextAttribute language : languages) {
                    String cell = model.getCell(language, entity);
                    if (cell != null) {
                      cells.add(cell);
                    }
                  }
                  return cells;
                }));
  }

  private static void addAnnotationProperties() {
    ANNOTATION.addForwardRelation(
        Curation.TERM,
        Kind.TERM,
        1,
        true,
        (model, hash) -> new long[] {getAnnotation(model, hash).term()});
    ANNOTATION.addForwardRelation(
        Curation.SOURCE,
        Kind.PAPER,
        1,
        true,
        (model, hash) -> new long[] {getAnnotation(model, hash).paper()});
    ANNOTATION.attributes.add(
        new Attribute(
            Curation.EVIDENCE,
            Domain.CATEGORY,
            null,
            true,
            (model, hash) -> List.of(getAnnotation(model, hash).evidence())));
    ANNOTATION.attributes.add(
        new Attribute(
            Curation.COMMENT,
            Domain.TEXT,
            null,
            true,
            (model, hash) -> List.of(getAnnotation(model, hash).getComment())));
  }

  private static Curation.Annotation getAnnotation(ShapeContext model, long hash) {
    return Curation.createAnnotation(model.graph, hash);
  }
}
