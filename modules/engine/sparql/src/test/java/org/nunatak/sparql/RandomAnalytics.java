package org.nunatak.sparql;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates a dense graph, and aggregating and sorting queries whose joins multiply their rows.
 * Every number is a multiple of a quarter, so that sums do not depend on their order, and no two
 * numbers of different types are equal, so that sort keys tie only if they are the same term.
 */
final class RandomAnalytics {
  private static final int RESOURCE_COUNT = 120;
  private static final int EDGE_COUNT = 900;

  private final Random random;
  private final List<String> nodeVariables = new ArrayList<>();
  private final List<String> valueVariables = new ArrayList<>();
  private int freshCount;

  RandomAnalytics(long seed) {
    random = new Random(seed);
  }

  String generateTriples() {
    StringBuilder triples = new StringBuilder();
    for (int index = 0; index < EDGE_COUNT; index++) {
      for (String predicate : List.of(":p", ":q", ":r")) {
        triples.append("%s %s %s .\n".formatted(generateNode(), predicate, generateNode()));
      }
      int number = random.nextInt(60) - 10;
      String mixed = choose("%d", "%d", "%d.25", "%d.75", "%d.5e0").formatted(number);
      triples.append("%s :v %d .\n".formatted(generateNode(), number));
      triples.append("%s :w %s .\n".formatted(generateNode(), index % 150 == 0 ? "'x'" : mixed));
    }
    return triples.toString();
  }

  String generateQuery() {
    nodeVariables.clear();
    valueVariables.clear();
    nodeVariables.add("?a");
    StringBuilder pattern = new StringBuilder(generateValuePattern());
    for (int index = 0; index < 2; index++) {
      pattern.append(random.nextInt(4) == 0 ? generateValuePattern() : generateEdge());
    }
    pattern.append(generateCondition());
    return random.nextInt(4) == 0
        ? generateSort(pattern.toString())
        : generateGroup(pattern.toString());
  }

  private String generateSort(String pattern) {
    String first = choose(choose(valueVariables), choose(valueVariables), choose(nodeVariables));
    String key = choose("%s", "%s", "%s", "STR(%s)", "%s / 3", "%s * 1e0").formatted(first);
    String others =
        Stream.of(first, "?a", nodeVariables.getLast()).distinct().collect(Collectors.joining(" "));
    return "SELECT %s %s { %s } ORDER BY %s(%s) %2$s %s"
        .formatted(
            choose("", "DISTINCT"),
            others,
            pattern,
            choose("ASC", "DESC"),
            key,
            choose("LIMIT 5", "LIMIT 300 OFFSET 7", "LIMIT 40 OFFSET 20000", ""));
  }

  private String generateGroup(String pattern) {
    String node = choose(nodeVariables);
    String key = choose("", node, node, "?k", nodeVariables.getLast() + " ?k");
    String aggregates =
        Stream.generate(this::generateAggregate)
            .limit(1 + random.nextInt(3))
            .collect(Collectors.joining(" "));
    String keyExpression =
        choose(
            "STRLEN(STR(%s))".formatted(node), "FLOOR(%s / 20)".formatted(choose(valueVariables)));
    return "SELECT %s %s { %s } %s"
        .formatted(
            key,
            aggregates,
            pattern,
            key.isEmpty() ? "" : "GROUP BY " + key.replace("?k", "(" + keyExpression + " AS ?k)"));
  }

  private String generateAggregate() {
    String value = choose(valueVariables);
    String argument =
        choose("%s + 0", "%s + 0", "%s * %s", "%s - %s", "ABS(%s) / 4")
            .formatted(value, choose(valueVariables));
    String aggregate =
        choose(
            "COUNT(*)",
            "COUNT(" + argument + ")",
            "COUNT(DISTINCT " + choose(nodeVariables) + ")",
            "SUM(" + argument + ")",
            "AVG(" + argument + ")",
            "MIN(STR(" + value + "))",
            "MAX(STR(" + choose(nodeVariables) + "))");
    return "(" + aggregate + " AS ?n" + freshCount++ + ")";
  }

  private String generateEdge() {
    String known = choose(nodeVariables);
    String next = "?b" + nodeVariables.size();
    nodeVariables.add(next);
    return choose("%s :p %s . ", "%s :q %s . ", "%2$s :r %1$s . ", "%s :p|^:q %s . ")
        .formatted(known, next);
  }

  private String generateValuePattern() {
    valueVariables.add("?x" + valueVariables.size());
    return choose(
            "%s :v %s . ", "%s :v %s . ", "%s :w %s . ", "{ %s :v %s } UNION { %1$s :p :n1 } ")
        .formatted(choose(nodeVariables), valueVariables.getLast());
  }

  private String generateCondition() {
    String node = choose(nodeVariables);
    String other = choose(nodeVariables);
    String value = choose(valueVariables);
    return choose(
        "",
        "",
        "FILTER(%s > 5)".formatted(value),
        "FILTER(%s > 1000)".formatted(value),
        "FILTER(!BOUND(%s) || %s != %s)".formatted(value, node, other),
        "FILTER(%s <= %s)".formatted(value, choose(valueVariables)),
        "FILTER NOT EXISTS { %s :r %s }".formatted(node, other),
        "FILTER EXISTS { %s :v %s }".formatted(node, value),
        "OPTIONAL { %s ?u :n2 FILTER(%s > 5) } FILTER(!BOUND(?u))".formatted(node, value),
        "MINUS { %s :q :n2 }".formatted(node));
  }

  /** Low numbers are more frequent. */
  private String generateNode() {
    return ":n" + (int) (RESOURCE_COUNT * Math.pow(random.nextDouble(), 1.3));
  }

  private String choose(String... options) {
    return choose(List.of(options));
  }

  private String choose(List<String> options) {
    return options.get(random.nextInt(options.size()));
  }
}
