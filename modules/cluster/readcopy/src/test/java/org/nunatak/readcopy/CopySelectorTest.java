package org.nunatak.readcopy;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;

class CopySelectorTest {
  private final List<Span> requestedSpans = new ArrayList<>();

  /** Records the spans of reads, which never complete. */
  private final class PendingReader implements RangeReader {
    @Override
    public <Q, R> Operation<Q, R> register(
        RpcMethod<Q, R> method, Executor executor, Handler<Q, R> handler) {
      return new Operation<>() {
        @Override
        public CompletableFuture<List<Part<R>>> read(
            long snapshot,
            List<Span> spans,
            Function<List<Span>, Q> createRequest,
            Duration timeout) {
          requestedSpans.addAll(spans);
          return new CompletableFuture<>();
        }

        @Override
        public CompletableFuture<R> readFrom(
            Peer replica, long snapshot, List<Span> spans, Q request, Duration timeout) {
          throw new UnsupportedOperationException();
        }
      };
    }

    @Override
    public <Q, R> Operation<Q, R> registerWithCopies(
        RpcMethod<Q, R> method, Executor executor, Handler<Q, R> handler) {
      return register(method, executor, handler);
    }
  }

  /** The context has no replica, so any attempt to plan throws. */
  @Test
  void anEmptyDemandIsNotPlannedBeforeTheLexiconIsMeasured() {
    SimulatedNode node = new Simulation(1).addNode("node");
    CopyContext context =
        new CopyContext(
            node.getEnvironment(),
            node.getEnvironment().createEventLoop("copies"),
            node.getTransport(),
            node.createPeer(1),
            null,
            null,
            1024);
    CopySelector selector =
        new CopySelector(context, new CopySources(context, new PendingReader()), 1 << 20);

    assertThat(selector.updatePlan(new Cell(List.of(), 0), 1 << 20)).isSameAs(CopyPlan.EMPTY);
    assertThat(requestedSpans).containsExactly(Span.ofAll(Keyspace.LEXICON));
  }
}
