package org.nunatak.sparql;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;

/**
 * Generates queries with nested patterns in EXISTS, and evaluates them naively from the bottom up.
 * The outer row restricts each pattern that binds one of its variables, and every expression sees
 * it. Jena is no oracle for these, because it substitutes into only some operators.
 */
final class RandomSubstitution {
  private static final List<String> VARIABLES = List.of("?a", "?b", "?c", "?d", "?e");
  private static final List<String> TERMS = List.of(":n0", ":n1", ":n2", ":n3");
  private static final List<String> PREDICATES = List.of(":p0", ":p1", ":p2");

  /**
   * The content of a group.
   *
   * @param text has {@code REMOTE} before each group that may be a SERVICE
   * @param scope the variables that a solution may bind
   * @param evaluator returns the solutions for an outer row
   */
  private record Group(
      String text,
      Set<String> scope,
      Function<Map<String, String>, Stream<Map<String, String>>> evaluator) {
    Stream<Map<String, String>> findSolutions(Map<String, String> outer) {
      return evaluator.apply(outer);
    }
  }

  private record Filter(String text, Predicate<Map<String, String>> predicate) {}

  private final Random random;
  private final Set<List<String>> triples = new LinkedHashSet<>();

  private RandomSubstitution(int seed) {
    random = new Random(seed);
    while (triples.size() < 14) {
      triples.add(List.of(chooseItem(TERMS), chooseItem(PREDICATES), chooseItem(TERMS)));
    }
  }

