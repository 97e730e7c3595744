package org.nunatak.gateway.dictionary;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.term.TermBatch;

/** The {@link TermResolver} of a node. */
public final class ClusterTermResolver implements TermResolver {
  /** A query's deadline does not apply to its prefetch, so the wait for that is short. */
  private static final Duration PREFETCH_TIMEOUT = Duration.ofMillis(200);

  private final GatewayContext context;
  private final MintedTermReader mintedTerms;
  private final TermEncoder encoder;
  private final TermDecoder decoder;
  private final TermAttachments termAttachments;

  public ClusterTermResolver(GatewayContext context, RangeReader reader, long cacheBytes) {
    this.context = context;

    mintedTerms = new MintedTermReader(context, reader, cacheBytes);
    encoder =
        new TermEncoder(context, mintedTerms, new NewTermFinder(context, reader, mintedTerms));
    decoder = new TermDecoder(mintedTerms);
    termAttachments = mintedTerms.getAttachments();
  }

  @Override
  public TermAttachments getTermAttachments() {
    return termAttachments;
  }

  public TermEncoder getEncoder() {
    return encoder;
  }

  @Override
  public CompletableFuture<long[]> findIds(TermBatch terms, long snapshot) {
    return encoder.findIds(terms, snapshot);
  }

  @Override
  public CompletableFuture<Void> prefetchIds(TermBatch terms) {
    if (terms.getCount() > ShardedRead.SMALL_BATCH_SIZE
        || context.replica().getServedSpans().containsAll(Keyspace.LEXICON)
        || context.getCopies().getLocalShards().containsAll(Keyspace.LEXICON)) {
      return CompletableFuture.completedFuture(null);
    }
    // As a stage, an exception that the lookup throws at once becomes its failure.
    CompletableFuture<long[]> ids =
        CompletableFuture.completedFuture(terms)
            .thenCompose(_ -> encoder.findIds(terms, RangeReader.ANY_SNAPSHOT));
    return Futures.waitAtMost(context.loop(), ids, PREFETCH_TIMEOUT);
  }

  @Override
  public long[] findKnownIds(TermBatch terms) {
    return encoder.findKnownIds(terms);
  }

  @Override
  public boolean mayBeTemplated(TermBatch terms, int index) {
    return encoder.mayBeTemplated(terms, index);
  }

  @Override
  public void cacheIds(TermBatch terms, long[] ids) {
    mintedTerms.cacheConstants(terms, ids);
  }

  @Override
  public CompletableFuture<long[]> internTerms(TermBatch terms) {
    return encoder.internTerms(terms);
  }

  @Override
  public CompletableFuture<long[]> internMintedTerms(TermBatch terms) {
    return encoder.internMintedTerms(terms);
  }

  @Override
  public CompletableFuture<TermBatch> getTerms(long[] ids, int count, int byteLimit) {
    return decoder.getTerms(ids, count, byteLimit);
  }
}
