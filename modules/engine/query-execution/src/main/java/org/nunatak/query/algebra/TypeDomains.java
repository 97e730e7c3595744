package org.nunatak.query.algebra;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.vocabulary.RDF;
import org.nunatak.query.algebra.SchemaSource.Relation;

/**
 * Which resources belong to some classes by a domain or range. A range is an inverse's domain.
 *
 * @param byProperty the classes of the subjects of stored statements
 * @param byHierarchy the classes of the nodes of a reflexive hierarchy, without inferred links
 * @param ofInstances the classes of each resource that has a type
 * @param ofClasses the classes of each class that has an instance
 */
record TypeDomains(
    Multimap<DirectedProperty, Node> byProperty,
    Multimap<Derivation, Node> byHierarchy,
    Set<Node> ofInstances,
    Set<Node> ofClasses) {

  static TypeDomains findAllDomains(SchemaSource schema) {
    return findDomains(schema.findTerms(Relation.ALL_DOMAINS_AND_RANGES), schema);
  }

  /** The domains and ranges of rdf:type itself apply only to stated types. */
  static TypeDomains findDomains(List<Node> classes, SchemaSource schema) {
    TypeDomains domains =
        new TypeDomains(
            LinkedHashMultimap.create(),
            LinkedHashMultimap.create(),
            new LinkedHashSet<>(),
            new LinkedHashSet<>());
    for (Node domain : classes) {
      for (boolean isInverse : List.of(false, true)) {
        Relation relation =
            isInverse ? Relation.PROPERTIES_WITH_RANGE : Relation.PROPERTIES_WITH_DOMAIN;
        for (Node property : schema.findTerms(relation, domain)) {
          Set<DirectedProperty> steps =
              new DirectedProperty(property, isInverse).findSubproperties(schema);
          steps.forEach(step -> domains.byProperty.put(step, domain));
          if (!property.equals(RDF.Nodes.type)) {
            Derivation.listSubjectDerivations(steps, schema)
                .forEach(derivation -> domains.addDerivation(derivation, domain));
          }
        }
      }
    }
    return domains;
  }

  /** Returns the classes that a type gives to its subject or object. */
  Set<Node> getRecursiveClasses() {
    return Sets.union(ofInstances, ofClasses);
  }

  private void addDerivation(Derivation derivation, Node domain) {
    if (derivation.isReflexive()) {
      byHierarchy.put(derivation.omitTypeLinks(), domain);
    }
    if (derivation.chainsTypes() || derivation.rule() == Derivation.Rule.TYPE) {
      ofInstances.add(domain);
    }
    if (derivation.readsTypes()) {
      ofClasses.add(domain);
    }
  }
}
