package org.nunatak.sparql.evaluation;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.Futures;
import org.nunatak.query.QueryEngine;
import org.nunatak.query.ReadRecorder;
import org.nunatak.runtime.Deadline;
import org.nunatak.sparql.RequestOptions;
import org.nunatak.term.TermDictionary;

/** Opens snapshots and evaluations on one node. Thread-safe. */
public final class QueryRunner {
  private final Gateway gateway;
  private final QueryEngine engine;
  private final RemoteClient remoteClient;
  private final LexiconFilters lexiconFilters;

  public QueryRunner(Gateway gateway, QueryEngine engine, RemoteClient remoteClient) {
    this.gateway = gateway;
    this.engine = engine;
    this.remoteClient = remoteClient;
    lexiconFilters = new LexiconFilters(gateway);
    engine.setTermsFactory((snapshot, deadline) ->
        createTerms(
            snapshot, deadline, new RequestDictionary(gateway.getTermResolver(), deadline)));
  }

  public QueryEngine getEngine() {
    return engine;
  }

  public Gateway getGateway() {
    return gateway;
  }

  /** Opens the requested snapshot, or else the current one. */
  public Snapshot openSnapshot(RequestOptions options) {
    return Futures.await(requestSnapshot(options));
  }

  public CompletableFuture<Snapshot> requestSnapshot(RequestOptions options) {
    Duration timeout = options.deadline().getRemaining();
    CompletableFuture<Snapshot> opening =
        options.snapshot().isPresent()
            ? gateway.openSnapshotAt(options.snapshot().getAsLong(), timeout)
            : gateway.openSnapshot(timeout);
    return opening.thenCompose(snapshot -> snapshot.authorizeRead(options.deadline()));
  }

  private QueryTerms createTerms(Snapshot snapshot, Deadline deadline, TermDictionary dictionary) {
    return new QueryTerms(
        dictionary, snapshot.getTimestamp(), deadline, lexiconFilters.findTester(snapshot));
  }

  /** Returns an evaluation on the stored dataset that reports all its reads to {@code recorder}. */
  public Evaluation createRecordedEvaluation(
      Snapshot snapshot, RequestOptions options, ReadRecorder recorder) {
    TermDictionary dictionary =
        new RequestDictionary(gateway.getTermResolver(), options.deadline());
    return createEvaluation(snapshot, options, new RecordingDictionary(dictionary, recorder))
        .setReadRecorder(recorder);
  }

  /** Returns an evaluation on the stored dataset. */
  public Evaluation createEvaluation(Snapshot snapshot, RequestOptions options) {
    return createEvaluation(
        snapshot, options, new RequestDictionary(gateway.getTermResolver(), options.deadline()));
  }

  public Evaluation createEvaluation(
      Snapshot snapshot, RequestOptions options, TermDictionary dictionary) {
    PrefetchedDictionary prefetched = new PrefetchedDictionary(dictionary);
    QueryTerms terms = createTerms(snapshot, options.deadline(), prefetched);
    return new Evaluation(
        engine,
        snapshot,
        terms,
        options.access().readable(),
        new HttpServiceHandler(remoteClient, options.deadline()),
        sink ->
            new PrefetchingSink(
                sink,
                prefetched,
                gateway.getTermResolver()::getTerms,
                () -> lexiconFilters.getLocalShards(snapshot.getLocalRead().getServedSpans()),
                options.deadline()));
  }
}
