package org.nunatak.query.algebra;

import static org.nunatak.query.algebra.StatedPatterns.uniteBranches;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.RDFS;
import org.nunatak.query.algebra.SchemaSource.Relation;

/**
 * Matches the types that follow from stated types, domains, ranges and the class hierarchy. The
 * hierarchy is searched in the indexes of all graphs, unless the schema lists the subclasses.
 *
 * <pre>
 * ?x a :C  =>  Union(?x a ?d . ?d rdfs:subClassOf* :C,  ?x :hasDomainC ?y,  ?y :hasRangeC ?x)
 * </pre>
 */
final class TypeEntailment {
  private final Symbols symbols;
  private final SchemaSource schema;
  private final StatedPatterns stated;
  private final Set<DirectedProperty> typeProperties;

  TypeEntailment(Symbols symbols, SchemaSource schema, StatedPatterns stated) {
    this.symbols = symbols;
    this.schema = schema;
    this.stated = stated;
    typeProperties = new DirectedProperty(RDF.Nodes.type, false).findSubproperties(schema);
  }

  /** Returns a pattern whose solutions can repeat. */
  Pattern matchTypes(int instance, int type) {
    Node fixedClass = symbols.findFixedConstant(type);
    if (fixedClass != null) {
      return matchInstances(instance, fixedClass);
    }
    int directType = symbols.createHiddenSlot();
    // Between two variables, a path of length zero would have to list every class of the data.
    boolean isParameter = Operands.isConstant(type);
    Pattern inherited =
        JoinFlattening.joinItems(
            matchDirectTypes(instance, directType), searchHierarchy(directType, type, isParameter));
    return isParameter
        ? inherited
        : uniteBranches(List.of(matchDirectTypes(instance, type), inherited));
  }

  private Pattern matchInstances(int instance, Node fixedClass) {
    List<Pattern> branches = new ArrayList<>();
    List<Node> subclasses = schema.findTerms(Relation.SUBCLASSES, fixedClass);
    if (subclasses.isEmpty()) {
      int directType = symbols.createHiddenSlot();
      branches.add(
          JoinFlattening.joinItems(
              matchStatedTypes(instance, directType), searchSubclasses(directType, fixedClass)));
    } else {
      branches.addAll(
          stated.createAlternatives(subclasses, type -> matchStatedTypes(instance, type)));
    }
    List<Node> classes = schema.findTerms(Relation.DOMAIN_AND_RANGE_SUBCLASSES, fixedClass);
    branches.addAll(
        stated.createSteps(
            instance, mapPropertiesToDomains(classes).keySet(), symbols.createHiddenSlot()));
    return uniteBranches(branches);
  }

  private Pattern matchStatedTypes(int instance, int type) {
    return uniteBranches(stated.createSteps(instance, typeProperties, type));
  }

  /** Matches the types that do not depend on the class hierarchy. */
  private Pattern matchDirectTypes(int instance, int typeSlot) {
    List<Pattern> branches = stated.createSteps(instance, typeProperties, typeSlot);
    branches.addAll(
        stated.createMappedSteps(
            instance,
            mapPropertiesToDomains(schema.findTerms(Relation.ALL_DOMAINS_AND_RANGES)),
            symbols.createHiddenSlot(),
            typeSlot));
    return uniteBranches(branches);
  }

  /**
   * Returns the properties whose subjects belong to {@code classes}. A range is an inverse's
   * domain.
   */
  private Multimap<DirectedProperty, Node> mapPropertiesToDomains(List<Node> classes) {
    Multimap<DirectedProperty, Node> domains = LinkedHashMultimap.create();
    for (Node domain : classes) {
      for (boolean isInverse : List.of(false, true)) {
        Relation relation =
            isInverse ? Relation.PROPERTIES_WITH_RANGE : Relation.PROPERTIES_WITH_DOMAIN;
        for (Node property : schema.findTerms(relation, domain)) {
          new DirectedProperty(property, isInverse)
              .findSubproperties(schema)
              .forEach(subproperty -> domains.put(subproperty, domain));
        }
      }
    }
    return domains;
  }

  /** Equivalences elsewhere in the hierarchy would triple the lookups for each subclass. */
  private Pattern searchSubclasses(int subclass, Node fixedClass) {
    int superclass = symbols.getConstantOperand(fixedClass);
    return schema.findTerms(Relation.INDIRECT_SUBCLASS, fixedClass).isEmpty()
        ? new StatedPatterns(symbols, Operands.ALL_GRAPHS)
            .createClosure(
                subclass,
                List.of(new DirectedProperty(RDFS.Nodes.subClassOf, false)),
                superclass,
                true)
        : searchHierarchy(subclass, superclass, true);
  }

  private Pattern searchHierarchy(int subclass, int superclass, boolean allowsZeroLength) {
    return new StatedPatterns(symbols, Operands.ALL_GRAPHS)
        .createClosure(
            subclass,
            new DirectedProperty(RDFS.Nodes.subClassOf, false).findSubproperties(schema),
            superclass,
            allowsZeroLength);
  }
}
