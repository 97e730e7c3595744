package org.nunatak.sparql;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates statements, queries and updates over a small vocabulary, so that patterns match. */
final class RandomSparql {
  private static final List<String> RESOURCES =
      List.of(":n1", ":n2", ":n3", ":n4", ":n007", ":alpha", ":beta", ":gamma", ":delta");
  private static final List<String> LITERALS =
      List.of(
          "1",
          "2",
          "3",
          "-4",
          "02",
          "'3'^^xsd:int",
          "1.5",
          "2.0",
          "0.12345678",
          "2.5e0",
          "25E-1",
          "true",
          "'a'",
          "'ab'",
          "'B'",
          "'a'@en",
          "'b'@en-GB",
          "'2020-01-01'^^xsd:date",
          "'2021-01-01T00:00:00Z'^^xsd:dateTime",
          "'x'^^:type",
          "100000000000000000000",
          "'a'^^xsd:normalizedString",
          "'ab'^^xsd:token",
          "'2'^^xsd:byte",
          "'3'^^xsd:positiveInteger");
  private static final List<String> PREDICATES = List.of(":p", ":q", ":r", ":v", ":w", "a");
  private static final List<String> GRAPHS = List.of(":g1", ":g2", ":alpha");
  private static final List<String> VARIABLES = List.of("?a", "?b", "?c", "?d", "?e");

  private final Random random;
  private int freshCount;

  /** Whether all patterns are connected through ?a, so that large data gives no cross product. */
  private final boolean connected;

  RandomSparql(long seed, boolean connected) {
    random = new Random(seed);
    this.connected = connected;
  }

  /** Returns many small graphs with disjoint resources, the first of which queries can name. */
  String generateComponents(int componentCount) {
    StringBuilder quads = new StringBuilder(generateQuads(100)).append('\n');
    for (int component = 1; component < componentCount; component++) {
      String suffix = String.valueOf(component);
      for (String line : generateQuads(60).lines().toList()) {
        int number = random.nextInt(20 * componentCount);
        String literal =
            choose("%d", "%d", "%d.25", "'0%d'^^xsd:int", "%de0", "'b%d'", "'a%d'@en")
                .formatted(number);
        String renamed =
            line.replaceAll("(?<!GRAPH )(:n\\d+|:alpha|:beta|:gamma|:delta)", "$1x" + suffix);
        quads.append(renamed.replaceFirst("(:[vw]) [^: ]\\S*", "$1 " + literal)).append('\n');
      }
    }
    return quads.toString();
  }

  /** Returns the body of INSERT DATA or DELETE DATA. */
  String generateQuads(int count) {
    return repeatText(
        count,
        "\n",
        () -> {
          String predicate = choose(PREDICATES);
          boolean hasLiteral =
              predicate.equals(":v") || (predicate.equals(":w") && random.nextBoolean());
          String triple =
              choose(RESOURCES)
                  + " "
                  + predicate
                  + " "
                  + choose(hasLiteral ? LITERALS : RESOURCES)
                  + " .";
          return random.nextInt(3) == 0
              ? "GRAPH " + choose(GRAPHS) + " { " + triple + " }"
              : triple;
        });
  }

  String generateQuery() {
    String dataset =
        random.nextInt(10) > 0
            ? ""
            : choose(
                "FROM :g1 FROM :g2", "FROM :g1 FROM NAMED :g2", "FROM NAMED :g1 FROM NAMED :alpha");
    return generateSelect(1 + random.nextInt(3), dataset, false);
  }

  /** Returns a join of a nested path with other patterns, in which terms are often absent. */
  String generatePathQuery() {
    Supplier<String> end =
        () -> choose("?a", "?b", "?c", "?c", ":absent", ":absent", "'absent'", ":n1");
    String path = end.get() + " " + generateNullablePath(1 + random.nextInt(3)) + " " + end.get();
    return "SELECT * { %s %s %s }"
        .formatted(
            choose(
                "",
                "?d :p ?e .",
                "?a :q ?e .",
                "VALUES ?a { :absent :n2 }",
                "VALUES (?g ?c) { (:absent :n1) (:g1 :absent) (:n2 UNDEF) }"),
            choose(
                    "%s .",
                    "%s .",
                    "OPTIONAL { %s }",
                    "GRAPH ?g { %s }",
                    "MINUS { %s }",
                    "%s FILTER EXISTS { ?a (:p?)+ ?z }")
                .formatted(path),
            choose("", "", "?d :r ?f", "FILTER(?c = :absent)", "VALUES ?b { :absent :n3 }"));
  }

