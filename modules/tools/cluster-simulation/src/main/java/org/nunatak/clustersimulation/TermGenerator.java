package org.nunatak.clustersimulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;

/** Generates and interns terms and quads. Concurrent clients often draw the same new terms. */
final class TermGenerator {
  private static final int NEW_TERM_WINDOW = 12;
  private static final int PREDICATE_COUNT = 5;
  private static final int HOT_QUAD_COUNT = 40;
  private static final int LARGE_BATCH_TERM_COUNT = 120;
  private static final String LONG_TEXT =
      " of a literal that is long enough for a batch to be staged".repeat(3);

  private final RandomGenerator random;
  private final UniqueTermIds uniqueTermIds;
  private final List<Key> knownQuads = new ArrayList<>();
  private int termCount;
  private int markerCount;
  private int noteCount;

  TermGenerator(RandomGenerator random, UniqueTermIds uniqueTermIds) {
    this.random = random;
    this.uniqueTermIds = uniqueTermIds;
  }

  /** Returns {@code quadCount} quads, of which the first has never been returned before. */
  CompletableFuture<List<Key>> createQuads(Session session, int quadCount) {
    List<Node> terms = new ArrayList<>();
    for (int index = 0; index < quadCount; index++) {
      terms.add(drawIri(drawTermNumber()));
      terms.add(
          NodeFactory.createURI(
              "http://example.org/"
                  + (index == 0
                      ? "marker"
                      : "predicate" + (char) ('A' + random.nextInt(PREDICATE_COUNT)))));
      terms.add(index == 0 ? createInteger(++markerCount) : drawObject(drawTermNumber()));
      terms.add(
          NodeFactory.createURI("http://example.org/graph" + (char) ('A' + random.nextInt(2))));
    }
    return internTerms(session, terms)
        .thenApply(ids -> {
          for (int offset = IndexOrder.COLUMN_COUNT - 1;
              offset < ids.length;
              offset += IndexOrder.COLUMN_COUNT) {
            ids[offset] = random.nextInt(4) == 0 ? ids[offset] : IndexOrder.DEFAULT_GRAPH;
          }
          List<Key> quads = Quads.toKeys(ids);
          knownQuads.addAll(quads.subList(1, quads.size()));
          return quads;
        });
  }

  /** Returns a few terms, most of them new, that other clients and large batches also draw. */
  TermBatch drawTerms() {
    List<Node> terms = new ArrayList<>();
    for (int count = random.nextInt(12); count > 0; count--) {
      terms.add(
          switch (random.nextInt(8)) {
            case 0 -> drawObject(drawTermNumber());
            case 1 -> createLongText(termCount + random.nextInt(LARGE_BATCH_TERM_COUNT));
            default ->
                NodeFactory.createLiteralString(
                    "note " + (noteCount++ / 2 + random.nextInt(NEW_TERM_WINDOW)));
          });
    }
    return TermBatch.fromNodes(terms);
  }

  /** Interns a batch of new terms that is large enough to be staged on the replicas. */
  CompletableFuture<long[]> internLargeBatch(Session session) {
    List<Node> terms =
        IntStream.range(0, LARGE_BATCH_TERM_COUNT)
            .mapToObj(index -> createLongText(termCount + index))
            .toList();
    // Their prefixes are omitted in messages, and commits also draw them.
    List<Node> iris =
        IntStream.range(0, LARGE_BATCH_TERM_COUNT / 2)
            .mapToObj(index -> drawIri(2 * (termCount / 2 + index) + 1))
            .toList();
    termCount += terms.size() / 2;
    return internTerms(session, Stream.concat(terms.stream(), iris.stream()).toList());
  }

  /** Returns up to {@code count} earlier quads. A few are drawn so often that changes collide. */
  List<Key> pickKnownQuads(int count) {
    return IntStream.range(0, knownQuads.isEmpty() ? 0 : count)
        .mapToObj(_ ->
            knownQuads.get(
                random.nextInt(
                    random.nextBoolean()
                        ? knownQuads.size()
                        : Math.min(HOT_QUAD_COUNT, knownQuads.size()))))
        .toList();
  }

  TermBatch findTerms(long[] ids) {
    return uniqueTermIds.findTerms(ids);
  }

  /** Avoids the markers of {@code earlier}, which are also idempotency keys. */
  void skipMarkersOf(TermGenerator earlier) {
    markerCount = earlier.markerCount;
  }

  private CompletableFuture<long[]> internTerms(Session session, List<Node> nodes) {
    TermBatch terms = TermBatch.fromNodes(nodes);
    return session
        .call("intern", gateway -> gateway.getTermResolver().internTerms(terms))
        .thenApply(ids -> {
          uniqueTermIds.checkMappings(session, terms, ids);
          return ids;
        });
  }

  private int drawTermNumber() {
    termCount += random.nextInt(4) == 0 ? 1 : 0;
    return random.nextBoolean()
        ? termCount + random.nextInt(NEW_TERM_WINDOW)
        : random.nextInt(termCount + 1);
  }

  private Node drawObject(int number) {
    return switch (random.nextInt(3)) {
      case 0 -> drawIri(number);
      case 1 -> NodeFactory.createLiteralString("label " + number);
      default -> createInteger(number);
    };
  }

  /** Returns a templated or a minted IRI. */
  private static Node drawIri(int number) {
    return NodeFactory.createURI(
        number % 2 == 0
            ? "http://example.org/kind" + (char) ('A' + number / 100 % 26) + "/" + number
            : "http://example.org/" + number + "/entity");
  }

  private static Node createLongText(int number) {
    return NodeFactory.createLiteralString("text " + number + LONG_TEXT);
  }

  private static Node createInteger(int value) {
    return NodeFactory.createLiteralDT(Integer.toString(value), XSDDatatype.XSDinteger);
  }
}