  /**
   * Returns the queries of {@code seed} that have wrong results with {@code service} for REMOTE.
   */
  static List<String> findDifferences(TestCluster cluster, int seed, String service) {
    RandomSubstitution generator = new RandomSubstitution(seed);
    String data =
        generator.triples.stream()
            .map(triple -> String.join(" ", triple))
            .collect(Collectors.joining(" . "));
    PREDICATES.forEach(predicate -> cluster.runUpdate("DELETE WHERE { ?s " + predicate + " ?o }"));
    cluster.runUpdate("INSERT DATA { " + data + " }");
    List<String> differences = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      Group outer = generator.createTriple(List.of("?a", ":p0", "?b"));
      if (index % 2 == 0) {
        outer =
            addOptional(
                outer,
                generator.createTriple(List.of("?b", ":p1", "?c")),
                new Filter("true", _ -> true));
      }
      Group group = addFilter(outer, generator.generateExists(2 + index % 3));
      String query = "SELECT ?a ?b { " + group.text.replace("REMOTE", service) + " }";
      List<String> expected =
          group
              .findSolutions(Map.of())
              .map(row -> row.get("?a") + " " + row.get("?b"))
              .sorted()
              .toList();
      try {
        List<String> actual = cluster.selectLines(query).stream().sorted().toList();
        if (!actual.equals(expected)) {
          differences.add(
              "%s\n  expected %s, actual %s\n  on %s".formatted(query, expected, actual, data));
        }
      } catch (StoreException failure) {
        differences.add(query + "\n  " + failure);
      }
    }
    return differences;
  }

  private Group generateGroup(int depth) {
    if (depth == 0 || random.nextInt(6) == 0) {
      return random.nextInt(8) == 0
          ? generateValues()
          : createTriple(List.of(chooseItem(VARIABLES), chooseItem(PREDICATES), generateOperand()));
    }
    Group left = generateGroup(depth - 1);
    return switch (random.nextInt(12)) {
      case 0 -> addJoin(left, encloseGroup("", generateGroup(depth - 1)));
      case 1 -> addJoin(left, generateGroup(0));
      case 2 -> addOptional(left, generateGroup(depth - 1), generateFilter(depth - 1));
      case 3, 4 -> addMinus(left, generateGroup(depth - 1));
      case 5 -> createUnion(left, generateGroup(depth - 1));
      case 6, 7 -> addFilter(left, generateFilter(depth - 1));
      case 8 -> generateBind(left);
      case 9, 10 -> generateSubquery(left);
      default -> encloseGroup("REMOTE", left);
    };
  }

  private Filter generateFilter(int depth) {
    String variable = chooseItem(VARIABLES);
    String operand = generateOperand();
    boolean isPositive = random.nextBoolean();
    return switch (random.nextInt(4)) {
      case 0 -> generateExists(depth);
      case 1 ->
          new Filter(
              (isPositive ? "" : "!") + "BOUND(" + variable + ")",
              row -> row.containsKey(variable) == isPositive);
      default ->
          new Filter(
              variable + (isPositive ? " = " : " != ") + operand,
              row ->
                  row.containsKey(variable)
                      && findValue(row, operand) != null
                      && Objects.equals(row.get(variable), findValue(row, operand)) == isPositive);
    };
  }

  private Filter generateExists(int depth) {
    Group group = encloseGroup(random.nextBoolean() ? "REMOTE" : "", generateGroup(depth));
    boolean isPositive = random.nextBoolean();
    return new Filter(
        (isPositive ? "" : "NOT ") + "EXISTS { " + group.text + " }",
        row -> group.findSolutions(row).findAny().isPresent() == isPositive);
  }

  private Group generateValues() {
    String variable = chooseItem(VARIABLES);
    String term = chooseItem(TERMS);
    return new Group(
        "VALUES %s { %s UNDEF }".formatted(variable, term),
        Set.of(variable),
        outer ->
            Stream.of(Map.of(variable, term), Map.<String, String>of())
                .filter(row -> areCompatible(row, outer)));
  }

  private Group generateBind(Group input) {
    String variable = chooseItem(VARIABLES);
    String operand = generateOperand();
    if (input.text.contains(variable)) {
      return input;
    }
    return new Group(
        "%s BIND(%s AS %s)".formatted(input.text, operand, variable),
        Sets.union(input.scope, Set.of(variable)),
        outer ->
            input
                .findSolutions(outer)
                .map(row -> {
                  String value = findValue(mergeRows(row, outer), operand);
                  return value == null ? row : mergeRows(row, Map.of(variable, value));
                })
                .filter(row -> areCompatible(row, outer)));
  }

  private Group generateSubquery(Group input) {
    List<String> variables =
        Stream.generate(() -> chooseItem(VARIABLES)).limit(4).distinct().toList();
    Set<String> scope = Sets.filter(input.scope, variables::contains);
    int form = random.nextInt(4);
    String template =
        List.of(
                "{ SELECT %s { %s } }",
                "{ SELECT DISTINCT %s WHERE { %s } }",
                "{ SELECT DISTINCT %s { %s } ORDER BY %1$s LIMIT 2 }",
                "{ SELECT %s { %s } GROUP BY %1$s HAVING(COUNT(*) = 1) }")
            .get(form);
    Comparator<Map<String, String>> order =
        Comparator.comparing(row ->
            Lists.transform(variables, variable -> row.getOrDefault(variable, " ")).toString());
    return new Group(
        template.formatted(String.join(" ", variables), input.text),
        scope,
        outer -> {
          List<Map<String, String>> rows =
              input
                  .findSolutions(Maps.filterKeys(outer, variables::contains))
                  .map(row ->
                      Map.copyOf(
                          Maps.filterKeys(
                              form == 0 ? row : mergeRows(row, outer), scope::contains)))
                  .toList();
          return switch (form) {
            case 0 -> rows.stream();
            case 1 -> rows.stream().distinct();
            case 2 -> rows.stream().distinct().sorted(order).limit(2);
            default -> rows.stream().filter(row -> Collections.frequency(rows, row) == 1);
          };
        });
  }

  private Group createTriple(List<String> operands) {
    Set<String> scope = Sets.filter(Set.copyOf(operands), VARIABLES::contains);
    List<Map<String, String>> rows = new ArrayList<>();
    for (List<String> triple : triples) {
      Map<String, String> row =
          Maps.toMap(scope, variable -> triple.get(operands.indexOf(variable)));
      if (triple.equals(Lists.transform(operands, operand -> row.getOrDefault(operand, operand)))) {
        rows.add(row);
      }
    }
    return new Group(
        String.join(" ", operands) + " .",
        scope,
        outer -> rows.stream().filter(row -> areCompatible(row, outer)));
  }

  private static Group encloseGroup(String keyword, Group group) {
    return new Group(keyword + " { " + group.text + " }", group.scope, group.evaluator);
  }

  private static Group createUnion(Group left, Group right) {
    return new Group(
        "{ %s } UNION { %s }".formatted(left.text, right.text),
        Sets.union(left.scope, right.scope),
        outer -> Stream.concat(left.findSolutions(outer), right.findSolutions(outer)));
  }

  private static Group addFilter(Group input, Filter filter) {
    return new Group(
        "{ %s FILTER(%s) }".formatted(input.text, filter.text),
        input.scope,
        outer ->
            input.findSolutions(outer).filter(row -> filter.predicate.test(mergeRows(row, outer))));
  }

  private static Group addJoin(Group left, Group right) {
    return new Group(
        left.text + " " + right.text,
        Sets.union(left.scope, right.scope),
        outer ->
            left.findSolutions(outer).flatMap(row -> joinRow(row, right.findSolutions(outer))));
  }

  private static Group addOptional(Group left, Group right, Filter filter) {
    return new Group(
        "%s OPTIONAL { { %s } FILTER(%s) }".formatted(left.text, right.text, filter.text),
        Sets.union(left.scope, right.scope),
        outer ->
            left.findSolutions(outer)
                .flatMap(row -> {
                  List<Map<String, String>> matches =
                      joinRow(row, right.findSolutions(outer))
                          .filter(match -> filter.predicate.test(mergeRows(match, outer)))
                          .toList();
                  return matches.isEmpty() ? Stream.of(row) : matches.stream();
                }));
  }

  private static Group addMinus(Group left, Group right) {
    return new Group(
        "%s MINUS { %s }".formatted(left.text, right.text),
        left.scope,
        outer ->
            left.findSolutions(outer)
                .filter(row ->
                    right
                        .findSolutions(outer)
                        .noneMatch(other ->
                            areCompatible(row, other)
                                && !Collections.disjoint(row.keySet(), other.keySet()))));
  }

  private static Stream<Map<String, String>> joinRow(
      Map<String, String> row, Stream<Map<String, String>> others) {
    return others.filter(other -> areCompatible(row, other)).map(other -> mergeRows(row, other));
  }

  private static boolean areCompatible(Map<String, String> left, Map<String, String> right) {
    return left.entrySet().stream()
        .allMatch(
            entry -> right.getOrDefault(entry.getKey(), entry.getValue()).equals(entry.getValue()));
  }

  private static Map<String, String> mergeRows(
      Map<String, String> left, Map<String, String> right) {
    Map<String, String> row = new HashMap<>(left);
    row.putAll(right);
    return row;
  }

  private static @Nullable String findValue(Map<String, String> row, String operand) {
    return VARIABLES.contains(operand) ? row.get(operand) : operand;
  }

  private String generateOperand() {
    return chooseItem(random.nextInt(5) == 0 ? TERMS : VARIABLES);
  }

  private String chooseItem(List<String> items) {
    return items.get(random.nextInt(items.size()));
  }
}
