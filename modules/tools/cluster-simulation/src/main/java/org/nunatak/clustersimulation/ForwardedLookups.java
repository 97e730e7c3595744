package org.nunatak.clustersimulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.read.ForwardedReads;
import org.nunatak.gateway.read.ReplyAddress;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;

/**
 * Chains of reads in which each replica sends the next one and answers the first reader, as the
 * lookups of a query do. Every reply is compared with the model at the snapshot of its mailbox.
 */
final class ForwardedLookups {
  static final String EVENT_NAME = "reply to a forwarded read";

  /** Reads {@code spans} as far as they are served, and then forwards {@code nextSpans} in turn. */
  record Request(List<Span> spans, List<Span> nextSpans) {}

  record Response(List<Span> spans, long[] keys) {}

  private static final RpcMethod<Request, Response> METHOD =
      RpcMethod.of("simulation.forward", Request.class, Response.class);

  private final ForwardedReads<Request, Response> reads;

  /** Keeps the mailboxes reachable, so that a run does not depend on the garbage collector. */
  private final List<ForwardedReads.Mailbox<Response>> mailboxes = new ArrayList<>();

  ForwardedLookups(Gateway gateway) {
    reads = gateway.registerForwardedReads(METHOD, this::handleRead);
  }

  /** Starts a chain over {@code spans}, and returns the list of its replies. */
  List<Response> startChain(
      RunContext context, Checkers checkers, long snapshot, List<Span> spans) {
    List<Response> responses = new ArrayList<>();
    mailboxes.add((_, response) -> {
      if (response != null) {
        responses.add(response);
        context.recorder().countEvent(EVENT_NAME);
        checkers
            .snapshotContents()
            .checkKeys("a forwarded read", snapshot, response.spans(), response.keys());
      }
    });
    sendFirstRead(reads.openMailbox(snapshot, mailboxes.getLast()), spans);
    return responses;
  }

  private Response handleRead(LocalRead read, ReplyAddress address, Request request) {
    if (!request.nextSpans().isEmpty()) {
      sendFirstRead(address, request.nextSpans());
    }
    // The first span is that of the envelope, which the replica has checked.
    List<Span> spans = new ArrayList<>(request.spans());
    spans.subList(1, spans.size()).removeIf(span -> !read.getServedSpans().contains(span));
    return new Response(spans, Session.scanSpans(read, spans));
  }

  /** Reads the first of {@code spans} from all its groups, one of which forwards the others. */
  private void sendFirstRead(ReplyAddress address, List<Span> spans) {
    List<Span> nextSpans = spans.subList(1, spans.size());
    for (Map.Entry<Peer, List<Span>> target :
        reads.assignSpans(spans.subList(0, 1), address.snapshot()).entrySet()) {
      reads.sendRead(
          target.getKey(),
          address,
          target.getValue().getFirst(),
          new Request(target.getValue(), nextSpans));
      nextSpans = List.of();
    }
  }

  ForwardedReads<Request, Response> getReads() {
    return reads;
  }
}
