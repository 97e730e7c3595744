package org.nunatak.load.write;

import com.google.common.util.concurrent.MoreExecutors;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.load.parse.StoredTermReference;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.term.TermSignature;

/** Asks a replica for the ID of a term that is too long to send. Thread-safe. */
final class StoredTermFinder implements StoredTermReference.Finder {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Gateway gateway;
  private final RangeReader.Operation<TermSignature, Long> lookup;

  StoredTermFinder(Gateway gateway, Executor executor) {
    this.gateway = gateway;
    // The replica holds the term to compare it, so it handles one request at a time.
    lookup =
        gateway
            .getRangeReader()
            .register(
                RpcMethod.ofBulk("load.findStoredTerm", TermSignature.class, Long.class),
                MoreExecutors.newSequentialExecutor(executor),
                (read, _, signature) -> read.getLexicon().findId(signature));
  }

  @Override
  public long findId(TermSignature signature) {

    List<Span> spans = List.of(Span.ofShard(signature.getShard()));
    long position = gateway.getLeaderTracker().getCommittedPosition();
    return gateway
        .getRetrier()
        .retryBlocking(
            RetryPolicy.BULK,
            () -> Futures.await(lookup.read(position, spans, _ -> signature, TIMEOUT)))
        .getFirst()
        .response();
  }
}
