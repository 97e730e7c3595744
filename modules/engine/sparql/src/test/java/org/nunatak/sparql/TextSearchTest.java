package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.query.distributed.DistributionMode;

/** The text index gives the answers of a scan, on five nodes of which none has all terms. */
class TextSearchTest {
  private static final int LABEL_COUNT = 20_000;
  static final Pattern SMALL_SCAN =
      Pattern.compile("Scan [^\\n]*\\[key range]\\D*\\d{1,3}\\b(?![,.]\\d)");
  private static final List<String> PATTERNS =
      List.of(
          "?s :label ?l",
          "?s ?p ?l",
          "VALUES ?p { :label :title :absent :title } ?s ?p ?l",
          "VALUES ?p { :label :title } ?s ?p ?l ; :group ?g FILTER(?p != :title || ?g = 2)",
          "?s ?p ?l FILTER(?p IN (:label, :title, :absent, 1, :title))",
          "?s ?p ?l ; :group ?g FILTER(?p = :title || ?p = :label)",
          "GRAPH ?g { ?s ?p ?l }",
          "?s :label|:title ?l ; :group ?g",
          "?t :group 1 OPTIONAL { ?t :label ?l }",
          "?s :group ?g { SELECT ?s ?l { ?s :label ?l } }");

  private static TestCluster cluster;

  @BeforeAll
  static void loadLabels(@TempDir Path directory) {
    cluster = new TestCluster(directory, 5, DifferentialTest.createSettings(128 << 10), _ -> false);
    Random random = new Random(1);
    String labels =
        IntStream.range(0, LABEL_COUNT)
            .mapToObj(index ->
                ":s%d :label 'Protein %x'%s ; :group %d .\n"
                    .formatted(index, random.nextInt(), index % 2 == 0 ? "@en" : "", index % 9))
            .collect(Collectors.joining());
    String triples =
        labels
            + """
            :s1 :label 'Tyrosine Kinase', 'tyrosine kinase'@en, 'KINASE', 'Straße', 'STRASSE', 'ΟΔΟΣ',
              '\\u212Ainase B', 'İzmir', 'Киназа', :kinase, 'kinase'^^:type, 'kinase'^^xsd:token, 770077,
              0.5e-3, '2020-01-01T00:00:00Z'^^xsd:dateTime, false, :GENE0123, [] .
            :s2 :label 'Ménière', 'Meniere' ; :title 'A kinase\\nof note', 'unrelated' .
            """;
    cluster.runUpdate("INSERT DATA { %s GRAPH :g { %<s } }".formatted(triples));
    cluster.getCluster().waitUntilSettled();
  }

