package org.nunatak.node;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;

/**
 * Decides whether a request to create a cluster may proceed: all nodes of the join list must
 * answer, and none may know of a cluster. Runs on the control loop.
 *
 * <p>An initiator sets {@code isInitializing} before it asks, and fails if an answer has that flag.
 * So of two initiators that ask each other, at most one succeeds. Every node also reports the
 * initiators that have asked it, and those are asked too, so one common node suffices.
 */
final class ClusterInitializer {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  /**
   * A node's answer to an initiator.
   *
   * @param processId a random number that tells two addresses of one process from two processes
   * @param clusterEvidence what the node knows of an existing cluster, as a predicate of a sentence
   * @param initiators the addresses of all initiators that have asked this process
   */
  record Answer(
      long processId,
      @Nullable String clusterEvidence,
      boolean isInitializing,
      List<Peer> initiators) {}

  /** The request is the address of the initiator. */
  private static final RpcMethod<Peer, Answer> PREPARE_INITIALIZATION =
      RpcMethod.of("node.prepareInitialization", Peer.class, Answer.class);

  private final EventLoop loop;
  private final Transport transport;
  private final JoinList joinList;
  private final long processId;
  private final Supplier<Optional<String>> evidenceSupplier;
  private final Set<Peer> initiators = new LinkedHashSet<>();
  private boolean isInitializing;

  /** {@code evidenceSupplier} returns this node's {@link Answer#clusterEvidence}. */
  ClusterInitializer(
      EventLoop loop,
      Transport transport,
      JoinList joinList,
      long processId,
      Supplier<Optional<String>> evidenceSupplier) {
    this.loop = loop;
    this.transport = transport;
    this.joinList = joinList;
    this.processId = processId;
    this.evidenceSupplier = evidenceSupplier;
    transport.register(PREPARE_INITIALIZATION, loop, this::answerInitiator);
  }

  /** Returns the addresses of the nodes that may have created a cluster after asking this one. */
  List<Peer> getInitiators() {
    return List.copyOf(initiators);
  }

  /**
   * Calls {@code founder} with the number of initial nodes, or fails as {@link
   * StartingNode#initializeCluster} describes.
   */
  CompletableFuture<Void> initializeCluster(IntConsumer founder) {
    checkNoCluster("this node", evidenceSupplier.get().orElse(null));
    checkNotInitializing("this node", isInitializing);
    isInitializing = true;
    Attempt attempt = new Attempt();
    return attempt
        .askPeers(Stream.concat(joinList.listOtherSeeds().stream(), initiators.stream()).toList())
        .thenRunAsync(
            () -> {
              isInitializing = false;
              attempt.checkAnswers();
              founder.accept(attempt.countNodes());
            },
            loop);
  }

  private CompletableFuture<Answer> answerInitiator(Peer initiator) {
    initiators.add(initiator);
    return CompletableFuture.completedFuture(
        new Answer(
            processId, evidenceSupplier.get().orElse(null), isInitializing, getInitiators()));
  }

  private static void checkNoCluster(String nodeName, @Nullable String clusterEvidence) {
    if (clusterEvidence != null) {
      throw new StoreException(
          StoreException.Code.CONFLICT,
          "a cluster exists already: %s %s".formatted(nodeName, clusterEvidence));
    }
  }

  private static void checkNotInitializing(String nodeName, boolean isInitializing) {
    if (isInitializing) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE, "another initialization is in progress on " + nodeName);
    }
  }

  private static String formatNodeName(Peer peer) {
    return "the node with the internal address %s:%d".formatted(peer.host(), peer.port());
  }

  /** The calls of one request. */
  private final class Attempt {
    private final Set<Peer> askedPeers = new HashSet<>(List.of(joinList.self()));
    private final Map<Peer, Answer> answersByPeer = new LinkedHashMap<>();
    private final Map<Peer, String> failuresByPeer = new LinkedHashMap<>();

    /** Asks {@code peers} and the initiators that they report. The result never fails. */
    CompletableFuture<Void> askPeers(List<Peer> peers) {
      return CompletableFuture.allOf(
          peers.stream()
              .filter(askedPeers::add)
              .map(this::askPeer)
              .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> askPeer(Peer peer) {
      return transport
          .call(peer, PREPARE_INITIALIZATION, joinList.self(), CALL_TIMEOUT)
          .handleAsync(
              (answer, failure) -> {
                if (failure != null) {
                  failuresByPeer.put(
                      peer, String.valueOf(StoreException.from(failure).getMessage()));
                  return List.<Peer>of();
                }
                answersByPeer.put(peer, answer);
                return answer.initiators();
              },
              loop)
          .thenComposeAsync(this::askPeers, loop);
    }

    void checkAnswers() {
      checkNoCluster("this node", evidenceSupplier.get().orElse(null));
      answersByPeer.forEach(
          (peer, answer) -> checkNoCluster(formatNodeName(peer), answer.clusterEvidence()));
      answersByPeer.forEach((peer, answer) ->
          checkNotInitializing(
              formatNodeName(peer), answer.isInitializing() && answer.processId() != processId));
      failuresByPeer
          .keySet()
          .removeIf(peer ->
              answersByPeer.keySet().stream().anyMatch(other -> joinList.isSameEntry(peer, other)));
      if (!failuresByPeer.isEmpty()) {
        throw new StoreException(
            StoreException.Code.UNAVAILABLE,
            "every node of the 'join' list, and every node that has attempted an initialization, must confirm that it has no cluster: "
                + String.join("; ", failuresByPeer.values()));
      }
    }

    /** Counts this node and those of the join list, which may name a node more than once. */
    int countNodes() {
      Set<Long> processIds = new HashSet<>(List.of(processId));
      answersByPeer.forEach((peer, answer) -> {
        if (joinList.seeds().contains(peer)) {
          processIds.add(answer.processId());
        }
      });
      return processIds.size();
    }
  }
}
