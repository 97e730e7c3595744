package org.nunatak.sparql;

import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates small schemas, usually with cycles, and data and queries for them. */
final class RandomInference {
  static final String DATASET = "FROM :g0 FROM :g1 FROM NAMED :g1";

  private final Random random;
  private final int nameCount;
  private final boolean describesVocabulary;

  /** With {@code describesVocabulary}, axioms are also about rdf:type and the hierarchies. */
  RandomInference(long seed, boolean describesVocabulary) {
    this.describesVocabulary = describesVocabulary;
    random = new Random(seed);
    nameCount = seed % 2 == 0 ? 5 : 14;
  }

  /** Returns the quads of an INSERT DATA. Every graph has both axioms and data. */
  String createQuads() {
    return repeatText(
        4 * nameCount,
        () -> chooseGraph().formatted(random.nextInt(5) < 3 ? createAxiom() : createFact()));
  }

  /**
   * Like {@link #createQuads}, with a few statements that connect rdf:type to the class hierarchy
   * or to a literal.
   */
  String createHierarchyQuads() {
    return createQuads()
        + " . "
        + repeatText(3, () -> chooseGraph().formatted(createHierarchyStatement()));
  }

  private String createHierarchyStatement() {
    String property = createName("p");
    return choose(
        "rdf:type rdfs:subPropertyOf rdfs:subClassOf",
        "rdf:type owl:inverseOf %s . %<s rdfs:subPropertyOf rdfs:subClassOf".formatted(property),
        "rdf:type owl:equivalentProperty " + choose(property, "rdfs:subClassOf"),
        "rdf:type a owl:SymmetricProperty",
        "rdfs:subClassOf rdfs:subPropertyOf rdf:type",
        createName("C") + " a " + createName("C"),
        createName("i") + " a 'text'",
        ":hasInstance owl:inverseOf rdf:type . %s :hasInstance 'text'".formatted(createName("C")));
  }

  private String chooseGraph() {
    return choose("%s", "GRAPH :g0 { %s }", "GRAPH :g1 { %s }");
  }

  String createQuery() {
    String pattern =
        switch (random.nextInt(9)) {
          case 0, 1 -> createGroup() + createGroup();
          case 2 -> createGroup() + " OPTIONAL " + createGroup();
          case 3 -> createGroup() + choose(" MINUS ", " UNION ") + createGroup();
          case 4 ->
              "%s FILTER %s EXISTS { %s }"
                  .formatted(createGroup(), choose("", "NOT"), createTriple());
          case 5 -> createGroup() + " FILTER(?b = %s)".formatted(createName(choose("i", "C")));
          default -> createGroup();
        };
    return "SELECT %s %s { %s }"
        .formatted(choose("*", "*", "?a", "(COUNT(*) AS ?n)"), choose("", "", DATASET), pattern);
  }

  private String createAxiom() {
    String property = createName("p");
    if (describesVocabulary && random.nextInt(6) == 0) {
      return choose(
          "rdf:type rdfs:subPropertyOf " + property,
          property + " rdfs:subPropertyOf rdf:type",
          property + " owl:inverseOf rdf:type",
          "rdfs:subClassOf rdfs:subPropertyOf " + property,
          choose("rdfs:subClassOf", "rdfs:subPropertyOf")
              + choose(" rdfs:domain ", " rdfs:range ")
              + createName("C"));
    }
    return switch (random.nextInt(14)) {
      case 0, 1, 2 -> createName("C") + " rdfs:subClassOf " + choose(createName("C"), ":C0");
      case 3 -> createName("C") + choose(" owl:equivalentClass ", " :broader ") + createName("C");
      case 4, 5, 6 -> property + " rdfs:subPropertyOf " + choose(createName("p"), ":p0");
      case 7 -> property + " owl:equivalentProperty " + createName("p");
      case 8 -> property + " owl:inverseOf " + createName("p");
      case 9 -> property + choose(" a owl:SymmetricProperty", " a owl:TransitiveProperty");
      case 10 -> property + " a owl:TransitiveProperty";
      case 11, 12 -> property + choose(" rdfs:domain ", " rdfs:range ") + createName("C");
      default ->
          choose(
              ":isA rdfs:subPropertyOf rdf:type",
              createName("C") + " a owl:Class",
              property + " a rdf:Property",
              ":broader rdfs:subPropertyOf rdfs:subClassOf",
              ":hasInstance owl:inverseOf rdf:type");
    };
  }

  private String createFact() {
    return createName("i")
        + " "
        + (random.nextInt(4) == 0
            ? choose("a ", "a ", ":isA ") + createName("C")
            : createName("p") + " " + createValue());
  }

  private String createGroup() {
    String pattern =
        random.nextInt(4) == 0
            ? "%s %s %s"
                .formatted(choose("?a", "?b", createName("i")), createPath(), choose("?c", "?b"))
            : repeatText(random.nextInt(4) == 0 ? 2 : 1, this::createTriple);
    return "{ %s { %s } }".formatted(choose("", "", "GRAPH ?g", "GRAPH :g1"), pattern);
  }

  private String createTriple() {
    return switch (random.nextInt(10)) {
      case 0, 1, 2 -> createTriple(createValue(), "a", choose(createName("C"), ":C0"));
      case 3, 4 -> createTriple(createValue(), "?p", choose(createValue(), createName("C")));
      case 5 ->
          choose(
              createTriple(
                  createName("C"),
                  choose("rdfs:subClassOf", "owl:equivalentClass"),
                  createName("C")),
              createTriple(createName("p"), "rdfs:subPropertyOf", createName("p")),
              createTriple(createName("C"), ":hasInstance", createValue()));
      default -> createTriple(createValue(), choose(createName("p"), ":p0"), createValue());
    };
  }

  private String createTriple(String subject, String predicate, String object) {
    return String.join(
        " ",
        choose("?a", "?a", "?b", subject),
        predicate,
        choose("?a", "?b", "?b", "?c", object, object));
  }

  private String createPath() {
    return choose(
            "%s/%s",
            "%s|^%s", "(%s/%s)+", "(%s|%s)*", "(%s|^%s)+", "%s/%s?", "!(%s|^%s)", "(!%s|^%s)+")
        .formatted(
            choose("a", "rdfs:subClassOf", createName("p"), createName("p")),
            choose("a", ":p0", createName("p")));
  }

  private String createValue() {
    return random.nextInt(8) == 0 ? "'text'" : createName("i");
  }

  private String createName(String prefix) {
    return ":" + prefix + random.nextInt(prefix.equals("i") ? 6 : nameCount);
  }

  private String choose(String... options) {
    return options[random.nextInt(options.length)];
  }

  private static String repeatText(int count, Supplier<String> factory) {
    return Stream.generate(factory).limit(count).collect(Collectors.joining(" . "));
  }
}
