package org.nunatak.query.algebra;

import static java.util.Objects.requireNonNull;
import static org.nunatak.query.algebra.StatedPatterns.uniteBranches;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.vocabulary.OWL2;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.RDFS;
import org.nunatak.query.algebra.SchemaSource.Relation;

/**
 * Translates a triple pattern so that it also matches the statements that the query's schema
 * implies. See journal/inference.md.
 *
 * <pre>
 * ?s :p ?o  =>  Distinct(Union(?s :p ?o,  ?s :subproperty ?o,  ?o :inverse ?s,  ?s :transitive+ ?o))
 * </pre>
 */
final class EntailmentTranslator {
  /**
   * How often inferred types are the premise of further types, through a superproperty of rdf:type
   * with a domain or range. Its range types the classes, then itself, and then gets its domain.
   */
  private static final int MAX_TYPE_DEPTH = 3;

  /** The statements of a property: those stored for {@code steps}, and the derived ones. */
  private record Expansion(Set<DirectedProperty> steps, List<Derivation> derivations) {}

  private static final List<Node> CLASS_TYPES = List.of(RDFS.Nodes.Class, OWL2.Class.asNode());
  private static final List<Node> PROPERTY_TYPES =
      List.of(RDF.Nodes.Property, OWL2.ObjectProperty.asNode(), OWL2.DatatypeProperty.asNode());

  private final Symbols symbols;
  private final SchemaSource schema;
  private final StatedPatterns stated;
  private final StepContext context;
  private final Set<Node> transitiveProperties;
  private boolean hasInverseType;

  private EntailmentTranslator(
      Symbols symbols, SchemaSource schema, int graph, StepContext context) {
    this.context = context;
    this.symbols = symbols;
    this.schema = schema;
    stated = new StatedPatterns(symbols, graph);
    transitiveProperties = Set.copyOf(schema.findTerms(Relation.ALL_TRANSITIVE_PROPERTIES));
  }

  /**
   * Returns the pattern of the stored and inferred matches: {@code quad}, if there is no schema.
   */
  static Pattern expandQuad(Symbols symbols, Pattern.Quad quad, StepContext context) {
    SchemaSource schema = symbols.getSchema();
    if (schema == null) {
      return quad;
    }
    int[] operands = quad.operands();
    Pattern pattern =
        new EntailmentTranslator(symbols, schema, operands[Pattern.Quad.GRAPH], context)
            .matchTriple(
                operands[Pattern.Quad.SUBJECT],
                operands[Pattern.Quad.PREDICATE],
                operands[Pattern.Quad.OBJECT]);
    return context != StepContext.DISTINCT
            || pattern instanceof Pattern.Quad
            || pattern instanceof Pattern.Closure
        ? pattern
        : Patterns.createDistinct(pattern, quad.scope().certain(), quad);
  }

  private Pattern matchTriple(int subject, int predicate, int object) {
    // A predicate is never a parameter.
    Pattern pattern =
        Operands.isVariable(predicate)
            ? matchAnyProperty(subject, predicate, object)
            : matchProperty(subject, requireNonNull(symbols.findFixedConstant(predicate)), object);
    return stated.hasInverseStep() || hasInverseType
        ? StatedPatterns.excludeLiterals(pattern, subject)
        : pattern;
  }

  private Pattern matchProperty(int subject, Node property, int object) {
    Expansion expansion = expandProperty(property);
    List<Pattern> branches = stated.createSteps(subject, expansion.steps, object);
    for (Derivation derivation : expansion.derivations) {
      branches.add(matchDerivation(subject, derivation, object, context, MAX_TYPE_DEPTH));
    }
    return uniteBranches(branches);
  }

  private Pattern matchAnyProperty(int subject, int predicateSlot, int object) {
    Set<Node> properties = new LinkedHashSet<>(List.of(RDF.Nodes.type));
    properties.addAll(schema.findTerms(Relation.ALL_SUPERPROPERTIES));
    properties.addAll(schema.findTerms(Relation.ALL_TRANSITIVE_PROPERTIES));
    properties.removeIf(property -> !property.isURI());
    Multimap<DirectedProperty, Node> propertiesByStep = LinkedHashMultimap.create();
    Multimap<Derivation, Node> propertiesByDerivation = LinkedHashMultimap.create();
    for (Node property : properties) {
      Expansion expansion = expandProperty(property);
      expansion.steps.forEach(step -> propertiesByStep.put(step, property));
      propertiesByStep.remove(new DirectedProperty(property, false), property);
      expansion.derivations.forEach(derivation -> propertiesByDerivation.put(derivation, property));
    }
    List<Pattern> branches = new ArrayList<>();
    branches.add(stated.createStep(subject, predicateSlot, object, false));
    branches.addAll(stated.createMappedSteps(subject, propertiesByStep, object, predicateSlot));
    propertiesByDerivation
        .asMap()
        .forEach((derivation, predicates) ->
            branches.add(
                JoinFlattening.joinItems(
                    matchDerivation(subject, derivation, object, context, MAX_TYPE_DEPTH),
                    stated.createValues(predicateSlot, predicates))));
    return uniteBranches(branches);
  }