  /** Returns a query of a form that the planner rewrites to use an index, or of a similar one. */
  String generateRewrittenQuery() {
    String path =
        "%s %s %s ."
            .formatted(choose("?a", "?b"), generatePath(1 + random.nextInt(2)), choose("?b", "?c"));
    String pattern = choose(generateTriples(), generateTriples(), path, "?a ?b ?c .");
    String constant = choose(generateConstant(), generateConstant(), "1 + 1", "1 / 0", "'('");
    String binding =
        choose(
            "BIND(%s AS ?k)".formatted(constant),
            "VALUES ?k { %s %s }"
                .formatted(generateConstant(), choose("'a'", "2", ":n1", "UNDEF")));
    String comparison =
        choose(
                "%s = ?k",
                "%s > ?k + 0",
                "CONTAINS(STR(%s), ?k)",
                "STR(%s) = STR(?k)",
                "%s = COALESCE(?k, 2)",
                "%s = IF(BOUND(?k), :n1, 2)")
            .formatted(choose("?a", "?b", "?c"));
    String renaming =
        choose(
                "{ SELECT (?a AS ?f) ?b { %s } }",
                "{ SELECT ?f (COUNT(*) AS ?n) { %s } GROUP BY (?b AS ?f) }",
                "{ %s BIND(?c AS ?k) } UNION { ?b :p ?c BIND(?b AS ?f) }",
                "{ SELECT (?c AS ?f) { ?a :q ?b OPTIONAL { %s } } }")
            .formatted(pattern);
    String filter = " FILTER(" + generateRestriction(random.nextInt(3)) + ")";
    String group =
        switch (random.nextInt(9)) {
          case 0 -> binding + pattern + choose("", "?d :w ?k") + " FILTER(" + comparison + ")";
          case 1 -> binding + " OPTIONAL { " + pattern + " FILTER(" + comparison + ") }";
          case 2 -> choose("?d :p ?f .", "VALUES ?f { :n1 2 :absent UNDEF }") + renaming;
          case 3 -> renaming + filter.replace("?a", "?f");
          case 4 -> "?a :p ?d OPTIONAL { " + pattern + choose("", filter) + " }" + filter;
          case 5 ->
              "?a :p ?d OPTIONAL { "
                  + pattern
                  + " }"
                  + choose("", " FILTER(" + generateCondition(2) + ")");
          case 6 ->
              "?d :w ?e FILTER %s { %s FILTER(%s) }"
                  .formatted(
                      choose("EXISTS", "NOT EXISTS"),
                      pattern,
                      choose("STR(?e) = STR(?b)", "?c + 0 = ?e + 0", "COALESCE(?e) = ?a"));
          default -> pattern + choose("", path) + filter;
        };
    return choose(
            "SELECT * { %s }",
            "SELECT * { %s }",
            "SELECT DISTINCT ?a ?d { %s }",
            "SELECT * { GRAPH ?g { %s } }",
            "SELECT * { ?z :r :n1 { %s } }",
            "SELECT * { ?c :r ?b OPTIONAL { %s } }")
        .formatted(group);
  }

  private String generateRestriction(int depth) {
    if (depth > 0) {
      return "(%s %s %s)"
          .formatted(
              generateRestriction(depth - 1),
              choose("||", "||", "&&"),
              generateRestriction(depth - 1));
    }
    return choose(
            "%s = %s",
            "%s = %s",
            "sameTerm(%s, %s)",
            "%s IN (%s, :n2, 2)",
            "STR(%s) = STR(%s)",
            "%s > 1",
            "CONTAINS(STR(%s), 'alpha')")
        .formatted(choose("?a", "?b", "?c"), generateConstant());
  }

  private String generateNullablePath(int depth) {
    if (depth == 0) {
      return choose(":p", ":q", ":unknown") + choose("*", "?", "*", "");
    }
    String path = generateNullablePath(depth - 1);
    return switch (random.nextInt(4)) {
      case 0 -> "(" + path + "/" + generateNullablePath(depth - 1) + ")";
      case 1 -> "(" + path + "|" + generateNullablePath(depth - 1) + ")";
      default -> "(" + path + ")" + choose("+", "+", "*", "?");
    };
  }

  String generateUpdate() {
    return repeatText(1 + random.nextInt(3), " ;\n", this::generateOperation);
  }

