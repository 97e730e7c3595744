package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.RDFS;

/**
 * A rule whose results include the stored statements of {@code properties}.
 *
 * @param chainsTypes whether the chains of a transitive property also have inferred types as links
 */
record Derivation(Rule rule, Set<DirectedProperty> properties, boolean chainsTypes) {
  enum Rule {
    TRANSITIVE,
    SUBCLASS,
    SUBPROPERTY,
    TYPE,
    INVERSE_TYPE
  }

  static final DirectedProperty TYPE_PROPERTY = new DirectedProperty(RDF.Nodes.type, false);

  private static final Map<Node, Rule> REFLEXIVE_RULES =
      Map.of(RDFS.Nodes.subClassOf, Rule.SUBCLASS, RDFS.Nodes.subPropertyOf, Rule.SUBPROPERTY);

  /** Returns the derivation of the types, if {@code step} is rdf:type in either direction. */
  static Optional<Derivation> findTypeDerivation(DirectedProperty step, SchemaSource schema) {
    Rule rule = step.isInverse() ? Rule.INVERSE_TYPE : Rule.TYPE;
    return step.property().equals(RDF.Nodes.type)
        ? Optional.of(new Derivation(rule, step.findSubproperties(schema), false))
        : Optional.empty();
  }

  /** Returns whether the inverse of each type is a type. */
  static boolean isTypeSymmetric(SchemaSource schema) {
    return TYPE_PROPERTY.findSubproperties(schema).contains(TYPE_PROPERTY.invertDirection());
  }

  /** The transitivity of rdf:type itself applies only to stated types. */
  static Derivation createClosure(DirectedProperty transitiveStep, SchemaSource schema) {
    Set<DirectedProperty> properties = transitiveStep.findSubproperties(schema);
    return new Derivation(
        REFLEXIVE_RULES.getOrDefault(transitiveStep.property(), Rule.TRANSITIVE),
        properties,
        !transitiveStep.property().equals(RDF.Nodes.type)
            && (properties.contains(TYPE_PROPERTY)
                || properties.contains(TYPE_PROPERTY.invertDirection())));
  }

  /**
   * Returns the derivations that give one of {@code steps} subjects that no stored statement has.
   */
  static List<Derivation> listSubjectDerivations(Set<DirectedProperty> steps, SchemaSource schema) {
    List<Derivation> derivations = new ArrayList<>();
    for (DirectedProperty step : steps) {
      findTypeDerivation(step, schema).ifPresent(derivations::add);
      if (REFLEXIVE_RULES.containsKey(step.property())) {
        // A reflexive property has the same subjects in both directions.
        derivations.add(createClosure(new DirectedProperty(step.property(), false), schema));
      }
    }
    return derivations;
  }

  /** Returns this closure without inferred types as links. */
  Derivation omitTypeLinks() {
    return new Derivation(rule, properties, false);
  }

  /** Returns whether inferred types are a premise of this rule, which is not that of the types. */
  boolean readsTypes() {
    return chainsTypes || rule == Rule.INVERSE_TYPE;
  }

  boolean isReflexive() {
    return REFLEXIVE_RULES.containsValue(rule);
  }

  /** The closure of a property contains those of its subproperties. */
  boolean containsClosure(Derivation inner) {
    CompilationDeadline.countStep();
    return inner.rule == Rule.TRANSITIVE
        && (rule == Rule.TRANSITIVE || isReflexive())
        && (chainsTypes || !inner.chainsTypes)
        && properties.containsAll(inner.properties);
  }
}
