package org.nunatak.sparql.evaluation;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.nunatak.cluster.Futures;
import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.Snapshot;
import org.nunatak.query.QueryEngine;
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
    return options.snapshot().isPresent()
        ? gateway.openSnapshotAt(options.snapshot().getAsLong(), timeout)
        : gateway.openSnapshot(timeout);
  }

  /** Returns an evaluation on the stored dataset. {@code text} names it in status reports. */
  public Evaluation createEvaluation(String text, Snapshot snapshot, RequestOptions options) {
    return createEvaluation(text, snapshot, options, gateway.getDictionary());
  }

  public Evaluation createEvaluation(
      String text, Snapshot snapshot, RequestOptions options, TermDictionary dictionary) {
    QueryTerms terms =
        new QueryTerms(
            dictionary,
            snapshot.getTimestamp(),
            options.deadline(),
            lexiconFilters.findTester(snapshot));
    return new Evaluation(
        engine, text, snapshot, terms, new ServiceCaller(remoteClient, options.deadline()));
  }
}