  private String generateOperation() {
    return switch (random.nextInt(12)) {
      case 0, 1, 2 -> "INSERT DATA { " + generateQuads(20) + " }";
      case 3, 4 -> "DELETE DATA { " + generateQuads(40) + " }";
      case 8 ->
          "DELETE { %s } INSERT { %s } WHERE %s"
              .formatted(generateQuads(20), generateQuads(20), generateGroup(0));
      case 5 -> "DELETE WHERE { " + choose(RESOURCES) + " ?a ?b . ?b :p ?c }";
      case 6 ->
          "ADD SILENT "
              + choose(":g1", ":g2", "DEFAULT")
              + " TO "
              + choose(":g1", ":g2", "DEFAULT");
      case 7 -> choose("CLEAR SILENT GRAPH " + choose(GRAPHS), "COPY DEFAULT TO :g2");
      default ->
          "%s DELETE { ?a %s ?b } INSERT { ?b %s ?c . GRAPH :g2 { ?a :w ?d } } WHERE { ?a %s ?b . ?b ?e ?c BIND(%s AS ?d) %s }"
              .formatted(
                  choose("", "", "WITH :g1"),
                  choose(PREDICATES),
                  choose(PREDICATES),
                  choose(PREDICATES),
                  choose("STRLEN(STR(?a))", "CONCAT(STR(?a), '!')", "?c"),
                  "FILTER(?a = " + choose(RESOURCES) + ")");
    };
  }

  private String generateSelect(int depth, String dataset, boolean isSubquery) {
    String where = dataset + " " + generateGroup(depth);
    String key = connected ? "?a" : choose(VARIABLES);
    String other = choose(VARIABLES.stream().filter(variable -> !variable.equals(key)).toList());
    return switch (random.nextInt(10)) {
      case 5 ->
          "SELECT %s ?k%d %s %s GROUP BY %1$s (%s AS ?k%2$d)"
              .formatted(
                  key,
                  freshCount++,
                  generateAggregates(),
                  where,
                  choose("isIRI(%s)", "STR(%s)", "%s * 2").formatted(other));
      case 6 ->
          "SELECT %s %s (%s AS ?n%d) %s"
              .formatted(
                  choose("", "DISTINCT"),
                  key,
                  choose("CONCAT(STR(%s), '!')", "%s / 2", generateCondition(1)).formatted(other),
                  freshCount++,
                  where);
      case 0 -> "SELECT DISTINCT " + key + " " + other + " " + where;
      case 1 ->
          "SELECT "
              + key
              + " "
              + other
              + " "
              + where
              + (isSubquery ? choose("", " ORDER BY " + other) : "");
      case 2 ->
          "SELECT %s %s %s GROUP BY %s %s"
              .formatted(
                  key,
                  generateAggregates(),
                  where,
                  key,
                  choose(
                      "",
                      "",
                      "HAVING (COUNT(*) > 1)",
                      "HAVING (!BOUND(%s) || %<s != %s)".formatted(key, generateConstant())));
      case 3 -> "SELECT " + generateAggregates() + " " + where;
      // Only IRIs are sorted, because the order of equal values would decide which row is kept.
      case 4 ->
          "SELECT %s %s %s %s { %s FILTER(!BOUND(%s) || isIRI(%s)) FILTER(isIRI(%s)) } ORDER BY %s(%s) %s LIMIT %d OFFSET %d"
              .formatted(
                  choose("", "DISTINCT"),
                  key,
                  other,
                  dataset,
                  generateGroup(depth),
                  key,
                  key,
                  other,
                  choose("ASC", "DESC"),
                  key,
                  other,
                  1 + random.nextInt(8),
                  random.nextInt(3));
      default -> "SELECT " + choose("*", "*", "DISTINCT *") + " " + where;
    };
  }

  private String generateAggregates() {
    return repeatText(
        1 + random.nextInt(2),
        " ",
        () -> {
          String variable = choose(VARIABLES);
          String aggregate =
              choose(
                  "COUNT(*)",
                  "COUNT(%s)",
                  "COUNT(DISTINCT %s)",
                  "SUM(STRLEN(STR(%s)))",
                  "MIN(STR(%s))",
                  "MAX(STR(%s))",
                  "AVG(DISTINCT STRLEN(STR(%s)))",
                  "SUM(IF(%s > 1, 2, 1))");
          return "(" + aggregate.formatted(variable) + " AS ?n" + freshCount++ + ")";
        });
  }

  private String generateGroup(int depth) {
    return "{ "
        + (connected || random.nextInt(5) > 0 ? generateTriples() : "")
        + repeatText(depth == 0 ? 0 : 1 + random.nextInt(2), " ", () -> generateElement(depth - 1))
        + " }";
  }

