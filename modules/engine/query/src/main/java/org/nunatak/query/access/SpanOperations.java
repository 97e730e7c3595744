package org.nunatak.query.access;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.dictionary.RowTerms;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Span;
import org.nunatak.query.access.SpanMessages.Estimates;
import org.nunatak.query.access.SpanMessages.Pages;
import org.nunatak.query.access.SpanMessages.Request;
import org.nunatak.query.access.SpanMessages.Samples;
import org.nunatak.query.rowterms.RowTermStore;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;

/** The kinds of range reads that queries send and that this node answers. */
public final class SpanOperations implements AutoCloseable {
  final RowTerms rowTerms;
  private final RowTermStore termStore;
  final RangeReader.Operation<Request, Pages> shortRead;
  final RangeReader.Operation<Request, Pages> bulkRead;
  final RangeReader.Operation<Request, Estimates> estimate;
  final RangeReader.Operation<Request, Samples> sample;

  /**
   * Registers the handlers. Bulk reads run on {@code bulkExecutor}. The others cost less than a
   * hand-off to another thread, so they run on the thread that received them.
   */
  public SpanOperations(Gateway gateway, Executor bulkExecutor, Path temporaryDirectory) {
    RangeReader reader = gateway.getRangeReader();
    rowTerms = gateway.getTermResolver().getRowTerms();
    termStore = new RowTermStore(gateway, temporaryDirectory);
    Executor shortExecutor = Runnable::run;
    shortRead =
        reader.registerWithCopies(
            new RpcMethod<>("query.read", PageCodecs.REQUEST, PageCodecs.PAGES, false),
            shortExecutor,
            this::readPages);
    bulkRead =
        reader.register(
            new RpcMethod<>("query.readBulk", PageCodecs.REQUEST, PageCodecs.PAGES, true),
            bulkExecutor,
            this::readPages);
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

  @Override
  public void close() {
    termStore.close();
  }

  Pages readPages(LocalRead read, List<Span> spans, Request request) {
    PageRead pageRead = new PageRead(read, spans.getFirst().keyspace(), request, termStore);
    return new Pages(pageRead.readPages(spans), pageRead.readLevels(), pageRead.buildAttachment());
  }
}
