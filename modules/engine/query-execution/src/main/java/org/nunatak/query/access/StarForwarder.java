package org.nunatak.query.access;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.read.ForwardedReads;
import org.nunatak.gateway.read.ReplyAddress;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.query.access.SpanMessages.Announcement;
import org.nunatak.query.access.SpanMessages.Pages;
import org.nunatak.query.access.SpanMessages.ReadAhead;
import org.nunatak.query.access.SpanMessages.StarRequest;
import org.nunatak.query.table.Buffers;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.storage.key.IndexOrder;

/**
 * Sends the next lookups of a query to their replicas, which answer its coordinator, so that a step
 * costs half a round. See journal/forwarded-lookups.md. Thread-safe.
 */
final class StarForwarder {
  static final String METHOD_NAME = "query.forward";

  private final Gateway gateway;
  private final PathHints hints;
  private final ForwardedReads<StarRequest, Pages> reads;

  StarForwarder(
      Gateway gateway, PathHints hints, ForwardedReads.Handler<StarRequest, Pages> handler) {
    this.gateway = gateway;
    this.hints = hints;
    reads =
        gateway.registerForwardedReads(
            new RpcMethod<>(METHOD_NAME, PageCodecs.STAR_REQUEST, PageCodecs.PAGES, false),
            handler);
  }

  ForwardedReads<StarRequest, Pages> getReads() {
    return reads;
  }

  /** Makes this node prefer other replicas, starting with the read that replaces the late reply. */
  void recordLateReply(long replicaId) {
    gateway.getPeerMonitor().getHealth().getPeer(replicaId).recordLateReply();
  }

  /** Requests the stars of those {@code nodes} that the coordinator does not store itself. */
  List<Announcement> forwardStars(
      IndexOrder order, Star star, long[] nodes, LongSet visitedNodes, ReadAhead readAhead) {
    if (visitedNodes.size() > StarTargets.MAX_LINKED_NODE_COUNT) {
      return List.of();
    }
    ReplyAddress address = requireNonNull(readAhead.address());
    RangeMap rangeMap = gateway.getClusterState().getRangeMap();
    List<Span> spans = new ArrayList<>(nodes.length);
    for (long node : hints.addLikelyNodes(order, star, nodes)) {
      if (order != IndexOrder.SPO || Star.canBeSubject(node)) {
        spans.add(star.createSpan(order, node));
      }
    }
    // The coordinator has omitted the nodes that it serves, which a replica being filled does not.
    if (address.nodeId() != gateway.getNodeId()) {
      spans.removeIf(span ->
          rangeMap.findRange(span.keyspace(), span.getStart()).isStoredOn(address.nodeId()));
    }
    Map<Peer, List<Span>> spansByPeer = reads.assignSpans(spans, address.snapshot());
    boolean mayForward = spansByPeer.size() == 1;
    List<Announcement> announcements = new ArrayList<>();
    spansByPeer.forEach((peer, group) -> {
      long[] groupNodes = new long[group.size()];
      Arrays.setAll(
          groupNodes,
          index -> Keys.getValue(group.get(index).getStart(), Star.getNodeColumn(order)));
      groupNodes = Arrays.copyOf(groupNodes, Buffers.sortDistinct(groupNodes));
      StarRequest request =
          new StarRequest(
              order,
              star,
              groupNodes,
              visitedNodes.toLongArray(),
              readAhead.needsTerms(),
              mayForward,
              readAhead.hopCount() + 1);
      long ticket = reads.sendRead(peer, address, group.getFirst(), request);
      announcements.add(
          new Announcement(ticket, peer.nodeId(), order, star.predicates(), groupNodes));
    });
    return List.copyOf(announcements);
  }
}