  private String generateElement(int depth) {
    return switch (random.nextInt(connected ? 14 : 16)) {
      case 15 -> generateIntervalJoin();
      case 14 -> generateEqualityJoin();
      case 0, 1 -> "OPTIONAL " + generateGroup(depth);
      case 2 -> "OPTIONAL { " + generateTriples() + " FILTER(" + generateCondition(1) + ") }";
      case 3 -> generateGroup(depth) + " UNION " + generateGroup(depth);
      case 4 -> "MINUS " + generateGroup(depth);
      case 5, 6 -> "FILTER(" + generateCondition(2) + ")";
      case 7 -> "GRAPH " + choose(choose(GRAPHS), "?g", "?a") + " " + generateGroup(depth);
      case 8 -> "{ " + generateSelect(depth, "", true) + " }";
      case 9 -> generateValues();
      case 10 -> generateBind();
      case 11 ->
          "{ "
              + (connected ? "?a" : generateSubject())
              + " "
              + generatePath(2)
              + " "
              + choose(generateSubject(), generateSubject(), generateConstant())
              + choose(
                  "",
                  "",
                  " FILTER(%s = %s)".formatted(choose(VARIABLES.subList(0, 4)), generateConstant()))
              + " }";
      case 12 -> generateGroup(depth);
      default -> generateTriples();
    };
  }

  /** Returns a pattern that only an equality of expressions connects to the others. */
  private String generateEqualityJoin() {
    String value = "?j" + freshCount++;
    String function =
        choose("STR(%s)", "LCASE(STR(%s))", "%s + 0", "%s * 1.5", "COALESCE(%s)", "%s", "%s");
    return choose("%s", "OPTIONAL { %s }")
        .formatted(
            "%ss %s %1$s FILTER(%s = %s) "
                .formatted(
                    value,
                    choose(PREDICATES),
                    function.formatted(choose(VARIABLES)),
                    choose(function, "%s").formatted(value)));
  }

  /** Returns two patterns that an interval connects, and sometimes also a variable. */
  private String generateIntervalJoin() {
    String point = "?j" + freshCount++;
    String bounds =
        choose(
            "%1$s >= %1$sb - 1 && %1$s <= %1$sb * 2",
            "%1$sb <= %1$s && %1$sc > %1$s",
            "%1$s > %1$sl && %1$sh > %1$s",
            "%1$s >= %1$sb && %1$s <= %1$sh");
    return ("{ %1$ss %2$s %1$sb, %1$sc BIND(%1$sb / 2 AS %1$sl) BIND(%1$sb + 1.5 AS %1$sh) %3$s %4$s %1$s FILTER("
            + bounds
            + ") }")
        .formatted(point, choose(":v", ":w"), point + choose("s", "t", "t"), choose(":v", ":w"));
  }

  /** MINUS, BIND and subqueries inside EXISTS have no agreed meaning, so they are left out. */
  private String generateExists(int depth) {
    String tail =
        switch (random.nextInt(8)) {
          case 0 -> "OPTIONAL { " + generateTriples() + " }";
          case 1, 2 -> "FILTER(" + generateCondition(depth) + ")";
          case 3 -> "{ " + generateTriples() + " } UNION { " + generateTriples() + " }";
          case 4 -> "GRAPH " + choose(":g1", "?g") + " { " + generateTriples() + " }";
          default -> "";
        };
    return choose("EXISTS", "NOT EXISTS") + " { " + generateTriples() + tail + " }";
  }

  private String generateBind() {
    String value =
        choose(
            "STRLEN(STR(%s))",
            "%s",
            "%s + 1",
            "IRI(STR(%s))",
            "COALESCE(%s, :n1)",
            "'ab'",
            "LCASE(%s)",
            "DATATYPE(%s)",
            generateCondition(1),
            "IF(" + generateCondition(1) + ", %s, 1 / 0)");
    String target = "?n" + freshCount++;
    String bind = "BIND(" + value.formatted(choose(VARIABLES)) + " AS " + target + ") ";
    return bind
        + choose(
            "",
            "FILTER(" + generateCondition(1).replace("?b", target).replace("?c", target) + ")",
            "FILTER(STRLEN(STR(" + target + ")) > 2)",
            "OPTIONAL { " + (connected ? "?a" : choose(VARIABLES)) + " :w " + target + " }",
            (connected ? "?a :v " : "?e :v ") + target + " .");
  }

