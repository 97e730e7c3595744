package org.nunatak.server.warmup;

import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;

/** Random small queries and updates on a {@link SyntheticGraph}, with all common operators. */
final class SyntheticRequests {
  static final int SHAPE_COUNT = 211;

  private static final int MAX_FRAGMENT_COUNT = 4;
  private static final String PREFIXES =
      "PREFIX : <" + SyntheticGraph.NAMESPACE + ">\nPREFIX xsd: <" + SyntheticGraph.XSD + ">\n";

  /** Each binds {@code ?a} to a few entities. */
  private static final List<String> ANCHORS =
      List.of(
          "$entity $link ?a .",
          "?a $link $entity .",
          "?a $link $entity ; a :Class0 .",
          "?a :name $key .",
          "VALUES ?a { $entity $other }",
          "{ $entity $link ?a } UNION { ?a $link $entity }",
          "$entity :link0+ ?a .",
          "?a :link1? $entity .");

  /** Each extends the entity {@code ?e}, and may bind {@code ?v}. */
  private static final List<String> FRAGMENTS =
      List.of(
          "?e :label ?v .",
          "?e :name ?v .",
          "?e :category ?v .",
          "?e a ?v .",
          "?e a :Class1 ; :decimal ?v .",
          "?e ?v_predicate ?v .",
          "?e :integer ?v . FILTER(?v >= $number)",
          "?e :decimal ?v . FILTER(?v > 5.5 && ?v < $number)",
          "?e :date ?v . FILTER(?v > \"1980-01-01\"^^xsd:date)",
          "?e :text ?v . FILTER(CONTAINS(LCASE(?v), \"$word\"))",
          "?e :label ?v . FILTER(REGEX(?v, \"$word\", \"i\"))",
          "?e :label ?v . FILTER(LANG(?v) = \"en\")",
          "?e :category ?v . FILTER(?v IN (\"$word\", \"other\"))",
          "?v $link ?e . FILTER(?v != $other)",
          "?e :integer ?v_input . BIND(?v_input * 2 AS ?v)",
          "OPTIONAL { ?e :text ?v }",
          "OPTIONAL { ?e :link2/:name ?v }",
          "?e :date ?v . FILTER EXISTS { ?e :link3 [] }",
          "?e :integer ?v . FILTER NOT EXISTS { ?e :text [] }",
          "?e $link ?v . MINUS { ?e a :Class2 }");

  private static final List<String> FORMS =
      List.of(
          "SELECT * WHERE {$pattern}",
          "SELECT ?b ?v0 ?v1 ?v2 WHERE {$pattern}",
          "SELECT ?a ?v0 ?v1 WHERE {$pattern} LIMIT 20",
          "SELECT DISTINCT ?v0 WHERE {$pattern}",
          "SELECT DISTINCT ?b ?v0 WHERE {$pattern}",
          "SELECT * WHERE {$pattern} ORDER BY DESC(?v0) ?a LIMIT 10",
          "SELECT ?b ?v0 WHERE {$pattern} ORDER BY ?v0",
          "SELECT ?v0 (COUNT(*) AS ?n) WHERE {$pattern} GROUP BY ?v0 ORDER BY DESC(?n) LIMIT 5",
          "SELECT ?a (COUNT(DISTINCT ?b) AS ?n) (MAX(?v0) AS ?m) WHERE {$pattern} GROUP BY ?a",
          "SELECT (AVG(?d) AS ?mean) WHERE {$pattern ?b :decimal ?d }",
          "ASK {$pattern}",
          "CONSTRUCT { ?a :value ?v0 } WHERE {$pattern}");

  /** These read whole predicates, which takes other code than a lookup of a few keys. */
  private static final List<String> LARGE_QUERIES =
      List.of(
          "SELECT (COUNT(*) AS ?n) { ?a a ?c ; :link2 ?b OPTIONAL { ?b :link3 ?d } }",
          "SELECT (COUNT(*) AS ?n) { ?a :link0 ?b OPTIONAL { ?b :link2 ?c . ?c :link3 ?d } }",
          "SELECT (COUNT(*) AS ?n) { ?a :link1 ?b FILTER NOT EXISTS { ?b :link3 ?c . ?c :text ?d } }",
          "SELECT (COUNT(?a) AS ?n) { { ?a :link2 ?b } UNION { ?a a ?b } FILTER(?a != ?b) }",
          "SELECT ?b (COUNT(*) AS ?n) { ?a :link2 ?b } GROUP BY ?b ORDER BY DESC(?n) LIMIT 10",
          "SELECT ?a (AVG(?v) AS ?n) { ?a :link3/:decimal ?v } GROUP BY ?a ORDER BY ?n LIMIT 10",
          "SELECT ?c (COUNT(DISTINCT ?b) AS ?n) { ?a :category ?c ; :link2 ?b } GROUP BY ?c",
          "SELECT ?c (SUM(YEAR(?d)) AS ?n) (MAX(?v) AS ?m) { ?a a ?c ; :date ?d ; :integer ?v } GROUP BY ?c",
          "SELECT (COUNT(DISTINCT ?o) AS ?n) { ?s ?p ?o FILTER(isLiteral(?o)) }",
          "SELECT ?p (COUNT(*) AS ?n) { ?s ?p ?o } GROUP BY ?p",
          "SELECT (SUM(STRLEN(?l)) AS ?n) { ?a :label ?l FILTER(REGEX(?l, \"e.a\")) }");

