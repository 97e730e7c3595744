package org.nunatak.bench.driver;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.graph.Kind;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.http.SelectResult;
import org.nunatak.bench.workload.AnswerRows;
import org.nunatak.bench.workload.Query;
import org.nunatak.bench.workload.Shape;

/**
 * One interactive query and the check of its answer while the graph changes.
 *
 * <p>The answer names the revision of each curated protein that it read. Each must lie between the
 * revision confirmed before the query was sent and the last one attempted before it returned, and
 * the rows must be exactly those of these revisions in one possible state of the loads.
 */
final class CheckedQuery {
  /** The size limit rises after this many rejected draws, as when deltas have outgrown the base. */
  private static final int DRAWS_PER_SIZE_FACTOR = 16;

  /** A protein whose curated triples the query reads. */
  private static final class CuratedProtein {
    final String iri;
    long revision;
    long minimumRevision;

    CuratedProtein(String iri, long revision) {
      this.iri = iri;
      this.revision = revision;
    }
  }

  private final DriverContext context;
  private final Query query;
  private final Map<Long, CuratedProtein> proteins;
  private final int expectedState;
  private final AnswerRows expectedRows;
  private int minimumState;

  private CheckedQuery(
      DriverContext context,
      Query query,
      Map<Long, CuratedProtein> proteins,
      int state,
      AnswerRows rows) {
    this.context = context;
    this.query = query;
    this.proteins = proteins;
    this.expectedState = state;
    this.expectedRows = rows;
  }

  /** Draws arguments until the query has an interactive size. */
  static CheckedQuery draw(DriverContext context, Shape shape, RandomGenerator random) {
    int state = context.timeline().getConfirmedState();
    LifeScienceGraph graph = context.timeline().getGraph(state);
    for (int attempt = 0; ; attempt++) {
      Query query = shape.createQuery(graph, context.sampler(), random);
      Map<Long, CuratedProtein> proteins = new HashMap<>();
      AnswerRows rows =
          query.computeInteractiveAnswer(
              graph,
              1 + attempt / DRAWS_PER_SIZE_FACTOR,
              protein ->
                  proteins.computeIfAbsent(
                          protein,
                          key -> {
                            String iri = graph.getIri(Kind.PROTEIN, protein);
                            return new CuratedProtein(
                                iri, context.revisions().getConfirmedRevision(iri));
                          })
                      .revision);
      if (rows != null) {
        return new CheckedQuery(context, query, proteins, state, rows);
      }
    }
  }

  Query getQuery() {
    return query;
  }

  /** Records what the answer must at least reflect. Call it just before sending. */
  void captureLowerBounds() {
    minimumState = context.timeline().getConfirmedState();
    for (CuratedProtein protein : proteins.values()) {
      protein.minimumRevision = context.revisions().getConfirmedRevision(protein.iri);
    }
  }

  /** Returns null if {@code result} is right, and otherwise a description of the fault. */
  @Nullable String findFault(SelectResult result) {
    Map<String, Long> observedRevisions = extractRevisions(result);
    boolean revisionsChanged = false;
    for (Map.Entry<Long, CuratedProtein> entry : proteins.entrySet()) {
      CuratedProtein protein = entry.getValue();
      long revision = observedRevisions.getOrDefault(protein.iri, protein.minimumRevision);
      long maximumRevision =
          context.revisions().getLastPossibleRevision(entry.getKey(), protein.iri);
      if (revision < protein.minimumRevision || revision > maximumRevision) {
        return "%s has revision %d, outside [%d, %d]"
            .formatted(protein.iri, revision, protein.minimumRevision, maximumRevision);
      }
      revisionsChanged |= revision != protein.revision;
      protein.revision = revision;
    }

    int maximumState = context.timeline().getLastPossibleState();
    AnswerRows oldestRows = null;
    for (int state = minimumState; state <= maximumState; state++) {
      AnswerRows rows =
          state == expectedState && !revisionsChanged
              ? expectedRows
              : query.computeAnswer(
                  context.timeline().getGraph(state),
                  protein -> getRevision(protein, observedRevisions));
      if (rows.matches(result.rows(), query.shape().isOrdered())) {
        context.timeline().confirmState(state);
        observedRevisions.forEach(context.revisions()::confirmRevision);
        return null;
      }
      oldestRows = oldestRows == null ? rows : oldestRows;
    }
    return requireNonNull(oldestRows).describeDifference(result.rows());
  }

  /** A load that followed the draw of the query can lead it to a protein without known bounds. */
  private long getRevision(long protein, Map<String, Long> observedRevisions) {
    CuratedProtein known = proteins.get(protein);
    return known != null
        ? known.revision
        : observedRevisions.getOrDefault(getProteinIri(protein), 0L);
  }

  private String getProteinIri(long protein) {
    return context.timeline().getGraph(0).getIri(Kind.PROTEIN, protein);
  }

  private Map<String, Long> extractRevisions(SelectResult result) {
    Shape.CurationVariables variables = query.shape().getCurationVariables();
    int revisionColumn = result.variables().indexOf(variables.revision());
    if (revisionColumn < 0) {
      return new HashMap<>();
    }
    int proteinColumn = result.variables().indexOf(variables.protein());
    Map<String, Long> revisions = new HashMap<>();
    for (List<@Nullable Object> row : result.rows().getRows()) {
      if (row.get(revisionColumn) instanceof Double revision) {
        revisions.put(
            proteinColumn < 0
                ? getProteinIri(query.keys().getFirst())
                : String.valueOf(row.get(proteinColumn)),
            revision.longValue());
      }
    }
    return revisions;
  }
}
