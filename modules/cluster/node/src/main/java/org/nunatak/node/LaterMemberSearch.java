package org.nunatak.node;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.EventLoop;

/**
 * Finds the members that a restarted node without known peers has forgotten, because its disk was
 * rolled back to the time before they joined. It asks the join list, and waits for the calls of the
 * cluster's {@link ClusterAnnouncer}. The log then polls the result like any other members, and so
 * does not lead without their commits. Runs on the control loop.
 */
final class LaterMemberSearch {
  /** Two periods of the calls to vacant addresses; also the log's wait for silent members. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final Duration CALL_INTERVAL = Duration.ofMillis(200);

  private final EventLoop loop;
  private final Discovery discovery;
  private final NodeIdentity identity;
  private final Set<Peer> members = new LinkedHashSet<>();
  private final CompletableFuture<List<Peer>> future = new CompletableFuture<>();

  private LaterMemberSearch(EventLoop loop, Discovery discovery, NodeIdentity identity) {
    this.loop = loop;
    this.discovery = discovery;
    this.identity = identity;
  }

  /** Returns the other nodes of the cluster of {@code identity}. Replaces the request listener. */
  static CompletableFuture<List<Peer>> findMembers(
      EventLoop loop, Discovery discovery, NodeIdentity identity, List<Peer> seeds) {
    LaterMemberSearch search = new LaterMemberSearch(loop, discovery, identity);
    discovery.setRequestListener(
        request -> loop.execute(() -> search.addSender(request.announcement())));
    search.askSeeds(seeds);
    loop.schedule(TIMEOUT, search::completeSearch);
    return search.future;
  }

  private void askSeeds(List<Peer> seeds) {
    if (!future.isDone()) {
      for (Peer seed : seeds) {
        discovery.askPeer(seed).thenAcceptAsync(answer -> answer.ifPresent(this::addSender), loop);
      }
      loop.schedule(CALL_INTERVAL, () -> askSeeds(seeds));
    }
  }

  private void addSender(Discovery.Announcement announcement) {
    if (announcement.clusterId() == identity.clusterId()) {
      addMember(announcement.self());
      if (addMember(announcement.leader())) {
        completeSearch();
      }
    }
  }

  /** Returns whether {@code peer} is another node. */
  private boolean addMember(@Nullable Peer peer) {
    if (peer == null || peer.nodeId() == identity.nodeId()) {
      return false;
    }
    members.add(peer);
    return true;
  }

  private void completeSearch() {
    future.complete(List.copyOf(members));
  }
}