  /** Stars, chains, groupings, text filters and cycles, which run in stages. */
  private static final List<String> LARGE_JOINS =
      List.of(
          "SELECT ?c ?k (COUNT(*) AS ?n) (SUM(?d) AS ?m) { ?a :link0 ?b ; :category ?k ; :decimal ?d . ?b a ?c } GROUP BY ?c ?k",
          "SELECT ?k (COUNT(DISTINCT ?b) AS ?n) { ?a :link1 ?b ; :integer ?v ; :link2/:link3/:category ?k FILTER(?v > 300) } GROUP BY ?k",
          "SELECT (SUM(?n * ?m) AS ?s) { { SELECT ?b ?c (COUNT(*) AS ?n) { ?a :link2 ?b ; a ?c } GROUP BY ?b ?c }"
              + " { SELECT ?b (COUNT(*) AS ?m) { ?e :link3 ?b ; :integer ?v FILTER(?v > 300) } GROUP BY ?b } }",
          "SELECT ?k (COUNT(*) AS ?n) { ?a :label ?l ; :category ?k FILTER(CONTAINS(?l, \"eta\") || REGEX(?l, \"^a.*a$\")) } GROUP BY ?k",
          "SELECT ?b (SUM(?v) AS ?n) { ?a :link2 ?b ; :integer ?v . ?b :decimal ?d FILTER(?d > 300) } GROUP BY ?b ORDER BY DESC(?n) ?b LIMIT 10",
          "SELECT ?k (COUNT(*) AS ?n) { ?a :link0/:category ?k FILTER NOT EXISTS { ?b :link1 ?a } } GROUP BY ?k",
          "SELECT (COUNT(*) AS ?n) { ?a :link2 ?b, ?c . ?b :link2 ?c }",
          "SELECT ?a ?l { ?a a :Class1 ; :integer ?v ; :label ?l FILTER(?v > 300) }");

  static final int LARGE_JOIN_COUNT = LARGE_JOINS.size();

  private SyntheticRequests() {}

  static String getLargeJoin(int index) {
    return PREFIXES + LARGE_JOINS.get(index % LARGE_JOIN_COUNT);
  }

  /**
   * Returns a query whose shape depends on {@code shapeIndex}, with constants from {@code random}.
   */
  static String generateQuery(int shapeIndex, RandomGenerator random) {
    if (shapeIndex < LARGE_QUERIES.size()) {
      return PREFIXES + LARGE_QUERIES.get(shapeIndex);
    }
    int entity = random.nextInt(1 + random.nextInt(SyntheticGraph.ENTITY_COUNT));
    return generateShape(new SplittableRandom(shapeIndex))
        .replace("$entity", SyntheticGraph.formatIri(entity))
        .replace("$other", SyntheticGraph.formatIri(entity + 1))
        .replace("$key", SyntheticGraph.formatKey(entity))
        .replace("$number", Integer.toString(random.nextInt(200, 800)))
        .replace("$word", SyntheticGraph.chooseWord(random));
  }

  /** Returns the updates that insert, change and delete a new entity, in that order. */
  static List<String> generateUpdates(int newEntity) {
    String triples = SyntheticGraph.formatEntity(newEntity);
    String replacement =
        "DELETE { $e :category ?old } INSERT { $e :category \"changed\" } WHERE { $e :category ?old }";
    return List.of(
        "INSERT DATA {\n" + triples + "}",
        PREFIXES + replacement.replace("$e", SyntheticGraph.formatIri(newEntity)),
        "DELETE DATA {\n" + triples + "}");
  }

  private static String generateShape(RandomGenerator random) {
    StringJoiner pattern = new StringJoiner("\n  ", "\n  ", "\n");
    pattern.add(chooseTemplate(ANCHORS, random));
    pattern.add(chooseTemplate(List.of("?a $link ?b .", "?b $link ?a ."), random));
    int fragmentCount = 1 + random.nextInt(MAX_FRAGMENT_COUNT);
    for (int index = 0; index < fragmentCount; index++) {
      pattern.add(
          chooseTemplate(FRAGMENTS, random)
              .replace("?e", random.nextBoolean() ? "?a" : "?b")
              .replace("?v", "?v" + index));
    }
    return PREFIXES + chooseTemplate(FORMS, random).replace("$pattern", pattern.toString());
  }

  private static String chooseTemplate(List<String> templates, RandomGenerator random) {
    return templates
        .get(random.nextInt(templates.size()))
        .replace("$link", ":link" + random.nextInt(SyntheticGraph.LINK_COUNT));
  }
}
