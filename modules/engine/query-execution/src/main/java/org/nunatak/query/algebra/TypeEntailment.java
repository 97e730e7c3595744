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

  private final EntailmentTranslator translator;

  /** The type depth of the premises; see {@link EntailmentTranslator#matchDerivation}. */
  private final int premiseDepth;

  /** Whether these types are a premise of other statements, which multiplies their patterns. */
  private final boolean isNested;

  /** The derivations of the subproperties of rdf:type, such as the closure of a transitive one. */
  private final List<Derivation> typeDerivations;

  /** For each class, the properties and the derivations whose subjects belong to it. */
  private record Domains(
      Multimap<DirectedProperty, Node> byProperty, Multimap<Derivation, Node> byDerivation) {}

  TypeEntailment(
      Symbols symbols,
      SchemaSource schema,
      StatedPatterns stated,
      EntailmentTranslator translator,
      List<Derivation> typeDerivations,
      int premiseDepth,
      boolean isNested) {
    this.translator = translator;
    this.premiseDepth = premiseDepth;
    this.typeDerivations = typeDerivations;
    this.symbols = symbols;
    this.schema = schema;
    this.stated = stated;
    typeProperties = Derivation.TYPE_PROPERTY.findSubproperties(schema);
    this.isNested = isNested;
  }

  /** Returns a pattern whose solutions can repeat. */
  Pattern matchTypes(int instance, int type) {
    Node fixedClass = symbols.findFixedConstant(type);
    if (fixedClass != null) {
      return matchInstances(instance, fixedClass);
    }
    int directType = symbols.createHiddenSlot();
    if (canSearchFromDirectTypes(type)) {
      return JoinFlattening.joinItems(
          matchDirectTypes(instance, directType), searchFromDirectTypes(directType, type));
    }
    // Between two variables, a path of length zero would have to list every class of the data.
    boolean isParameter = Operands.isConstant(type);
    Pattern inherited =
        JoinFlattening.joinItems(
            matchDirectTypes(instance, directType), searchHierarchy(directType, type, isParameter));
    return isParameter
        ? inherited
        : uniteBranches(List.of(matchDirectTypes(instance, type), inherited));
  }

  /**
   * Like {@link #matchTypes}, for the links of a chain. Domains and ranges get searches of their
   * own: after a shared one, the planner would expect each subclass to be a domain, and so would
   * compute all types of the store instead of looking up those of a bound end.
   */
  Pattern matchLinks(int instance, int type) {
    if (!canSearchFromDirectTypes(type)) {
      return matchTypes(instance, type);
    }
    int directType = symbols.createHiddenSlot();
    List<Pattern> branches = listDomainBranches(instance, directType);
    branches.add(matchStatedTypes(instance, directType));
    branches.replaceAll(
        branch -> JoinFlattening.joinItems(branch, searchFromDirectTypes(directType, type)));
    return uniteBranches(branches);
  }

  /** Matches the classes that have an instance, without a solution for each instance. */
  Pattern matchClasses(int type) {
    if (!canSearchFromDirectTypes(type)) {
      int instance = symbols.createHiddenSlot();
      return selectClasses(instance, type, matchTypes(instance, type));
    }
    int directType = symbols.createHiddenSlot();
    Pattern classes =
        JoinFlattening.joinItems(
            matchDirectClasses(directType), searchFromDirectTypes(directType, type));
    return stated.selectDistinct(type, List.of(classes));
  }

  /** Like {@link #matchClasses}, for the types that do not depend on the class hierarchy. */
  Pattern matchDirectClasses(int typeSlot) {
    int instance = symbols.createHiddenSlot();
    return selectClasses(instance, typeSlot, matchDirectTypes(instance, typeSlot));
  }

  private Pattern selectClasses(int instance, int type, Pattern types) {
    return stated.selectDistinct(type, List.of(StatedPatterns.excludeLiterals(types, instance)));
  }

  private boolean canSearchFromDirectTypes(int type) {
    return isNested
        && Operands.isVariable(type)
        && typeDerivations.stream()
            .allMatch(derivation -> derivation.rule() == Derivation.Rule.TRANSITIVE);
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
    Domains domains = findDomains(classes);
    branches.addAll(
        stated.createSteps(instance, domains.byProperty.keySet(), symbols.createHiddenSlot()));
    for (Derivation derivation : domains.byDerivation.keySet()) {
      branches.add(translator.matchSubjects(instance, derivation, premiseDepth));
    }
    return uniteBranches(branches);
  }

  private Pattern matchStatedTypes(int instance, int type) {
    return uniteBranches(listStatedTypeBranches(instance, type));
  }

  private List<Pattern> listStatedTypeBranches(int instance, int type) {
    List<Pattern> branches = stated.createSteps(instance, typeProperties, type);
    for (Derivation derivation : typeDerivations) {
      int depth =
          derivation.rule() == Derivation.Rule.TRANSITIVE
              ? premiseDepth + 1
              : Math.min(0, premiseDepth);
      branches.add(
          translator.matchDerivation(
              instance, derivation, type, StepContext.IGNORES_DUPLICATES, depth));
    }
    return branches;
  }

  /** Matches the types that do not depend on the class hierarchy. */
  Pattern matchDirectTypes(int instance, int typeSlot) {
    List<Pattern> branches = listStatedTypeBranches(instance, typeSlot);
    branches.addAll(listDomainBranches(instance, typeSlot));
    return uniteBranches(branches);
  }

  private List<Pattern> listDomainBranches(int instance, int typeSlot) {
    Domains domains = findDomains(schema.findTerms(Relation.ALL_DOMAINS_AND_RANGES));
    List<Pattern> branches =
        stated.createMappedSteps(
            instance, domains.byProperty, symbols.createHiddenSlot(), typeSlot);
    domains
        .byDerivation
        .asMap()
        .forEach((derivation, classes) ->
            branches.add(
                JoinFlattening.joinItems(
                    translator.matchSubjects(instance, derivation, premiseDepth),
                    stated.createValues(typeSlot, classes))));
    return branches;
  }

  /** A range is an inverse's domain. Those of rdf:type itself apply only to stated types. */
  private Domains findDomains(List<Node> classes) {
    Domains domains = new Domains(LinkedHashMultimap.create(), LinkedHashMultimap.create());
    for (Node domain : classes) {
      for (boolean isInverse : List.of(false, true)) {
        Relation relation =
            isInverse ? Relation.PROPERTIES_WITH_RANGE : Relation.PROPERTIES_WITH_DOMAIN;
        for (Node property : schema.findTerms(relation, domain)) {
          Set<DirectedProperty> steps =
              new DirectedProperty(property, isInverse).findSubproperties(schema);
          steps.forEach(step -> domains.byProperty.put(step, domain));
          if (!property.equals(RDF.Nodes.type)) {
            Derivation.listSubjectDerivations(steps, schema).stream()
                .filter(this::canAddTypes)
                .forEach(derivation -> domains.byDerivation.put(derivation, domain));
          }
        }
      }
    }
    return domains;
  }

  /** At depth 1, only the subjects of these types are read, and those of TYPE are among them. */
  private boolean canAddTypes(Derivation derivation) {
    return switch (derivation.rule()) {
      case TYPE -> premiseDepth >= 0 && premiseDepth != 1;
      case INVERSE_TYPE -> premiseDepth >= 0;
      default -> true;
    };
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

  /**
   * Like {@link #searchHierarchy} with paths of length zero, for a {@code directType} that {@link
   * #matchDirectTypes} binds. That pattern is then needed only once, but an unbound search lists
   * every class of the data.
   */
  private Pattern searchFromDirectTypes(int directType, int superclass) {
    StatedPatterns allGraphs = new StatedPatterns(symbols, Operands.ALL_GRAPHS);
    List<Pattern> classes =
        allGraphs.createSteps(symbols.createHiddenSlot(), typeProperties, directType);
    classes.add(
        allGraphs.createValues(directType, schema.findTerms(Relation.ALL_DOMAINS_AND_RANGES)));
    return allGraphs.createZeroOrMore(directType, findClassEdges(), superclass, classes);
  }

  private Set<DirectedProperty> findClassEdges() {
    return new DirectedProperty(RDFS.Nodes.subClassOf, false).findSubproperties(schema);
  }

  private Pattern searchHierarchy(int subclass, int superclass, boolean allowsZeroLength) {
    return new StatedPatterns(symbols, Operands.ALL_GRAPHS)
        .createClosure(subclass, findClassEdges(), superclass, allowsZeroLength);
  }
}
