package org.nunatak.sparql.inference;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.jena.graph.Node;
import org.apache.jena.vocabulary.OWL2;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.RDFS;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ChangeWindow;
import org.nunatak.protocol.PatternSet;
import org.nunatak.query.ReadRecorder;
import org.nunatak.query.algebra.DirectedProperty;
import org.nunatak.query.algebra.SchemaSource.Relation;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * The axioms about properties in one snapshot. Of the class hierarchy, which can be far larger, it
 * holds only the superclasses of domains and ranges. Immutable.
 */
final class Schema {
  /** A query lists up to this many subclasses as constants, and searches the indexes for more. */
  private static final int MAX_LISTED_CLASS_COUNT = 1024;

  private static final long BASE_SIZE_BYTES = 4096;
  private static final Node EQUIVALENT_CLASS = OWL2.equivalentClass.asNode();
  private static final Node EQUIVALENT_PROPERTY = OWL2.equivalentProperty.asNode();
  private static final Node INVERSE_OF = OWL2.inverseOf.asNode();
  private static final Node SYMMETRIC_PROPERTY = OWL2.SymmetricProperty.asNode();
  private static final Node TRANSITIVE_PROPERTY = OWL2.TransitiveProperty.asNode();
  private static final List<Node> AXIOM_CLASSES = List.of(SYMMETRIC_PROPERTY, TRANSITIVE_PROPERTY);
  private static final List<Node> AXIOM_PREDICATES =
      List.of(
          RDFS.Nodes.subPropertyOf,
          RDFS.Nodes.domain,
          RDFS.Nodes.range,
          EQUIVALENT_CLASS,
          EQUIVALENT_PROPERTY,
          INVERSE_OF);

  /** Each key is a symmetric and transitive subproperty of its value. */
  private static final List<Map.Entry<Node, Node>> EQUIVALENCES =
      List.of(
          Map.entry(EQUIVALENT_CLASS, RDFS.Nodes.subClassOf),
          Map.entry(EQUIVALENT_PROPERTY, RDFS.Nodes.subPropertyOf));

  private final long id;
  private final PropertyHierarchy properties;
  private final ImmutableSet<Node> transitiveProperties;
  private final ImmutableSetMultimap<Node, Node> propertiesByDomain;
  private final ImmutableSetMultimap<Node, Node> propertiesByRange;
  private final List<Node> domainsAndRanges;
  private final ImmutableSetMultimap<Node, Node> domainsAndRangesBySuperclass;

  /** The properties that lead from a class to a superclass, beginning with rdfs:subClassOf. */
  private final List<DirectedProperty> classEdges;

  /** {@code rdf:type}, then {@link #AXIOM_CLASSES}, then the predicates of the schema. */
  private final TermBatch vocabulary;

  private final long[] vocabularyIds;
  private final long sizeBytes;

  /**
   * Reads the schema. {@code id} must be unique on this node. {@code idFinder} gives 0 for an
   * absent term.
   */
  Schema(long id, SchemaReader reader, Function<TermBatch, long[]> idFinder) {
    this.id = id;
    PropertyHierarchy.Builder hierarchy = new PropertyHierarchy.Builder();
    reader.readStatements(RDFS.Nodes.subPropertyOf).forEach(hierarchy::addSubproperty);
    reader.readStatements(EQUIVALENT_PROPERTY).forEach(hierarchy::addEquivalence);
    reader.readStatements(INVERSE_OF).forEach(hierarchy::addInverse);
    reader
        .readInstances(SYMMETRIC_PROPERTY)
        .forEach(property -> hierarchy.addInverse(property, property));
    ImmutableSet.Builder<Node> transitive = ImmutableSet.builder();
    transitive.addAll(reader.readInstances(TRANSITIVE_PROPERTY));
    List<Node> statedSuperproperties = hierarchy.buildHierarchy().listSuperproperties();
    for (Map.Entry<Node, Node> entry : EQUIVALENCES) {
      Node equivalence = entry.getKey();
      transitive.add(entry.getValue());
      // An unused equivalence would triple the seeks of each search of the hierarchy.
      if (statedSuperproperties.contains(equivalence) || reader.hasStatements(equivalence)) {
        hierarchy.addSubproperty(equivalence, entry.getValue());
        hierarchy.addInverse(equivalence, equivalence);
        transitive.add(equivalence);
      }
    }
    properties = hierarchy.buildHierarchy();
    transitiveProperties = transitive.build();
    classEdges = properties.findSubproperties(RDFS.Nodes.subClassOf);

    propertiesByDomain = reader.readStatements(RDFS.Nodes.domain).inverse();
    propertiesByRange = reader.readStatements(RDFS.Nodes.range).inverse();
    domainsAndRanges =
        List.copyOf(Sets.union(propertiesByDomain.keySet(), propertiesByRange.keySet()));
    ImmutableSetMultimap.Builder<Node, Node> subclasses = ImmutableSetMultimap.builder();
    domainsAndRanges.forEach(domain -> subclasses.put(domain, domain));
    domainsAndRangesBySuperclass =
        subclasses.putAll(reader.readDomainAndRangeSuperclasses(classEdges).inverse()).build();

    vocabulary =
        TermBatch.fromNodes(
            Iterables.concat(
                List.of(RDF.Nodes.type),
                AXIOM_CLASSES,
                AXIOM_PREDICATES,
                Lists.transform(classEdges, DirectedProperty::property)));
    vocabularyIds = idFinder.apply(vocabulary);
    sizeBytes = BASE_SIZE_BYTES + reader.getReservedBytes();
  }

