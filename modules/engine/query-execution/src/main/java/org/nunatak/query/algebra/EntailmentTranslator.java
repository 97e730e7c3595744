package org.nunatak.query.algebra;

import static java.util.Objects.requireNonNull;
import static org.nunatak.query.algebra.StatedPatterns.uniteBranches;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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
  private enum Rule {
    TRANSITIVE,
    SUBCLASS,
    SUBPROPERTY,
    TYPE,
    INVERSE_TYPE
  }

  /** A rule whose results include the stored statements of {@code properties}. */
  private record Derivation(Rule rule, Set<DirectedProperty> properties) {}

  /** The statements of a property: those stored for {@code steps}, and the derived ones. */
  private record Expansion(Set<DirectedProperty> steps, List<Derivation> derivations) {}

  private static final Map<Node, Rule> REFLEXIVE_RULES =
      Map.of(RDFS.Nodes.subClassOf, Rule.SUBCLASS, RDFS.Nodes.subPropertyOf, Rule.SUBPROPERTY);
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
      branches.add(matchDerivation(subject, derivation, object));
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
                    matchDerivation(subject, derivation, object),
                    stated.createValues(predicateSlot, predicates))));
    return uniteBranches(branches);
  }

  private Expansion expandProperty(Node property) {
    Set<DirectedProperty> steps = new DirectedProperty(property, false).findSubproperties(schema);
    List<Derivation> candidates = new ArrayList<>();
    for (DirectedProperty step : steps) {
      Node subproperty = step.property();
      if (subproperty.equals(RDF.Nodes.type)) {
        Rule rule = step.isInverse() ? Rule.INVERSE_TYPE : Rule.TYPE;
        candidates.add(new Derivation(rule, step.findSubproperties(schema)));
      }
      if (transitiveProperties.contains(subproperty)) {
        Rule rule = REFLEXIVE_RULES.getOrDefault(subproperty, Rule.TRANSITIVE);
        candidates.add(new Derivation(rule, step.findSubproperties(schema)));
      }
    }
    // The closure of a property contains those of its subproperties.
    candidates.sort(Comparator.comparingInt(candidate -> -candidate.properties.size()));
    List<Derivation> derivations = new ArrayList<>();
    for (Derivation candidate : candidates) {
      if (derivations.stream().noneMatch(derivation -> containsClosure(derivation, candidate))) {
        derivations.add(candidate);
        steps.removeAll(candidate.properties);
      }
    }
    return new Expansion(steps, derivations);
  }

  private static boolean containsClosure(Derivation outer, Derivation inner) {
    CompilationDeadline.countStep();
    return inner.rule == Rule.TRANSITIVE
        && (outer.rule == Rule.TRANSITIVE || REFLEXIVE_RULES.containsValue(outer.rule))
        && outer.properties.containsAll(inner.properties);
  }

  private Pattern matchDerivation(int subject, Derivation derivation, int object) {
    return switch (derivation.rule) {
      case TRANSITIVE ->
          context.followsChains()
              ? uniteBranches(stated.createSteps(subject, derivation.properties, object))
              : stated.createClosure(subject, derivation.properties, object, false);
      case SUBCLASS -> matchHierarchy(subject, derivation.properties, object, CLASS_TYPES);
      case SUBPROPERTY -> matchHierarchy(subject, derivation.properties, object, PROPERTY_TYPES);
      case TYPE -> new TypeEntailment(symbols, schema, stated).matchTypes(subject, object);
      case INVERSE_TYPE -> {
        hasInverseType = true;
        Pattern types = new TypeEntailment(symbols, schema, stated).matchTypes(object, subject);
        // A range gives a literal no type, but a stored statement matches whatever its object is.
        List<Pattern> branches = stated.createSteps(subject, derivation.properties, object);
        branches.add(StatedPatterns.excludeLiterals(types, object));
        yield uniteBranches(branches);
      }
    };
  }

  private Pattern matchHierarchy(
      int subject, Set<DirectedProperty> properties, int object, List<Node> nodeTypes) {
    return context == StepContext.ZERO_OR_MORE
        ? uniteBranches(stated.createSteps(subject, properties, object))
        : stated.createReflexiveClosure(
            subject, properties, object, nodeTypes, !context.followsChains());
  }
}
