package org.nunatak.node;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.StoreException;

/**
 * Lets a node that has no leader ask other nodes for their cluster and its leader. Both sides learn
 * the other's current address, and the caller also those that the callee has learned.
 */
final class Discovery {
  private static final Duration CALL_TIMEOUT = Duration.ofMillis(500);

  /**
   * What a node tells about itself.
   *
   * @param clusterId 0 if the node has not joined a cluster
   * @param self present if the node has joined a cluster
   * @param initialNodeCount see {@link NodeIdentity}
   * @param hasPeers whether the node knows of other members of its cluster
   */
  record Announcement(
      long clusterId,
      @Nullable Peer self,
      @Nullable Peer leader,
      int initialNodeCount,
      boolean hasPeers) {}

  /** An announcement, and voters and moved nodes that have announced themselves to its sender. */
  record Answer(Announcement announcement, List<Peer> discoveredPeers) {}

  /**
   * An announcement to an address. See {@link AddressClaimer} for its claims.
   *
   * @param isToMember whether the sender has the address on record as that of a member
   * @param isInvitation whether an empty node at the address must join the sender's cluster
   * @param releasedAddresses the addresses of decommissioned nodes, to which no invitation applies.
   *     The receiver compares them, because a join list need not spell an address as its node does
   */
  record Request(
      Announcement announcement,
      boolean isToMember,
      boolean isInvitation,
      @Since(value = 6, ignorable = true) List<Peer> releasedAddresses) {}

  private static final RpcMethod<Request, Answer> DISCOVER =
      RpcMethod.of("node.discover", Request.class, Answer.class);

  private final RedirectingTransport transport;
  private final Map<Peer, String> resultsBySeed = new ConcurrentHashMap<>();
  private volatile Supplier<Announcement> announcementSupplier;
  private volatile Supplier<ClusterState> stateSupplier = () -> ClusterState.EMPTY;

  private volatile Consumer<Request> requestListener = _ -> {};
  private volatile BiConsumer<Peer, Announcement> answerListener = (_, _) -> {};

  Discovery(RedirectingTransport transport) {
    this.transport = transport;
    announcementSupplier = () -> new Announcement(0, null, null, 0, false);
    transport.register(DISCOVER, Runnable::run, this::answer);
  }

  void setSuppliers(Supplier<Announcement> announcement, Supplier<ClusterState> state) {
    announcementSupplier = announcement;
    stateSupplier = state;
  }

  /** Sets the listener for the requests of other nodes, which is called on any thread. */
  void setRequestListener(Consumer<Request> listener) {
    requestListener = listener;
  }

  /** Sets the listener for the address and the answer of each asked peer, called on any thread. */
  void setAnswerListener(BiConsumer<Peer, Announcement> listener) {
    answerListener = listener;
  }

  /** Returns the announcements of whichever nodes listen at the addresses of {@code peers}. */
  CompletableFuture<List<Announcement>> askPeers(List<Peer> peers) {
    return Futures.collect(peers.stream().map(this::askPeer).toList())
        .thenApply(results -> results.stream().flatMap(Optional::stream).toList());
  }

  /**
   * Returns the announcement of whichever node listens at the address of {@code peer}, if it
   * answers. A peer with a node ID is a member of this node's cluster, and one without is a seed.
   */
  CompletableFuture<Optional<Announcement>> askPeer(Peer peer) {
    return transport
        .call(peer.withoutNodeId(), DISCOVER, createRequest(false), CALL_TIMEOUT)
        .thenApply(this::learnFrom)
        .handle((announcement, failure) -> {
          if (failure == null) {
            answerListener.accept(peer.withoutNodeId(), announcement);
          }
          if (peer.nodeId() == Peer.ANY_NODE) {
            resultsBySeed.put(
                peer,
                failure == null
                    ? describeAnswer(peer, announcement)
                    : String.valueOf(StoreException.from(failure).getMessage()));
          }
          return Optional.ofNullable(announcement);
        });
  }

  /** Sends an invitation to {@code address}; see {@link Request} for the other parameters. */
  void sendClaim(Peer address, boolean isToMember, List<Peer> releasedAddresses) {
    transport.call(
        address.withoutNodeId(),
        DISCOVER,
        new Request(announcementSupplier.get(), isToMember, true, releasedAddresses),
        CALL_TIMEOUT);
  }

