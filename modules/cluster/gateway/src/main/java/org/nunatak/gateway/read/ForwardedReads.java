package org.nunatak.gateway.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MapMaker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.HedgePolicy;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Codecs;

/**
 * One kind of read that a node sends for another, which gets the reply directly. Every message is
 * one-way and may be lost or duplicated, so the receiver of the replies must be able to read the
 * same keys itself. Thread-safe.
 */
public final class ForwardedReads<Q, R> {
  /** Answers without blocking, and only for keys that {@code read} serves. */
  public interface Handler<Q, R> {
    R handleRead(LocalRead read, ReplyAddress address, Q request);
  }

  /** Receives replies on the network thread, until it is unreachable. */
  public interface Mailbox<R> {
    /** {@code response} is null if the replica could not answer. */
    void acceptReply(long ticket, @Nullable R response);
  }

  record Request(long readerNodeId, long mailboxId, long ticket, ReadEnvelope envelope) {}

  /** {@code answer} is null if the replica could not read. */
  record Reply(long mailboxId, long ticket, ReadEndpoint.@Nullable Reply answer) {}

  private final GatewayContext context;
  private final ReplicaChooser chooser;
  private final RpcMethod<Q, R> method;
  private final Handler<Q, R> handler;
  private final ReadServer server;
  private final RpcMethod<Request, Boolean> requestMethod;
  private final RpcMethod<Reply, Boolean> replyMethod;
  private final Map<Long, Mailbox<R>> mailboxesById = new MapMaker().weakValues().makeMap();

  /** Starts at random, so that the IDs of different processes do not collide. */
  private final AtomicLong lastId;

  public ForwardedReads(GatewayContext context, RpcMethod<Q, R> method, Handler<Q, R> handler) {
    this.context = context;
    this.chooser = new ReplicaChooser(context);
    this.method = method;
    this.handler = handler;
    server = new ReadServer(context, context.environment().getShortReadExecutor());
    lastId = new AtomicLong(context.environment().getRandom().nextLong());

    requestMethod =
        new RpcMethod<>(method.name(), Codecs.of(Request.class), Codecs.of(Boolean.class), false);
    replyMethod =
        new RpcMethod<>(
            method.name() + ".reply", Codecs.of(Reply.class), Codecs.of(Boolean.class), false);
    context.transport().register(requestMethod, Runnable::run, this::handleRequest);
    context.transport().register(replyMethod, Runnable::run, this::handleReply);
  }

  public ReplyAddress openMailbox(long snapshot, Mailbox<R> mailbox) {
    long mailboxId = lastId.incrementAndGet();
    mailboxesById.put(mailboxId, mailbox);
    return new ReplyAddress(
        context.self().nodeId(),
        mailboxId,
        snapshot,
        context.leaderTracker().getKnownPoint(snapshot));
  }

  /** Cuts {@code spans} at range boundaries, and groups them by the replica that should answer. */
  public Map<Peer, List<Span>> assignSpans(List<Span> spans, long snapshot) {
    return chooser.assignSpans(spans, snapshot, Set.of());
  }

  /** Sends a read that needs at least {@code span}, and returns the ticket of its reply. */
  public long sendRead(Peer replica, ReplyAddress address, Span span, Q request) {
    long ticket = lastId.incrementAndGet();
    ReadEnvelope envelope =
        new ReadEnvelope(
            address.readerPoint(),
            address.snapshot(),
            ReadEnvelope.packSpans(List.of(span)),
            server.encodePayload(method.requestCodec(), request));
    context
        .transport()
        .send(
            replica,
            requestMethod,
            new Request(address.nodeId(), address.mailboxId(), ticket, envelope));
    return ticket;
  }

  /** Returns the time after which a reply is late. */
  public Duration getReplyTimeout() {
    return new HedgePolicy(context.peers().getHealth(), false).getCheckInterval();
  }

  private CompletableFuture<Boolean> handleRequest(Request message) {
    ReadEnvelope request = message.envelope();
    ReplyAddress address =
        new ReplyAddress(
            message.readerNodeId(),
            message.mailboxId(),
            request.snapshot(),
            requireNonNull(request.senderPoint()));
    return server
        .serveRead(
            request.snapshot(),
            request.unpackSpans(),
            read -> {
              // After the wait for the snapshot, and so that a refusal is a reply too.
              server.checkReader(request);

              R response =
                  handler.handleRead(
                      read, address, request.payload().decodeValue(method.requestCodec()));
              ReadEnvelope envelope =
                  new ReadEnvelope(
                      server.checkReader(request),
                      request.snapshot(),
                      new long[0],
                      server.encodePayload(method.responseCodec(), response));
              return new ReadEndpoint.Reply(envelope, context.leaderTracker().getAppliedPoint());
            })
        .handle((answer, _) -> {
          NodeInfo reader = context.getState().findNode(address.nodeId());
          if (reader != null) {
            context
                .transport()
                .send(
                    reader.peer(),
                    replyMethod,
                    new Reply(address.mailboxId(), message.ticket(), answer));
          }
          return true;
        });
  }

  private CompletableFuture<Boolean> handleReply(Reply reply) {
    ReadEndpoint.Reply answer = reply.answer();
    if (answer != null) {
      server.checkReplica(answer);
    }
    Mailbox<R> mailbox = mailboxesById.get(reply.mailboxId());
    if (mailbox != null) {
      mailbox.acceptReply(
          reply.ticket(),
          answer == null ? null : answer.envelope().payload().decodeValue(method.responseCodec()));
    }
    return CompletableFuture.completedFuture(true);
  }
}
