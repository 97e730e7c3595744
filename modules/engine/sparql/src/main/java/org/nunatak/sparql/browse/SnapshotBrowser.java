package org.nunatak.sparql.browse;

import java.util.List;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.query.access.GraphSet;
import org.nunatak.query.access.RestrictedSource;
import org.nunatak.query.access.StatementSource;
import org.nunatak.sparql.RequestOptions;
import org.nunatak.sparql.evaluation.QueryRunner;

/** Completes IRIs and reads resources for one request, at its snapshot and in its graphs. */
public final class SnapshotBrowser implements AutoCloseable {
  /** What to complete. */
  public enum CompletionKind {
    CLASS,
    PREDICATE,
    /** The namespaces of the classes and predicates. */
    NAMESPACE
  }

  /** The keys and IRIs that a search holds within its limits. */
  private static final long SEARCH_BYTES = 8 << 20;

  /** The buffers of {@link LabelReader}. */
  private static final long LABEL_BYTES = 2 << 20;

  private final QueryRunner runner;
  private final RequestOptions options;
  private final Snapshot snapshot;
  private final SnapshotTerms terms;

  public SnapshotBrowser(QueryRunner runner, RequestOptions options) {
    this.runner = runner;
    this.options = options;
    snapshot = runner.openSnapshot(options);
    terms =
        new SnapshotTerms(
            new RequestDictionary(runner.getGateway().getTermResolver(), options.deadline()),
            snapshot.getTimestamp());
  }

  public long getTimestamp() {
    return snapshot.getTimestamp();
  }

  /** Returns at most {@code limit} IRIs, the best match first. */
  public List<String> completeIri(CompletionKind kind, IriPattern pattern, int limit) {
    options.deadline().getMemory().reserveBytes(SEARCH_BYTES);
    VocabularySearch search =
        new VocabularySearch(
            new BoundedScanner(openSource(), GraphSet.of(null, true), options.deadline()),
            openReadableSource(),
            terms,
            runner.getEngine().getTextSearch(),
            options.access().readable(),
            new CompletionRequest(pattern, kind == CompletionKind.NAMESPACE, limit));
    Stream<VocabularyColumn> predicates = Stream.of(new VocabularyColumn());
    Stream<VocabularyColumn> columns =
        switch (kind) {
          case CLASS -> search.findClassColumns();
          case PREDICATE -> predicates;
          case NAMESPACE -> Stream.concat(predicates, search.findClassColumns());
        };
    return search
        .findSuggestions(columns)
        .distinct()
        .sorted(pattern.createComparator())
        .limit(limit)
        .toList();
  }

  /** Returns at most {@code limit} statements, with labels that prefer {@code language}. */
  public ResourceStatements readResource(
      Node resource, ResourceStatements.Position position, int limit, String language) {
    options.deadline().getMemory().reserveBytes(LABEL_BYTES);

    return new ResourceReader(
            runner.getEngine(),
            runner.createEvaluation(snapshot, options),
            terms,
            new LabelReader(
                openReadableSource(),
                terms,
                language,
                !options.access().readable().allowsStorageOrder()))
        .readStatements(resource, position, limit);
  }

  private StatementSource openReadableSource() {
    return RestrictedSource.restrictSource(
        openSource(), options.access().readable(), runner.getGateway(), options.deadline());
  }

  private StatementSource openSource() {
    return runner.getEngine().openSource(snapshot, options.deadline());
  }

  @Override
  public void close() {
    snapshot.close();
  }
}
