package org.nunatak.query.algebra;

import static org.nunatak.query.algebra.StatedPatterns.excludeLiterals;
import static org.nunatak.query.algebra.StatedPatterns.uniteBranches;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.apache.jena.graph.Node;
import org.apache.jena.vocabulary.RDFS;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.SchemaSource.Relation;

/**
 * Matches the types that follow from stated types, domains, ranges and the class hierarchy. The
 * hierarchy is searched in the indexes of all graphs, unless the schema lists the subclasses.
 *
 * <pre>
 * ?x a :C  =>  Union(?x a ?d . ?d rdfs:subClassOf* :C,  ?x :hasDomainC ?y,  ?y :hasRangeC ?x)
 * </pre>
 *
 * <p>Axioms can make types a premise of further types. That recursion has a closed form, in which B
 * is the base types, whose premises are no inferred types, and H the class hierarchy:
 *
 * <pre>
 * classes with an instance   C = (objects(B) + the domains and ranges of types) / H*
 * direct types               E = B + subjects(B) x their domains + C x their ranges and domains
 * types                      T = E / H*
 * if rdf:type is symmetric   T = ^H* / (E + ^E) / H*
 * if it is transitive        the closure T+
 * </pre>
 *
 * <p>H has only stored links. If rdf:type is a subproperty of rdfs:subClassOf, the inferred links
 * of a graph make its types transitive. If the inverse of rdf:type is one, each instance of a class
 * is a superclass of it, and so its own type:
 *
 * <pre>
 * links                      L = (E + each instance to itself) / H*
 * types                      T = L + (L / ^L)+ / H*
 * </pre>
 */
final class TypeEntailment {
  /** Creates the branches of a union that matches some of the direct types. */
  @FunctionalInterface
  private interface BranchFactory {
    List<Pattern> listBranches(int instance, int typeSlot);
  }

  private final Symbols symbols;
  private final SchemaSource schema;
  private final StatedPatterns stated;
  private final Set<DirectedProperty> typeProperties;

  private final EntailmentTranslator translator;

  /** The closures of the subproperties of rdf:type, over stored statements. */
  private final List<Derivation> storedDerivations;

  /** Whether the inverse of an inferred type is a type. */
  private final boolean isSymmetric;

  /** Whether a chain of inferred types is a type. */
  private final boolean isTransitive;

  /** Whether rdf:type is equivalent to a reflexive hierarchy. It is then transitive as well. */
  private final boolean isReflexive;

  /** Whether each instance is a superclass of its types, although rdf:type is not symmetric. */
  private final boolean areInstancesSuperclasses;

  /** {@code typeDerivations} are those of the subproperties of rdf:type. */
  TypeEntailment(
      Symbols symbols,
      SchemaSource schema,
      StatedPatterns stated,
      EntailmentTranslator translator,
      List<Derivation> typeDerivations) {
    this.translator = translator;
    this.symbols = symbols;
    this.schema = schema;
    this.stated = stated;
    typeProperties = Derivation.TYPE_PROPERTY.findSubproperties(schema);
    isSymmetric = Derivation.isTypeSymmetric(schema);
    Set<DirectedProperty> classEdges = findClassEdges();
    areInstancesSuperclasses =
        !isSymmetric && classEdges.contains(Derivation.TYPE_PROPERTY.invertDirection());
    // Without these rules, each inferred type is already a chain of stored links of the hierarchy.
    boolean infersClassLinks =
        classEdges.contains(Derivation.TYPE_PROPERTY)
            && (isSymmetric
                || areInstancesSuperclasses
                || !schema.findTerms(Relation.ALL_DOMAINS_AND_RANGES).isEmpty());
    isTransitive = infersClassLinks || typeDerivations.stream().anyMatch(Derivation::chainsTypes);
    isReflexive =
        typeDerivations.stream().anyMatch(rule -> rule.chainsTypes() && rule.isReflexive());
    storedDerivations =
        typeDerivations.stream()
            .filter(derivation -> derivation.isReflexive() || !derivation.readsTypes())
            .map(Derivation::omitTypeLinks)
            .distinct()
            .toList();
  }

