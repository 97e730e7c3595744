package org.nunatak.readcopy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.nunatak.gateway.context.ReadCopies;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;

/** Learns what the other members of this node's cell have copied. Thread-safe. */
final class CellDirectory {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  record ServedSpans(List<Span> spans) {}

  private static final RpcMethod<Empty, ServedSpans> GET_SERVED_SPANS =
      RpcMethod.ofBulk("copy.getServedSpans", Empty.class, ServedSpans.class);

  private final CopyContext context;
  private volatile List<ReadCopies.CellMember> members = List.of();

  /** {@code servedSpans} supplies this node's answer to the other members. */
  CellDirectory(CopyContext context, Supplier<List<Span>> servedSpans) {
    this.context = context;
    context
        .transport()
        .register(
            GET_SERVED_SPANS,
            Runnable::run,
            _ -> CompletableFuture.completedFuture(new ServedSpans(servedSpans.get())));
  }

  List<ReadCopies.CellMember> getMembers() {
    return members;
  }

  /** Replaces the members by those of {@code nodes} that answer. */
  void pollMembers(List<NodeInfo> nodes) {
    Futures.collect(
            nodes.stream()
                .filter(node -> !node.peer().equals(context.self()))
                .map(this::pollMember)
                .toList())
        .thenAccept(answers ->
            members =
                answers.stream().filter(member -> !member.served().getSpans().isEmpty()).toList());
  }

  private CompletableFuture<ReadCopies.CellMember> pollMember(NodeInfo node) {
    return context
        .transport()
        .call(node.peer(), GET_SERVED_SPANS, Empty.INSTANCE, CALL_TIMEOUT)
        .handle((served, failure) ->
            new ReadCopies.CellMember(
                node, failure == null ? SpanSet.of(served.spans()) : SpanSet.EMPTY));
  }
}
