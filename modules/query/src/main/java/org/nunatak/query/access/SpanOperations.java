package org.nunatak.query.access;

import java.util.concurrent.Executor;
import org.nunatak.gateway.RangeReader;
import org.nunatak.query.access.SpanMessages.Estimates;
import org.nunatak.query.access.SpanMessages.Pages;
import org.nunatak.query.access.SpanMessages.Request;
import org.nunatak.query.access.SpanMessages.Samples;
import org.nunatak.rpc.RpcMethod;

/** The kinds of range reads that queries send and that this node answers. */
public final class SpanOperations {
  final RangeReader.Operation<Request, Pages> shortRead;
  final RangeReader.Operation<Request, Pages> bulkRead;
  final RangeReader.Operation<Request, Estimates> estimate;
  final RangeReader.Operation<Request, Samples> sample;

  /**
   * Registers the handlers. Bulk reads run on {@code bulkExecutor}. The others cost less than a
   * hand-off to another thread, so they run on the thread that received them.
   */
  public SpanOperations(RangeReader reader, Executor bulkExecutor) {
    Executor shortExecutor = Runnable::run;
    shortRead =
        reader.register(
            new RpcMethod<>("query.read", PageCodecs.REQUEST, PageCodecs.PAGES, false),
            shortExecutor,
            SpanHandlers::readPages);
    bulkRead =
        reader.register(
            new RpcMethod<>("query.readBulk", PageCodecs.REQUEST, PageCodecs.PAGES, true),
            bulkExecutor,
            SpanHandlers::readPages);
    estimate =
        reader.register(
            RpcMethod.of("query.estimate", Request.class, Estimates.class),
            shortExecutor,
            SpanHandlers::estimateRowCounts);
    sample =
        reader.register(
            RpcMethod.of("query.sample", Request.class, Samples.class),
            shortExecutor,
            SpanHandlers::sampleKeys);
  }
}
