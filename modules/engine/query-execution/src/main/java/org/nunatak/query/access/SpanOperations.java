package org.nunatak.query.access;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.dictionary.TermAttachments;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Span;
import org.nunatak.query.access.SpanMessages.Estimates;
import org.nunatak.query.access.SpanMessages.Pages;
import org.nunatak.query.access.SpanMessages.Request;
import org.nunatak.query.access.SpanMessages.Samples;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Codecs;

/** The kinds of range reads that queries send and that this node answers. */
public final class SpanOperations {
  final TermAttachments termAttachments;
  final PathHints pathHints;
  final TaskRouter taskRouter;
  final TermFetcher termFetcher;
  final RangeReader.Operation<Request, Pages> shortRead;
  final RangeReader.Operation<Request, Pages> bulkRead;
  final RangeReader.Operation<Request, Estimates> estimate;
  final RangeReader.Operation<Request, Samples> sample;
  final RangeReader.Operation<Long, long[]> countObjects;
  private final LongFunction<SpanOperations> previewFactory;

  /** Registers the handlers. Bulk reads run on {@code bulkExecutor}. */
  public SpanOperations(Gateway gateway, Executor bulkExecutor) {
    RangeReader reader = gateway.getRangeReader();
    termAttachments = gateway.getTermResolver().getTermAttachments();
    pathHints = new PathHints(gateway.getMemory());
    taskRouter =
        new TaskRouter(
            gateway,
            pathHints,
            (read, address, request) -> TreeRead.answerRequest(this, read, address, request));
    termFetcher = new TermFetcher(gateway, taskRouter);
    shortRead =
        reader.registerShortRead(
            new RpcMethod<>("query.read", PageCodecs.REQUEST, PageCodecs.PAGES, false),
            this::readPages);
    bulkRead =
        reader.register(
            new RpcMethod<>("query.readBulk", PageCodecs.REQUEST, PageCodecs.PAGES, true),
            bulkExecutor,
            this::readPages);
    estimate =
        reader.registerShortRead(
            new RpcMethod<>(
                "query.estimate", PageCodecs.REQUEST, Codecs.of(Estimates.class), false),
            SpanHandlers::estimateRowCounts);
    sample =
        reader.registerShortRead(
            new RpcMethod<>("query.sample", PageCodecs.REQUEST, Codecs.of(Samples.class), false),
            SpanHandlers::sampleKeys);
    countObjects =
        reader.registerShortRead(
            RpcMethod.of("query.countObjects", Long.class, long[].class),
            SpanHandlers::estimateObjectCounts);

    PreviewReads previews = new PreviewReads(gateway, bulkExecutor);
    var previewRead =
        previews.addMethod(
            new RpcMethod<>("read", PageCodecs.REQUEST, PageCodecs.PAGES, true), this::readPages);
    var previewEstimate =
        previews.addMethod(
            new RpcMethod<>("estimate", PageCodecs.REQUEST, Codecs.of(Estimates.class), true),
            SpanHandlers::estimateRowCounts);
    var previewSample =
        previews.addMethod(
            new RpcMethod<>("sample", PageCodecs.REQUEST, Codecs.of(Samples.class), true),
            SpanHandlers::sampleKeys);
    var previewCount =
        previews.addMethod(
            RpcMethod.ofBulk("countObjects", Long.class, long[].class),
            SpanHandlers::estimateObjectCounts);
    previewFactory =
        loadId ->
            new SpanOperations(
                this,
                previewRead.apply(loadId),
                previewEstimate.apply(loadId),
                previewSample.apply(loadId),
                previewCount.apply(loadId));
  }

  private SpanOperations(
      SpanOperations original,
      RangeReader.Operation<Request, Pages> read,
      RangeReader.Operation<Request, Estimates> estimate,
      RangeReader.Operation<Request, Samples> sample,
      RangeReader.Operation<Long, long[]> countObjects) {
    termAttachments = original.termAttachments;
    pathHints = original.pathHints;
    taskRouter = original.taskRouter;
    termFetcher = original.termFetcher;
    previewFactory = original.previewFactory;
    shortRead = read;
    bulkRead = read;
    this.estimate = estimate;
    this.sample = sample;
    this.countObjects = countObjects;
  }

  /**
   * Returns operations that read pages as if a held load were published. Their fetch trees do not.
   */
  SpanOperations selectPreview(long loadId) {
    return previewFactory.apply(loadId);
  }

  private Pages readPages(LocalRead read, List<Span> spans, Request request) {
    return new PageRead(this, read, request.needsTerms()).readPages(spans, request);
  }
}
