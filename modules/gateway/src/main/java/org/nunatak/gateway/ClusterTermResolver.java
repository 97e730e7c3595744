package org.nunatak.gateway;

import java.util.concurrent.CompletableFuture;
import org.nunatak.term.TermBatch;

/** The {@link TermResolver} of a node. */
final class ClusterTermResolver implements TermResolver {
  private final TermEncoder encoder;
  private final TermDecoder decoder;

  ClusterTermResolver(GatewayContext context, RangeReader reader, long cacheBytes) {
    MintedTermReader mintedTerms = new MintedTermReader(context, reader, cacheBytes);
    encoder = new TermEncoder(context, mintedTerms);
    decoder = new TermDecoder(mintedTerms);
  }

  @Override
  public CompletableFuture<long[]> findIds(TermBatch terms, long snapshot) {
    return encoder.findIds(terms, snapshot);
  }

  @Override
  public CompletableFuture<long[]> internTerms(TermBatch terms) {
    return encoder.internTerms(terms);
  }

  @Override
  public CompletableFuture<TermBatch> getTerms(long[] ids, int count) {
    return decoder.getTerms(ids, count);
  }
}
