import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Times text searches and long IN lists, with new constants in each request, on a store that holds
 * the output of {@code nunatak generate}. The checksum of the answers lets two stores be compared.
 *
 * <p>Usage: {@code java benchmarks/TimeFilters.java QUERY_URL [SECONDS_PER_KIND]}
 */
public final class TimeFilters {
  private static final int SAMPLE_COUNT = 500;
  private static final int CHECKED_REQUEST_COUNT = 3;
  private static final String PREFIXES =
      "PREFIX : <http://example.org/life/schema#> PREFIX dct: <http://purl.org/dc/terms/> ";
  private static final String COUNT = "SELECT (COUNT(*) AS ?n) ";

  private final HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final URI url;

  private TimeFilters(URI url) {
    this.url = url;
  }

  public static void main(String[] arguments) throws Exception {
    TimeFilters benchmark = new TimeFilters(URI.create(arguments[0]));
    long durationNanos = (long) (1e9 * Double.parseDouble(arguments.length > 1 ? arguments[1] : "3"));
    for (var kind : benchmark.createKinds().entrySet()) {
      benchmark.timeKind(kind.getKey(), kind.getValue(), durationNanos);
    }
  }

  private Map<String, IntFunction<String>> createKinds() throws Exception {
    List<String> names = sampleValues("?s a :Author ; :name ?v");
    List<String> titles = sampleValues("?s dct:title ?v FILTER(STRLEN(?v) > 60 && !REGEX(?v, '[^a-z ]'))");
    List<String> assays = sampleValues("?v :assayType ?t");
    Map<String, IntFunction<String>> kinds = new LinkedHashMap<>();
    for (String[] kind :
        new String[][] {
          {"contains", "{ ?s :name ?v FILTER(CONTAINS(?v, '%s')) }"},
          {"contains-any-predicate", "{ ?s ?p ?v FILTER(CONTAINS(?v, '%s')) }"},
          {"contains-str-any-predicate", "{ ?s ?p ?v FILTER(CONTAINS(STR(?v), '%s')) }"},
          {"strstarts", "{ ?s :name ?v FILTER(STRSTARTS(?v, '%s')) }"},
          {"lcase-equal", "{ ?s :name ?v FILTER(LCASE(?v) = LCASE('%s')) }"},
          {"regex-i-join", "{ ?w dct:creator ?s . ?s :name ?v FILTER(REGEX(?v, '%s$', 'i')) }"}
        }) {
      kinds.put(kind[0], index -> COUNT + kind[1].formatted(names.get(index % names.size())));
    }
    kinds.put(
        "phrase-of-common-words",
        index ->
            COUNT
                + "{ ?s dct:title ?v FILTER(CONTAINS(?v, '%s')) }"
                    .formatted(titles.get(index % titles.size()).substring(10, 40)));
    kinds.put("common-word", _ -> COUNT + "{ ?s dct:title ?v FILTER(CONTAINS(?v, 'protein')) }");
    kinds.put(
        "common-word-limit",
        _ -> COUNT + "{ SELECT * { ?s dct:title ?v FILTER(CONTAINS(?v, 'protein')) } LIMIT 10 }");
    kinds.put("regex-classes", _ -> COUNT + "{ ?s dct:title ?v FILTER(REGEX(?v, '^[a-f]\\\\w+ \\\\w{4} ')) }");
    kinds.put("cast-and-round", _ -> "SELECT (SUM(ROUND(xsd:double(STR(?v)))) AS ?n) { ?s :potency ?v }");
    for (int size : new int[] {400, 2000}) {
      IntFunction<String> iris =
          index -> joinItems(index, size, ", ", n -> "<" + assays.get(n % assays.size()) + (n < 2500 ? "" : n) + ">");
      IntFunction<String> numbers = index -> joinItems(index, size, ", ", n -> n / 100 + "." + n % 100);
      kinds.put("in-iris-" + size, i -> COUNT + "{ ?s :assay ?v FILTER(?v IN (" + iris.apply(i) + ")) }");
      kinds.put("not-in-iris-" + size, i -> COUNT + "{ ?s dct:creator ?v FILTER(?v NOT IN (" + iris.apply(i) + ")) }");
      kinds.put("in-computed-" + size, i -> COUNT + "{ ?s :year ?y . ?s dct:creator ?c FILTER(?y + STRLEN(STR(?c)) / 100 IN (" + numbers.apply(i) + ")) }");
    }
    kinds.put(
        "or-200",
        i -> COUNT + "{ ?s :name ?v FILTER(" + joinItems(i, 200, " || ", n -> "LCASE(?v) = 'name " + n + "'") + ") }");
    return kinds;
  }

  private static String joinItems(int seed, int count, String separator, IntFunction<String> item) {
    return new Random(seed).ints(count, 0, 5000).mapToObj(item).collect(Collectors.joining(separator));
  }

  private List<String> sampleValues(String pattern) throws Exception {
    return sendQuery("SELECT ?v { %s } ORDER BY MD5(STR(?s)) ?v LIMIT %d".formatted(pattern, SAMPLE_COUNT))
        .lines()
        .skip(1)
        .filter(value -> !value.contains("'") && !value.contains("\""))
        .toList();
  }

  /** The first half of the requests warms the nodes up. */
  private void timeKind(String name, IntFunction<String> queries, long durationNanos) throws Exception {
    long endNanos = System.nanoTime() + durationNanos;
    IntStream.Builder micros = IntStream.builder();
    int checksum = 0;
    for (int index = 0; index < CHECKED_REQUEST_COUNT || System.nanoTime() < endNanos; index++) {
      String query = queries.apply(index);
      long startNanos = System.nanoTime();
      String answer = sendQuery(query);
      micros.add((int) ((System.nanoTime() - startNanos) / 1000));
      checksum = index < CHECKED_REQUEST_COUNT ? 31 * checksum + answer.hashCode() : checksum;
    }
    int[] all = micros.build().toArray();
    int[] measured = Arrays.stream(all).skip(all.length / 2).sorted().toArray();
    System.out.printf("%-27s %9.2f ms %08x%n", name, measured[measured.length / 2] / 1e3, checksum);
  }

  private String sendQuery(String query) throws Exception {
    HttpResponse<String> response =
        client.send(
            HttpRequest.newBuilder(url)
                .headers("Content-Type", "application/sparql-query", "Accept", "text/csv")
                .POST(
                    HttpRequest.BodyPublishers.ofString(
                        PREFIXES + "PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> " + query))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IllegalStateException("status %d: %s".formatted(response.statusCode(), response.body()));
    }
    return response.body();
  }
}
