package org.nunatak.verification.client;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.graph.Vocabulary;
import org.nunatak.bench.http.SelectResult;
import org.nunatak.bench.workload.AnswerRows;
import org.nunatak.verification.history.Attempt;
import org.nunatak.verification.history.Read;
import org.nunatak.verification.history.Statements;
import org.nunatak.verification.history.View;
import org.nunatak.verification.history.Write;

/**
 * The RDF terms of one group, its requests, and the decoding of its query results. The terms are
 * new to the store and of all encodings: minted, templated and inline. Odd groups use a named
 * graph.
 */
final class GroupTerms {
  private static final String FILLER_VIEW = "FILLER";
  private static final String RANK_VIEW = "RANK";

  /** A term in SPARQL syntax, and as a cell of a parsed result. */
  private record Term(String syntax, Object cell) {
    static Term createIri(String iri) {
      return new Term("<" + iri + ">", iri);
    }
  }

  private final int group;
  private final String prefix;
  private final List<Term> subjects;
  private final List<Term> predicates;
  private final List<Term> objects;

  /** Creates the terms of {@code group}. {@code runId} is below 100,000 and distinguishes runs. */
  GroupTerms(int runId, int group) {
    String runPrefix = "http://example.org/verification/run" + runId + "x/";
    this.group = group;
    prefix = runPrefix + "group" + group + "x/";
    subjects =
        Stream.of(
                prefix + "subject",
                runPrefix + "entity/" + group,
                runPrefix + "batch-" + (char) ('a' + group / 64 % 26) + "/item" + group)
            .map(Term::createIri)
            .toList();
    predicates = List.of(Term.createIri(prefix + "first"), Term.createIri(prefix + "second"));
    objects =
        IntStream.range(0, Statements.OBJECT_COUNT)
            .mapToObj(index -> createObject(runId, index))
            .toList();
  }

  private Term createObject(int runId, int index) {
    String text = prefix + index + "-object";
    long number = -(runId * 10_000_000_000L + group * 32L + index + 1);
    return switch (index % 4) {
      case 0 -> Term.createIri(text);
      case 1 -> new Term('"' + text + '"', text);
      case 2 -> new Term("\"é " + text + "\"@fr", "é " + text + "@fr");
      default -> new Term("\"" + number + "\"^^<" + Vocabulary.XSD + "integer>", (double) number);
    };
  }

  static boolean usesDefaultGraph(int group) {
    return group % 2 == 0;
  }

  String formatUpdate(Write write) {
    String insertion = "INSERT DATA { " + scopeToGraph(formatTriples(write.adds())) + " }";
    if (write.isRanked()) {
      return "INSERT { %s } WHERE { SELECT (COUNT(*) AS ?rank) { %s } } ;\n%s"
          .formatted(
              formatRankPattern("<" + prefix + "slot" + write.slot() + ">", "?rank"),
              formatRankPattern("?s", "?o"),
              insertion);
    }
    return write.retractions() == 0
        ? insertion
        : "DELETE DATA { "
            + scopeToGraph(formatTriples(write.retractions()))
            + " } ;\n"
            + insertion;
  }

  /** Writes the N-Triples of a bulk load, with one marker at each end. */
  void writeLoad(Write write, OutputStream output) throws IOException {
    long firstMarker = Long.lowestOneBit(write.adds());
    output.write(formatTriples(firstMarker).getBytes(StandardCharsets.UTF_8));
    for (int index = 0; index < write.fillerCount(); index++) {
      String line =
          "<"
              + prefix
              + "filler"
              + index / 16
              + "x> <"
              + prefix
              + "filler> \""
              + index % 1_000
              + "\" .\n";
      output.write(line.getBytes(StandardCharsets.UTF_8));
    }
    output.write(formatTriples(write.adds() ^ firstMarker).getBytes(StandardCharsets.UTF_8));
  }

