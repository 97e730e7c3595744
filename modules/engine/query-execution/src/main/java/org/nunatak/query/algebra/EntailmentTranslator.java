package org.nunatak.query.algebra;

import static java.util.Objects.requireNonNull;
import static org.nunatak.query.algebra.StatedPatterns.uniteBranches;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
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
    branches.addAll(
        createBranches(
            expansion.derivations,
            derivation -> matchDerivation(subject, derivation, object, context)));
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
    branches.addAll(
        createBranches(
            propertiesByDerivation.keySet(),
            derivation ->
                JoinFlattening.joinItems(
                    matchDerivation(subject, derivation, object, context),
                    stated.createValues(predicateSlot, propertiesByDerivation.get(derivation)))));
    return uniteBranches(branches);
  }

  /**
   * Creates a branch of one union for each of {@code derivations}. Only copies of the types are
   * large enough to share slots, which makes the replanner treat their searches as one.
   */
  private List<Pattern> createBranches(
      Collection<Derivation> derivations, Function<Derivation, Pattern> factory) {
    List<Supplier<Pattern>> factories =
        derivations.stream()
            .<Supplier<Pattern>>map(derivation -> () -> factory.apply(derivation))
            .toList();
    return derivations.stream().anyMatch(Derivation::readsTypes)
        ? symbols.createUnionBranches(factories)
        : factories.stream().map(Supplier::get).toList();
  }

  /** Omits the derivations that lead from rdf:type back to it, whose results are types as well. */
  private Expansion expandProperty(Node property) {
    Expansion expansion = listDerivations(property);
    expansion.derivations.stream()
        .filter(derivation -> derivation.rule() == Derivation.Rule.TYPE)
        .findAny()
        .ifPresent(types ->
            expansion.derivations.removeIf(
                other -> other.readsTypes() && types.properties().containsAll(other.properties())));
    return expansion;
  }

  private Expansion listDerivations(Node property) {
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

  /** Returns the statements of {@code derivation}. */
  Pattern matchDerivation(int subject, Derivation derivation, int object, StepContext stepContext) {
    Set<DirectedProperty> properties = derivation.properties();
    StatedPatterns.Edges edges = createEdges(derivation);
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
      case TYPE -> createTypeEntailment(true).matchTypes(subject, object, stepContext);
      case INVERSE_TYPE -> {
        hasInverseType = true;
        // A range gives a literal no type, but a stored statement matches whatever its object is.
        List<Pattern> branches = stated.createSteps(subject, properties, object);
        Pattern types = createTypeEntailment(true).matchTypes(object, subject, stepContext);
        branches.add(StatedPatterns.excludeLiterals(types, object));
        yield uniteBranches(branches);
      }
    };
  }

  /** Returns the subjects of the reflexive {@code hierarchy}. */
  Pattern matchSubjects(int subject, Derivation hierarchy) {
    return StatedPatterns.excludeLiterals(
        stated.matchNodes(subject, createEdges(hierarchy), listNodeTypes(hierarchy)), subject);
  }

  private StatedPatterns.Edges createEdges(Derivation closure) {
    Set<DirectedProperty> properties = closure.properties();
    if (!closure.chainsTypes()) {
      return new StatedPatterns.Edges(properties);
    }
    boolean isForward = properties.contains(Derivation.TYPE_PROPERTY);
    boolean isBackward =
        properties.contains(Derivation.TYPE_PROPERTY.invertDirection())
            && !Derivation.isTypeSymmetric(schema);
    return new StatedPatterns.Edges(
        properties,
        (from, to, branches) -> {
          List<Supplier<Pattern>> factories = new ArrayList<>();
          if (isForward) {
            factories.add(() -> matchTypeLinks(from, to, isBackward));
          }
          if (isBackward) {
            factories.add(() -> matchTypeLinks(to, from, isForward));
          }
          branches.addAll(symbols.createUnionBranches(factories));
        },
        node -> createTypeEntailment(false).listNodes(node));
  }

  /**
   * Returns inferred types of which the chains include all others.
   *
   * @param isUndirected whether the chains follow each link in both directions
   */
  Pattern matchTypeLinks(int instance, int type, boolean isUndirected) {
    return StatedPatterns.excludeLiterals(
        createTypeEntailment(false).matchLinks(instance, type, isUndirected), instance);
  }

  /** The links of a chain need no chains of types, which add no longer chain. */
  private TypeEntailment createTypeEntailment(boolean needsChains) {
    List<Derivation> typeDerivations =
        listDerivations(RDF.Nodes.type).derivations.stream()
            .filter(derivation -> derivation.rule() != Derivation.Rule.TYPE)
            .filter(derivation -> needsChains || derivation.rule() != Derivation.Rule.TRANSITIVE)
            .toList();
    return new TypeEntailment(symbols, schema, stated, this, typeDerivations);
  }

  private static List<Node> listNodeTypes(Derivation hierarchy) {
    return hierarchy.rule() == Derivation.Rule.SUBCLASS ? CLASS_TYPES : PROPERTY_TYPES;
  }
}