  long getId() {
    return id;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  TermBatch getVocabulary() {
    return vocabulary;
  }

  /**
   * Returns whether {@link #listPatterns} is complete at a snapshot at which the vocabulary has
   * {@code ids}.
   */
  boolean hasVocabularyIds(long[] ids) {
    return Arrays.equals(vocabularyIds, ids);
  }

  /**
   * Returns patterns, as in a {@link PatternSet}, of all statements that affect {@link #findTerms}.
   */
  long[] listPatterns() {
    LongStream.Builder patterns = LongStream.builder();
    for (int index = 1; index < vocabularyIds.length; index++) {
      boolean isClass = index <= AXIOM_CLASSES.size();
      long predicate = vocabularyIds[isClass ? 0 : index];
      long object = isClass ? vocabularyIds[index] : PatternSet.WILDCARD;
      if (predicate != TermIds.UNBOUND && vocabularyIds[index] != TermIds.UNBOUND) {
        patterns.add(PatternSet.WILDCARD).add(predicate).add(object).add(PatternSet.WILDCARD);
      }
    }
    return patterns.build().toArray();
  }

  /** Tells {@code recorder}, if there is one, that a result depends on this schema. */
  void recordReads(@Nullable ReadRecorder recorder) {
    if (recorder != null) {
      recorder.recordPatterns(listPatterns());
      recorder.recordAbsentVocabulary(vocabulary, vocabularyIds);
    }
  }

  /** Returns false if a snapshot with this schema still has it after {@code changes}. */
  boolean mayBeChanged(ChangeWindow changes) {
    return changes.mayChangePatterns(listPatterns(), TermBatch.EMPTY)
        || IntStream.range(0, vocabularyIds.length)
            .anyMatch(index ->
                vocabularyIds[index] == TermIds.UNBOUND && changes.mayMintTerm(vocabulary, index));
  }

  /** Answers a lookup. The snapshot of {@code reader} must have this schema. */
  List<Node> findTerms(Relation relation, List<Node> arguments, SchemaReader reader) {
    return switch (relation) {
      case SUBPROPERTIES -> properties.findSubproperties(arguments.getFirst(), false);
      case INVERSE_SUBPROPERTIES -> properties.findSubproperties(arguments.getFirst(), true);
      case SUBCLASSES -> {
        List<Node> subclasses =
            reader.readSubclasses(arguments.getFirst(), classEdges, MAX_LISTED_CLASS_COUNT + 1);
        yield subclasses.size() > MAX_LISTED_CLASS_COUNT ? List.of() : subclasses;
      }
      case INDIRECT_SUBCLASS ->
          classEdges.size() == 1
              ? List.of()
              : reader.readIndirectSubclass(
                  arguments.getFirst(), classEdges.subList(1, classEdges.size()));
      case DOMAIN_AND_RANGE_SUBCLASSES ->
          domainsAndRangesBySuperclass.get(arguments.getFirst()).asList();
      case PROPERTIES_WITH_DOMAIN -> propertiesByDomain.get(arguments.getFirst()).asList();
      case PROPERTIES_WITH_RANGE -> propertiesByRange.get(arguments.getFirst()).asList();
      case ALL_DOMAINS_AND_RANGES -> domainsAndRanges;
      case ALL_SUPERPROPERTIES -> properties.listSuperproperties();
      case ALL_TRANSITIVE_PROPERTIES -> transitiveProperties.asList();
    };
  }
}