  /**
   * Checks that a node that has a new address no longer runs at {@code formerAddress}, and fails
   * with {@code CONFLICT} if it does. Copies of a cluster of one node never meet, and may all run.
   *
   * @param hasPeers whether the caller knows of other members of that node's cluster
   */
  CompletableFuture<Void> checkVacated(long clusterId, Peer formerAddress, boolean hasPeers) {
    return transport
        .call(formerAddress.withoutNodeId(), DISCOVER, createRequest(true), CALL_TIMEOUT)
        .handle((answer, failure) -> {
          if (failure == null
              && answer.announcement().clusterId() == clusterId
              && formerAddress.equals(answer.announcement().self())
              && (hasPeers || answer.announcement().hasPeers())) {
            throw new StoreException(
                StoreException.Code.CONFLICT,
                ("node %d is already running at %s:%d, on a copy of this data directory or on its"
                        + " original. To add a node, start it with an empty directory")
                    .formatted(formerAddress.nodeId(), formerAddress.host(), formerAddress.port()));
          }
          return null;
        });
  }

  /** Fails with {@code FORBIDDEN} unless the node {@code joining} answers at its address. */
  CompletableFuture<Void> checkReachable(Peer joining) {
    return transport
        .call(joining.withoutNodeId(), DISCOVER, createRequest(false), CALL_TIMEOUT)
        .handle((answer, failure) -> {
          if (failure == null && joining.equals(answer.announcement().self())) {
            return null;
          }
          throw new StoreException(
              StoreException.Code.FORBIDDEN,
              "it cannot reach this node at %s:%d (%s); check the firewall and 'advertised-host'"
                  .formatted(
                      joining.host(),
                      joining.port(),
                      failure == null
                          ? "another node answers there"
                          : StoreException.from(failure).getMessage()));
        });
  }

  /** Says, for a node that has found no cluster, what the last call to each seed returned. */
  String describeSeeds(List<Peer> seeds) {
    return seeds.stream()
        .map(resultsBySeed::get)
        .filter(Objects::nonNull)
        .collect(Collectors.joining("; "));
  }

  /** Returns the nodes of this cluster that have recently called or answered. */
  List<Peer> listDiscoveredPeers() {
    return transport.getDiscoveredPeers();
  }

  void forgetAddresses() {
    transport.clearDiscoveredPeers();
  }

  private Request createRequest(boolean isInvitation) {
    return new Request(announcementSupplier.get(), false, isInvitation, List.of());
  }

  private static String describeAnswer(Peer seed, Announcement announcement) {
    return announcement.clusterId() == 0
        ? "%s:%d has no cluster".formatted(seed.host(), seed.port())
        : "%s:%d is in cluster %x".formatted(seed.host(), seed.port(), announcement.clusterId());
  }

  private CompletableFuture<Answer> answer(Request request) {
    Announcement caller = request.announcement();
    // A declared copy calls the addresses of its original cluster, on which it has no claim.
    if (!NodeIdentity.isCopyCluster(caller.clusterId())
        || caller.clusterId() == announcementSupplier.get().clusterId()) {
      addSender(caller);
      requestListener.accept(request);
    }
    ClusterState state = stateSupplier.get();
    List<Peer> peers =
        transport.getDiscoveredPeers().stream()
            .filter(peer -> mayBeNeededForElection(peer, state))
            .toList();
    return CompletableFuture.completedFuture(new Answer(announcementSupplier.get(), peers));
  }

  /** Without a leader all nodes ask at once, so an answer must not list all of them. */
  private static boolean mayBeNeededForElection(Peer peer, ClusterState state) {
    NodeInfo recorded = state.findNode(peer.nodeId());
    return recorded == null
        || !recorded.peer().equals(peer)
        || state.getLogVoters().contains(peer.nodeId());
  }

  private Announcement learnFrom(Answer answer) {
    if (!isForeign(answer.announcement())) {
      answer.discoveredPeers().forEach(transport::addDiscoveredPeer);
    }
    addSender(answer.announcement());
    return answer.announcement();
  }

  private void addSender(Announcement announcement) {
    Peer sender = announcement.self();
    if (sender != null && !isForeign(announcement)) {
      transport.addDiscoveredPeer(sender);
    }
  }

  private boolean isForeign(Announcement announcement) {
    long clusterId = announcementSupplier.get().clusterId();
    return clusterId != 0 && announcement.clusterId() != clusterId;
  }
}