  /** Returns a pattern whose solutions can repeat. */
  Pattern matchTypes(int instance, int type, StepContext context) {
    if (isTransitive) {
      StatedPatterns.Edges edges =
          new StatedPatterns.Edges(
              typeProperties,
              (from, to, branches) -> branches.add(translator.matchTypeLinks(from, to, false)),
              this::listInstances);
      // The links of a common class need two distinct variables, as a closure provides them.
      return context.followsChains() && findCommonClass(TypeDomains.findAllDomains(schema)) == null
          ? matchLinks(instance, type, false)
          : stated.createClosure(instance, edges, type, false);
    }
    if (areInstancesSuperclasses) {
      StatedPatterns.Edges edges =
          new StatedPatterns.Edges(
              List.of(),
              (from, to, branches) -> branches.add(matchInstancePairs(from, to)),
              this::listInstances);
      int other = symbols.createHiddenSlot();
      return uniteBranches(
          symbols.createUnionBranches(
              List.of(
                  () -> matchHierarchyLinks(instance, type),
                  () ->
                      JoinFlattening.joinItems(
                          stated.createClosure(instance, edges, other, false),
                          searchFromDirectTypes(other, type)))));
    }
    if (isSymmetric) {
      return matchSymmetricTypes(instance, type, this::listDomainBranches);
    }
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

  /**
   * Like {@link #matchTypes}, for the links of a chain.
   *
   * @param isUndirected whether the chain follows each link in both directions
   */
  Pattern matchLinks(int instance, int type, boolean isUndirected) {
    TypeDomains domains = TypeDomains.findAllDomains(schema);
    Node commonClass = findCommonClass(domains);
    if (isTransitive && commonClass != null) {
      Pattern classes = matchClassesAndLiterals(type, domains);
      return isUndirected
          ? joinClasses(classes, instance, List.of(commonClass))
          : matchCommonClassLinks(instance, commonClass, type, classes);
    }
    if (isSymmetric) {
      return matchSymmetricTypes(instance, type, this::listUndirectedDomainLinks);
    }
    return areInstancesSuperclasses && !isUndirected
        ? uniteBranches(
            symbols.createUnionBranches(
                List.of(
                    () -> matchHierarchyLinks(instance, type),
                    () -> matchInstancePairs(instance, type))))
        : matchHierarchyLinks(instance, type);
  }

  /**
   * Returns a domain or range that makes each class a type of each instance, or null. The links to
   * and from that class then suffice for all chains.
   */
  private @Nullable Node findCommonClass(TypeDomains domains) {
    boolean connectsInstances =
        (areInstancesSuperclasses || (isSymmetric && isTransitive))
            && hasResource(domains.ofInstances());
    return connectsInstances
        ? domains.ofClasses().stream().filter(type -> !type.isLiteral()).findFirst().orElse(null)
        : null;
  }

  /** Links each instance to {@code commonClass}, and that class to each of {@code classes}. */
  private Pattern matchCommonClassLinks(
      int instanceSlot, Node commonClass, int typeSlot, Pattern classes) {
    Pattern instances = matchClasses(instanceSlot, TypeDomains.findAllDomains(schema));
    return uniteBranches(
        List.of(
            joinClasses(instances, typeSlot, List.of(commonClass)),
            joinClasses(classes, instanceSlot, List.of(commonClass))));
  }

  /** Lists patterns that together match the subjects and objects of all types. */
  List<Pattern> listNodes(int node) {
    TypeDomains domains = TypeDomains.findAllDomains(schema);
    Pattern classes = matchClassesAndLiterals(node, domains);
    return areInstancesClasses()
        ? List.of(classes)
        : List.of(matchBaseInstances(node, domains), classes);
  }

  /** Matches links whose chains connect any two instances of one class that is no literal. */
  private Pattern matchInstancePairs(int first, int second) {
    TypeDomains domains = TypeDomains.findAllDomains(schema);
    Node commonClass = findCommonClass(domains);
    if (commonClass != null) {
      return matchCommonClassLinks(first, commonClass, second, matchClasses(second, domains));
    }
    int type = symbols.createHiddenSlot();
    Pattern pairs =
        JoinFlattening.joinItems(
            matchHierarchyLinks(first, type), matchHierarchyLinks(second, type));
    return excludeLiterals(excludeLiterals(excludeLiterals(pairs, type), first), second);
  }

  /**
   * Matches the direct types and their superclasses. Domains and ranges get searches of their own:
   * after a shared one, the planner would expect each subclass to be a domain, and so would compute
   * all types of the store instead of looking up those of a bound end.
   */
  private Pattern matchHierarchyLinks(int instance, int type) {
    int directType = symbols.createHiddenSlot();
    List<Pattern> branches = listDomainBranches(instance, directType);
    branches.add(matchStatedTypes(instance, directType));
    branches.replaceAll(
        branch -> JoinFlattening.joinItems(branch, searchFromDirectTypes(directType, type)));
    TypeDomains domains = TypeDomains.findAllDomains(schema);
    if (areInstancesSuperclasses && !areClassesSelfTyped(domains)) {
      Pattern instances = matchInstancesOfResources(instance, domains);
      branches.add(JoinFlattening.joinItems(instances, searchFromDirectTypes(instance, type)));
    }
    return uniteBranches(branches);
  }

  /** Matches the subjects of the base types that have a type that is no literal. */
  private Pattern matchInstancesOfResources(int instance, TypeDomains allDomains) {
    if (hasResource(allDomains.ofInstances())) {
      return matchBaseInstances(instance, allDomains);
    }
    int type = symbols.createHiddenSlot();
    List<Pattern> branches = listHierarchyNodes(instance);
    branches.add(excludeLiterals(matchBaseTypes(instance, type, allDomains), type));
    return stated.selectDistinct(instance, branches);
  }

  private Pattern matchBaseTypes(int instance, int typeSlot, TypeDomains allDomains) {
    List<Pattern> types = stated.createSteps(instance, typeProperties, typeSlot);
    types.addAll(listBaseDomainBranches(instance, typeSlot, allDomains));
    return excludeLiterals(uniteBranches(types), instance);
  }

  private Pattern matchSymmetricTypes(int instance, int type, BranchFactory domainBranches) {
    int left = symbols.createHiddenSlot();
    int right = symbols.createHiddenSlot();
    List<Pattern> branches = new ArrayList<>();
    branches.add(excludeLiterals(excludeLiterals(matchStatedTypes(left, right), left), right));
    branches.add(excludeLiterals(uniteBranches(domainBranches.listBranches(left, right)), left));
    branches.add(excludeLiterals(uniteBranches(domainBranches.listBranches(right, left)), right));
    Pattern inherited =
        JoinFlattening.joinItems(
            JoinFlattening.joinItems(
                uniteBranches(branches), searchFromDirectTypes(left, instance)),
            searchFromDirectTypes(right, type));
    // A literal inherits no superclass, so only its stated types match.
    return uniteBranches(List.of(matchStatedTypes(instance, type), inherited));
  }

  /** Symmetric chains lead from each class to a base instance, so only those need a domain. */
  private List<Pattern> listUndirectedDomainLinks(int instance, int typeSlot) {
    TypeDomains domains = TypeDomains.findAllDomains(schema);
    List<Pattern> branches = listBaseDomainBranches(instance, typeSlot, domains);
    if (!domains.ofInstances().isEmpty()) {
      branches.add(
          joinClasses(matchBaseInstances(instance, domains), typeSlot, domains.ofInstances()));
    }
    return branches;
  }

  /** Lists patterns that together match at least each resource that has a type. */
  private List<Pattern> listInstances(int instance) {
    TypeDomains domains = TypeDomains.findAllDomains(schema);
    if (areInstancesClasses()) {
      return List.of(matchClasses(instance, domains));
    }
    Pattern baseInstances = matchBaseInstances(instance, domains);
    return domains.ofClasses().isEmpty() && !isSymmetric
        ? List.of(baseInstances)
        : List.of(baseInstances, matchClasses(instance, domains));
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
    TypeDomains domains = TypeDomains.findDomains(classes, schema);
    branches.addAll(listBaseMembers(instance, domains));
    branches.addAll(listRecursiveMembers(instance, domains, (members, _) -> members));
    return uniteBranches(branches);
  }

  private Pattern matchStatedTypes(int instance, int type) {
    return uniteBranches(listStatedTypeBranches(instance, type));
  }

  private List<Pattern> listStatedTypeBranches(int instance, int type) {
    List<Pattern> branches = stated.createSteps(instance, typeProperties, type);
    if (isReflexive && !isSymmetric) {
      // The closure of all types has the chains, and listDomainBranches those of length zero.
      return branches;
    }
    for (Derivation derivation : storedDerivations) {
      branches.add(
          translator.matchDerivation(instance, derivation, type, StepContext.IGNORES_DUPLICATES));
    }
    return branches;
  }

  /** Matches the types that do not depend on the class hierarchy. */
  private Pattern matchDirectTypes(int instance, int typeSlot) {
    List<Pattern> branches = listStatedTypeBranches(instance, typeSlot);
    branches.addAll(listDomainBranches(instance, typeSlot));
    return uniteBranches(branches);
  }

  private List<Pattern> listDomainBranches(int instance, int typeSlot) {
    TypeDomains domains = TypeDomains.findAllDomains(schema);
    List<Pattern> branches = listBaseDomainBranches(instance, typeSlot, domains);
    if (areClassesSelfTyped(domains)) {
      // One pattern of the members serves both their domains and their own classes.
      Pattern types =
          uniteBranches(
              List.of(
                  stated.createValues(typeSlot, domains.getRecursiveClasses()),
                  searchFromDirectTypes(instance, typeSlot)));
      branches.add(JoinFlattening.joinItems(matchClasses(instance, domains), types));
      if (!areInstancesClasses() && domains.ofInstances().stream().anyMatch(Node::isLiteral)) {
        // An instance whose types are all literals is no class.
        branches.add(
            joinClasses(matchBaseInstances(instance, domains), typeSlot, domains.ofInstances()));
      }
    } else {
      branches.addAll(
          listRecursiveMembers(
              instance, domains, (members, classes) -> joinClasses(members, typeSlot, classes)));
    }
    return branches;
  }

  private List<Pattern> listBaseDomainBranches(int instance, int typeSlot, TypeDomains domains) {
    List<Pattern> branches =
        stated.createMappedSteps(
            instance, domains.byProperty(), symbols.createHiddenSlot(), typeSlot);
    domains
        .byHierarchy()
        .asMap()
        .forEach((hierarchy, classes) ->
            branches.add(
                joinClasses(translator.matchSubjects(instance, hierarchy), typeSlot, classes)));
    return branches;
  }

  private Pattern joinClasses(Pattern members, int typeSlot, Collection<Node> classes) {
    return JoinFlattening.joinItems(members, stated.createValues(typeSlot, classes));
  }

  /** Lists the members of {@code domains} whose premises are no inferred types. */
  private List<Pattern> listBaseMembers(int instance, TypeDomains domains) {
    List<Pattern> branches =
        stated.createSteps(instance, domains.byProperty().keySet(), symbols.createHiddenSlot());
    for (Derivation hierarchy : domains.byHierarchy().keySet()) {
      branches.add(translator.matchSubjects(instance, hierarchy));
    }
    return branches;
  }

  /**
   * Lists the members of {@code domains} whose premises are types.
   *
   * @param branchFactory receives a pattern of members and the classes that they all belong to
   */
  private List<Pattern> listRecursiveMembers(
      int instance, TypeDomains domains, BiFunction<Pattern, Set<Node>, Pattern> branchFactory) {
    List<Pattern> branches = new ArrayList<>();
    Set<Node> classes = domains.getRecursiveClasses();
    if (classes.isEmpty()) {
      return branches;
    }
    TypeDomains allDomains = TypeDomains.findAllDomains(schema);
    if (!domains.ofInstances().isEmpty() && !areInstancesClasses()) {
      branches.add(
          branchFactory.apply(matchBaseInstances(instance, allDomains), domains.ofInstances()));
    }
    // A class that has a type is an instance too.
    if (!allDomains.ofClasses().isEmpty()) {
      branches.add(branchFactory.apply(matchClasses(instance, allDomains), classes));
    }
    return branches;
  }

  /** Returns whether each class that has an instance is its own type. */
  private boolean areClassesSelfTyped(TypeDomains allDomains) {
    return isReflexive || (areInstancesSuperclasses && hasResource(allDomains.ofClasses()));
  }

  private static boolean hasResource(Set<Node> classes) {
    return !classes.stream().allMatch(Node::isLiteral);
  }

  private boolean areInstancesClasses() {
    // The inverse of a type that is a literal makes no class.
    return isReflexive
        || (isSymmetric && hasResource(TypeDomains.findAllDomains(schema).ofInstances()));
  }

  /** Matches the subjects of the base types, with repeats. */
  private Pattern matchBaseInstances(int instance, TypeDomains allDomains) {
    List<Pattern> branches =
        stated.createSteps(instance, typeProperties, symbols.createHiddenSlot());
    branches.addAll(listBaseMembers(instance, allDomains));
    branches.addAll(listHierarchyNodes(instance));
    return excludeLiterals(uniteBranches(branches), instance);
  }

  /** Matches the objects of the base types, without a solution for each instance. */
  private Pattern matchBaseClasses(int typeSlot, TypeDomains allDomains) {
    List<Pattern> branches = listHierarchyNodes(typeSlot);
    branches.add(matchBaseTypes(symbols.createHiddenSlot(), typeSlot, allDomains));
    return stated.selectDistinct(typeSlot, branches);
  }

  /** Lists the resources that are their own type through a subproperty of rdf:type. */
  private List<Pattern> listHierarchyNodes(int node) {
    List<Pattern> branches = new ArrayList<>();
    storedDerivations.stream()
        .filter(Derivation::isReflexive)
        .forEach(hierarchy -> branches.add(translator.matchSubjects(node, hierarchy)));
    return branches;
  }

  /** Matches each class that has an instance and is no literal. */
  private Pattern matchClasses(int type, TypeDomains allDomains) {
    return excludeLiterals(matchClassesAndLiterals(type, allDomains), type);
  }

  private Pattern matchClassesAndLiterals(int type, TypeDomains allDomains) {
    int directType = symbols.createHiddenSlot();
    List<Pattern> branches = new ArrayList<>(List.of(matchBaseClasses(directType, allDomains)));
    if (isReflexive) {
      branches.add(matchBaseInstances(directType, allDomains));
    } else if (isSymmetric || areInstancesSuperclasses) {
      branches.add(matchInstancesOfResources(directType, allDomains));
    }
    Set<Node> domains = allDomains.getRecursiveClasses();
    if (!domains.isEmpty()) {
      // One type gives each of these an instance, unless all classes are literals.
      int anyType = symbols.createHiddenSlot();
      Pattern anyClass = matchBaseClasses(anyType, allDomains);
      boolean needsResource = !hasResource(allDomains.ofInstances());
      branches.add(
          joinClasses(
              needsResource ? excludeLiterals(anyClass, anyType) : anyClass, directType, domains));
    }
    Pattern classes =
        JoinFlattening.joinItems(
            stated.selectDistinct(directType, branches), searchFromDirectTypes(directType, type));
    return stated.selectDistinct(type, List.of(classes));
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
    int other = symbols.createHiddenSlot();
    List<Pattern> classes;
    if (isSymmetric
        || areInstancesSuperclasses
        || storedDerivations.stream().anyMatch(Derivation::isReflexive)) {
      int predicate = symbols.createHiddenSlot();
      classes =
          List.of(
              allGraphs.createStep(directType, predicate, other, false),
              allGraphs.createStep(other, predicate, directType, false));
    } else {
      classes = allGraphs.createSteps(other, typeProperties, directType);
      classes.add(
          allGraphs.createValues(directType, schema.findTerms(Relation.ALL_DOMAINS_AND_RANGES)));
    }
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