  /** Returns one query that reads all views. */
  String formatQuery() {
    String anyTriple = scopeToGraph("?s ?p ?o");
    String subjectValues = formatValues("?s", subjects);
    String predicateValues = formatValues("?p", predicates);
    String firstPredicate = predicates.getFirst().syntax();
    return "SELECT ?view ?s ?p ?o WHERE {\n"
        + String.join(
            "\nUNION\n",
            formatBranch(View.BY_SUBJECT.name(), subjectValues + anyTriple),
            formatBranch(View.BY_PREDICATE.name(), predicateValues + anyTriple),
            formatBranch(View.BY_OBJECT.name(), formatValues("?o", objects) + anyTriple),
            formatBranch(
                View.BY_GRAPH.name(),
                (usesDefaultGraph(group) ? subjectValues + predicateValues : "") + anyTriple),
            formatBranch(
                View.JOIN.name(),
                scopeToGraph(
                        "?s "
                            + firstPredicate
                            + " ?o . ?other "
                            + predicates.getLast().syntax()
                            + " ?o")
                    + " BIND("
                    + firstPredicate
                    + " AS ?p)"),
            formatBranch(RANK_VIEW, formatRankPattern("?s", "?o")),
            formatBranch(
                FILLER_VIEW,
                "{ SELECT (COUNT(*) AS ?o) WHERE { ?filler <" + prefix + "filler> ?value } }"))
        + "\n}";
  }

  Read decodeRead(long requestedSnapshot, Attempt attempt, byte[] body) {
    Map<List<Object>, Integer> statementIndexes = new HashMap<>();
    for (int statement = 0; statement < Statements.COUNT; statement++) {
      statementIndexes.put(getTerms(statement).map(Term::cell).toList(), statement);
    }
    long[] views = new long[View.values().length];
    long fillerCount = -1;
    Map<Integer, Long> ranksBySlot = new HashMap<>();
    String anomaly = null;
    try {
      for (List<@Nullable Object> row : SelectResult.parse(body).rows().getRows()) {
        Integer statement = statementIndexes.get(row.subList(1, row.size()));
        if (FILLER_VIEW.equals(row.getFirst())) {
          fillerCount = AnswerRows.getLong(row, 3);
        } else if (RANK_VIEW.equals(row.getFirst())) {
          int slot = Integer.parseInt(String.valueOf(row.get(1)).replace(prefix + "slot", ""));
          if (ranksBySlot.put(slot, AnswerRows.getLong(row, 3)) != null) {
            anomaly = "slot " + slot + " has two ranks";
          }
        } else if (statement == null) {
          anomaly = "row " + row + " was never written";
        } else {
          int view = View.valueOf(String.valueOf(row.getFirst())).ordinal();
          if ((views[view] & 1L << statement) != 0) {
            anomaly = "row " + row + " occurs twice";
          }
          views[view] |= 1L << statement;
        }
      }
    } catch (IOException | RuntimeException e) {
      anomaly = "malformed result: " + e;
    }
    return new Read(
        group, requestedSnapshot, attempt, views, fillerCount, Map.copyOf(ranksBySlot), anomaly);
  }

  private Stream<Term> getTerms(int statement) {
    return Stream.of(
        subjects.get(Statements.getSubject(statement)),
        predicates.get(Statements.getPredicate(statement)),
        objects.get(Statements.getObject(statement)));
  }

  private String formatTriples(long statements) {
    return BitSet.valueOf(new long[] {statements}).stream()
        .mapToObj(statement ->
            getTerms(statement).map(Term::syntax).collect(Collectors.joining(" ", "", " .\n")))
        .collect(Collectors.joining());
  }

  /** Ranks are in the default graph, where {@link View#BY_GRAPH} does not find them. */
  private String formatRankPattern(String subject, String object) {
    return subject + " <" + prefix + "rank> " + object;
  }

  private String scopeToGraph(String pattern) {
    return usesDefaultGraph(group) ? pattern : "GRAPH <" + prefix + "graph> { " + pattern + " }";
  }

  private static String formatValues(String variable, List<Term> terms) {
    return terms.stream()
        .map(Term::syntax)
        .collect(Collectors.joining(" ", "VALUES " + variable + " { ", " } "));
  }

  private static String formatBranch(String view, String pattern) {
    return "{ " + pattern + " BIND(\"" + view + "\" AS ?view) }";
  }
}