  @AfterAll
  static void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "CONTAINS(?l, 'Kinase'); true",
        "CONTAINS(?l, 'kinase'@en); true",
        "CONTAINS(STR(?l), 'kinase'); true",
        "CONTAINS(STR(?l), '7007'); true",
        "CONTAINS(STR(?l), '0.5e-'); true",
        "STRENDS(STR(?l), '01T00:00:00Z'); true",
        "STRSTARTS(STR(?l), 'fals'); true",
        "STRENDS(STR(?l), 'g/GENE0123'); true",
        "CONTAINS(UCASE(STR(?l)), 'ORG/GEN'); true",
        "STRENDS(STR(?l), '0123'); true",
        "REGEX(STR(?l), 'example.*E01'); true",
        "CONTAINS(?l, 'sine Kin'); true",
        "CONTAINS(LCASE(?l), LCASE('KINASE')); true",
        "CONTAINS(UCASE(?l), 'ASSE'); true",
        "CONTAINS(LCASE(?l), 'i̇zm'); true",
        "CONTAINS(?l, 'énière'); true",
        "CONTAINS(?l, 'eniere'); true",
        "STRSTARTS(?l, 'Ty'); true",
        "STRENDS(LCASE(?l), 'ος'); true",
        "STRENDS(?l, 'kinase') || STRSTARTS(?l, 'Str'); true",
        "'kinase' = LCASE(STR(?l)); true",
        "STR(?l) = 'tyrosine kinase'; true",
        "LCASE(?l) IN ('kinase', 'straße'); true",
        "REGEX(?l, 'kinase', 'i'); true",
        "REGEX(?l, '(?i)^КИНАЗ'); true",
        "REGEX(?l, '^of', 'm') && CONTAINS(?l, 'note') || CONTAINS(?l, 'KIN'); false",
        "REGEX(?l, 'sine.*ases?$|^Stra'); true",
        "REGEX(?l, 'k i n a s e', 'x'); true",
        "<http://www.w3.org/2005/xpath-functions#contains>(?l, 'Kinase'); true",
        "<bif:contains>(STR(?l), 'kinase'); true",
        "<bif:contains>(LCASE(STR(?l)), '770077 OR false OR 2020 OR gene0123'); true",
        "<bif:contains>(STR(?l), 'kinase') || CONTAINS(?l, 'Stra'); true",
        "CONTAINS(?l, 'K'); false",
        "CONTAINS(?l, 'Protein'); false",
        "!CONTAINS(?l, 'Protein'); false",
        "REGEX(?l, 'Kinase|Ж?'); false",
        "CONTAINS(?l, 'Kinase') || isIRI(?l); false",
        "CONTAINS(REPLACE(?l, 'ß', 'xyz'), 'xyz'); false"
      })
  void agreesWithScan(String condition, boolean usesIndex) {
    for (String pattern : PATTERNS) {
      List<String> expected = selectSorted(pattern, "COALESCE(%s)".formatted(condition));
      assertThat(selectSorted(pattern, condition)).as(pattern).isEqualTo(expected);
    }
    assertThat(selectSorted(PATTERNS.getFirst(), condition)).isNotEmpty();
    String plan = cluster.explainQuery(createQuery(PATTERNS.getFirst(), condition));
    assertThat(SMALL_SCAN.matcher(plan).find()).as(plan).isEqualTo(usesIndex);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CONTAINS(?l, 'Kinase')", "REGEX(STR(?l), 'kinase|abc', 'i')"})
  void agreesWithScanInStages(String condition) {
    for (String pattern : PATTERNS) {
      List<String> expected = selectSorted(pattern, "COALESCE(%s)".formatted(condition));
      cluster.getCoordinators().forEach(stages -> stages.setMode(DistributionMode.ALWAYS));
      try {
        assertThat(selectSorted(pattern, condition)).as(pattern).isEqualTo(expected);
      } finally {
        cluster.getCoordinators().forEach(stages -> stages.setMode(DistributionMode.AUTO));
      }
    }
  }

  @Test
  void findsEachCommitAtExactlyItsSnapshots() {
    String query = createQuery("?s :label ?l", "CONTAINS(?l, 'fresh')");
    long[] snapshots = new long[20];
    for (int index = 0; index < snapshots.length; index++) {
      snapshots[index] =
          cluster.runUpdate("INSERT DATA { :new :label 'fresh %d' }".formatted(index));
      assertThat(cluster.selectLines(query)).hasSize(index + 1);
    }
    cluster.runUpdate(
        "INSERT DATA { :new :label 'fresh in the request' } ;"
            + " DELETE { ?s :label ?l } WHERE { ?s :label ?l FILTER(CONTAINS(?l, 'fresh')) }");
    assertThat(cluster.selectLines("SELECT * { :new :label ?l }")).isEmpty();
    for (int index = 0; index < snapshots.length; index++) {
      RequestOptions options = TestCluster.createOptions(OptionalLong.of(snapshots[index]), null);
      assertThat(cluster.selectRows(query, options).size()).isEqualTo(index + 1);
    }
  }

  @Test
  void searchesOnlyIfPlanIsExpensive() {
    long searchCount = cluster.countTextSearches();
    cluster.selectLines(createQuery(":s1 :label ?l", "CONTAINS(?l, 'Kinase')"));
    cluster.selectLines(createQuery("?s :title ?t ; :label ?l", "CONTAINS(?l, 'Kinase')"));
    cluster.selectLines(createQuery("?s :title ?l", "CONTAINS(?l, 'Kinase')"));
    assertThat(cluster.countTextSearches()).isEqualTo(searchCount);
    cluster.selectLines(createQuery("?s :label ?l", "CONTAINS(?l, 'Kinase')") + " LIMIT 1");
    assertThat(cluster.countTextSearches()).isEqualTo(searchCount + 1);
  }

  private static List<String> selectSorted(String pattern, String condition) {
    return cluster.selectLines(createQuery(pattern, condition)).stream().sorted().toList();
  }

  private static String createQuery(String pattern, String condition) {
    return "SELECT * { %s FILTER(%s) }".formatted(pattern, condition);
  }
}
