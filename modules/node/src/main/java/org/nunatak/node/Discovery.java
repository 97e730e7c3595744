package org.nunatak.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.Futures;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Empty;

/** Lets a node that has no leader ask other nodes for their cluster and its leader. */
final class Discovery {
  private static final Duration CALL_TIMEOUT = Duration.ofMillis(500);

  /**
   * A node's answer.
   *
   * @param clusterId 0 if the node has not joined a cluster
   * @param hasData whether the node has files of an earlier identity
   */
  record Answer(long clusterId, boolean hasData, @Nullable Peer leader) {}

  private static final RpcMethod<Empty, Answer> DISCOVER =
      RpcMethod.of("node.discover", Empty.class, Answer.class);

  private final Transport transport;
  private volatile Supplier<Answer> answerSupplier;

  Discovery(Transport transport, Answer initialAnswer) {
    this.transport = transport;
    answerSupplier = () -> initialAnswer;
    transport.register(
        DISCOVER, Runnable::run, _ -> CompletableFuture.completedFuture(getAnswer()));
  }

  void setAnswerSupplier(Supplier<Answer> supplier) {
    answerSupplier = supplier;
  }

  /** Asks whichever nodes listen at the addresses of {@code peers}; returns those that answered. */
  CompletableFuture<List<Answer>> askPeers(List<Peer> peers) {
    List<CompletableFuture<Optional<Answer>>> answers = new ArrayList<>();
    for (Peer peer : peers) {
      Peer address = new Peer(Peer.ANY_NODE, peer.host(), peer.port());
      answers.add(
          transport
              .call(address, DISCOVER, Empty.INSTANCE, CALL_TIMEOUT)
              .handle((answer, _) -> Optional.ofNullable(answer)));
    }
    return Futures.collect(answers)
        .thenApply(results -> results.stream().flatMap(Optional::stream).toList());
  }

  private Answer getAnswer() {
    return answerSupplier.get();
  }
}