  private Expansion expandProperty(Node property) {
    Set<DirectedProperty> steps = new DirectedProperty(property, false).findSubproperties(schema);
    List<Derivation> candidates = new ArrayList<>();
    for (DirectedProperty step : steps) {
      Derivation.findTypeDerivation(step, schema).ifPresent(candidates::add);
      if (transitiveProperties.contains(step.property())) {
        candidates.add(Derivation.createClosure(step, schema));
      }
    }
    candidates.sort(Comparator.comparingInt(candidate -> -candidate.properties().size()));
    List<Derivation> derivations = new ArrayList<>();
    for (Derivation candidate : candidates) {
      if (derivations.stream().noneMatch(derivation -> derivation.containsClosure(candidate))) {
        derivations.add(candidate);
        steps.removeAll(candidate.properties());
      }
    }
    return new Expansion(steps, derivations);
  }

  /**
   * Returns the statements of {@code derivation}.
   *
   * @param typeDepth how often inferred types may still be a premise; if negative, only stated
   *     types match
   */
  Pattern matchDerivation(
      int subject, Derivation derivation, int object, StepContext stepContext, int typeDepth) {
    Set<DirectedProperty> properties = derivation.properties();
    StatedPatterns.Edges edges = createEdges(derivation, typeDepth);
    return switch (derivation.rule()) {
      case TRANSITIVE ->
          stepContext.followsChains()
              ? uniteBranches(stated.createSteps(subject, properties, object))
              : stated.createClosure(subject, edges, object, false);
      case SUBCLASS, SUBPROPERTY ->
          stepContext == StepContext.ZERO_OR_MORE
              ? uniteBranches(stated.createSteps(subject, properties, object))
              : StatedPatterns.excludeLiterals(
                  stated.createReflexiveClosure(
                      subject,
                      edges,
                      object,
                      listNodeTypes(derivation),
                      !stepContext.followsChains()),
                  subject);
      case TYPE ->
          typeDepth < 0
              ? uniteBranches(stated.createSteps(subject, properties, object))
              : createTypeEntailment(typeDepth, true).matchTypes(subject, object);
      case INVERSE_TYPE -> {
        hasInverseType = true;
        // A range gives a literal no type, but a stored statement matches whatever its object is.
        List<Pattern> branches = stated.createSteps(subject, properties, object);
        if (typeDepth >= 0) {
          branches.add(matchTypes(object, subject, typeDepth, typeDepth == MAX_TYPE_DEPTH));
        }
        yield uniteBranches(branches);
      }
    };
  }

  /**
   * Returns the subjects of a result of {@link Derivation#listSubjectDerivations}, with repeats. At
   * a {@code typeDepth} of 0, all that matters is whether there is one.
   */
  Pattern matchSubjects(int subject, Derivation derivation, int typeDepth) {
    int other = symbols.createHiddenSlot();
    Pattern subjects =
        switch (derivation.rule()) {
          case TYPE -> createTypeEntailment(typeDepth, false).matchDirectTypes(subject, other);
          // Deeper derivations add instances, but no further class that has one.
          case INVERSE_TYPE ->
              typeDepth > 0
                  ? createTypeEntailment(1, false).matchClasses(subject)
                  : createTypeEntailment(0, false).matchDirectClasses(subject);
          default ->
              stated.matchNodes(
                  subject,
                  createEdges(derivation, Math.min(0, typeDepth)),
                  listNodeTypes(derivation));
        };
    return StatedPatterns.excludeLiterals(subjects, subject);
  }

  private StatedPatterns.Edges createEdges(Derivation closure, int typeDepth) {
    Set<DirectedProperty> properties = closure.properties();
    return new StatedPatterns.Edges(
        properties,
        (from, to, branches) -> {
          if (closure.chainsTypes() && properties.contains(Derivation.TYPE_PROPERTY)) {
            addTypes(from, to, typeDepth, branches);
          }
          if (closure.chainsTypes()
              && properties.contains(Derivation.TYPE_PROPERTY.invertDirection())) {
            addTypes(to, from, typeDepth, branches);
          }
        });
  }

  private void addTypes(int instance, int type, int typeDepth, List<Pattern> branches) {
    if (typeDepth >= 0) {
      branches.add(
          StatedPatterns.excludeLiterals(
              createTypeEntailment(typeDepth, false).matchLinks(instance, type), instance));
    }
  }

  private Pattern matchTypes(int instance, int type, int typeDepth, boolean needsChains) {
    return StatedPatterns.excludeLiterals(
        createTypeEntailment(typeDepth, needsChains).matchTypes(instance, type), instance);
  }

  /** A premise needs no chains of types: they add no subject, no object and no longer chain. */
  private TypeEntailment createTypeEntailment(int typeDepth, boolean needsChains) {
    List<Derivation> typeDerivations =
        expandProperty(RDF.Nodes.type).derivations.stream()
            .filter(derivation -> derivation.rule() != Derivation.Rule.TYPE)
            .filter(derivation -> needsChains || derivation.rule() != Derivation.Rule.TRANSITIVE)
            .toList();
    return new TypeEntailment(
        symbols, schema, stated, this, typeDerivations, typeDepth - 1, !needsChains);
  }

  private static List<Node> listNodeTypes(Derivation hierarchy) {
    return hierarchy.rule() == Derivation.Rule.SUBCLASS ? CLASS_TYPES : PROPERTY_TYPES;
  }
}
