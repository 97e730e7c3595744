package org.nunatak.gateway.change;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;
import org.nunatak.storage.key.IndexOrder;

/** Asks the replicas what a commit has changed. Thread-safe; does not block. */
public final class ChangeCounter {
  private final RangeReader.Operation<Empty, ChangeCounts> commitRead;

  public ChangeCounter(GatewayContext context, RangeReader reader) {
    commitRead =
        reader.register(
            RpcMethod.ofBulk("update.countChanges", Empty.class, ChangeCounts.class),
            context.environment().getBulkReadExecutor(),
            (read, spans, _) -> {
              context.getState().checkReadable(read.getTimestamp() - 1);
              return countLocalChanges(read, spans);
            });
  }

  /** Concurrent adds of a statement count once, and a repeated call gets the same counts. */
  public CompletableFuture<ChangeCounts> countCommit(long position, Duration timeout) {
    return commitRead
        .read(position, List.of(Span.ofAll(Keyspace.SPO)), _ -> Empty.INSTANCE, timeout)
        .thenApply(parts ->
            ChangeCounts.sumParts(position, Lists.transform(parts, RangeReader.Part::response)));
  }

  private static ChangeCounts countLocalChanges(LocalRead read, List<Span> spans) {
    long position = read.getTimestamp();
    ChangeTally tally = new ChangeTally();
    for (Span span : spans) {
      read.getView()
          .streamDifferences(IndexOrder.SPO, span.interval(), position - 1, position, _ -> true)
          .forEach(change -> tally.addChange(change.quad().fourth(), !change.isAdded()));
    }
    return tally.getCounts(position);
  }
}