  private String generateValues() {
    int first = random.nextInt(VARIABLES.size() - 1);
    Supplier<String> cell =
        () -> choose("UNDEF", choose(RESOURCES), choose(RESOURCES), generateConstant());
    return "VALUES (%s %s) { %s }"
        .formatted(
            VARIABLES.get(first),
            VARIABLES.get(first + 1),
            repeatText(random.nextInt(4), " ", () -> "(" + cell.get() + " " + cell.get() + ")"));
  }

  private String generateTriples() {
    List<String> reached = new ArrayList<>(List.of("?a"));
    return repeatText(
        1 + random.nextInt(2) + random.nextInt(4) / 3,
        "",
        () -> {
          String predicate = random.nextInt(10) == 0 ? choose(VARIABLES) : choose(PREDICATES);
          String object =
              random.nextInt(6) == 0
                  ? choose(generateConstant(), choose(RESOURCES), "[]")
                  : choose(VARIABLES);
          if (!connected) {
            return generateSubject() + " " + predicate + " " + object + " . ";
          }
          String known = choose(reached);
          if (object.startsWith("?")) {
            reached.add(object);
          }
          return (random.nextInt(4) > 0 ? "%1$s %2$s %3$s . " : "%3$s %2$s %1$s . ")
              .formatted(known, predicate, object);
        });
  }

  private String generateSubject() {
    return random.nextInt(6) == 0 ? choose(RESOURCES) : choose(VARIABLES.subList(0, 4));
  }

  private String generatePath(int depth) {
    if (depth == 0) {
      return choose(PREDICATES);
    }
    String path = generatePath(depth - 1);
    return switch (random.nextInt(8)) {
      case 0 -> "(" + path + ")+";
      case 1 -> "(" + path + ")*";
      case 2 -> "(" + path + ")?";
      case 3 -> "^(" + path + ")";
      case 4 -> "(" + path + "/" + generatePath(depth - 1) + ")";
      case 5 -> "(" + path + "|" + generatePath(depth - 1) + ")";
      case 6 -> choose("!(:p|:v|:w)", "!(:q|^:r)", "!^a");
      default -> path;
    };
  }

  private String generateCondition(int depth) {
    String variable = choose(VARIABLES);
    return switch (random.nextInt(depth == 0 ? 7 : 12)) {
      case 0 -> variable + choose(" < ", " > ", " >= ", " <= ") + choose(LITERALS.subList(0, 19));
      case 1 ->
          variable
              + choose(
                  choose(" = ", " != ") + generateConstant(),
                  choose(" = ", " != ") + generateConstant(),
                  choose(" = ", " < ", " >= ")
                      + choose(
                          "1 + 1",
                          "3 / 2",
                          "1 / 0",
                          "xsd:integer('2')",
                          "LCASE('AB')",
                          "xsd:date('2020-01-01')"));
      case 2 -> variable + choose(" = ", " != ", " = ") + choose(VARIABLES);
      case 3 -> choose("BOUND", "!BOUND", "isIRI", "isLiteral", "isNumeric") + "(" + variable + ")";
      case 4 ->
          variable
              + choose(" IN (", " NOT IN (")
              + repeatText(1 + random.nextInt(3), ", ", this::generateConstant)
              + ")";
      case 5 ->
          choose(
                  "CONTAINS(STR(%s), 'a')",
                  "REGEX(%s, '^b', 'i')",
                  "LANG(%s) = 'en'",
                  "STR(%s) > 'b'",
                  "STR(%s) = "
                      + choose(
                          "'a'",
                          "'2'",
                          "'x'",
                          "'http://example.org/n1'",
                          "'http://example.org/beta'"))
              .formatted(variable);
      case 6 -> "sameTerm(" + variable + ", " + choose(choose(VARIABLES), generateConstant()) + ")";
      case 7, 8 -> generateExists(depth - 1);
      case 9 -> "!(" + generateCondition(depth - 1) + ")";
      default ->
          "("
              + generateCondition(depth - 1)
              + choose(" && ", " || ")
              + generateCondition(depth - 1)
              + ")";
    };
  }

  private String generateConstant() {
    return choose(
        choose(RESOURCES), choose(RESOURCES), choose(LITERALS), choose(LITERALS), ":absent");
  }

  private String choose(String... options) {
    return choose(List.of(options));
  }

  private String choose(List<String> options) {
    return options.get(random.nextInt(options.size()));
  }

  private static String repeatText(int count, String separator, Supplier<String> generator) {
    return Stream.generate(generator).limit(count).collect(Collectors.joining(separator));
  }
}
