package org.nunatak.query.access;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.dictionary.RowTerms;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.query.access.SpanMessages.Estimates;
import org.nunatak.query.access.SpanMessages.Pages;
import org.nunatak.query.access.SpanMessages.Request;
import org.nunatak.query.access.SpanMessages.Samples;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;

/** The kinds of range reads that queries send and that this node answers. */
public final class SpanOperations implements AutoCloseable {
  final RowTerms rowTerms;
  final RowTermLoader termLoader;
  final RangeReader.Operation<Request, Pages> shortRead;
  final RangeReader.Operation<Request, Pages> bulkRead;
  final RangeReader.Operation<Request, Estimates> estimate;
  final RangeReader.Operation<Request, Samples> sample;

  /**
   * Registers the handlers. Bulk reads run on {@code bulkExecutor}. The others cost less than a
   * hand-off to another thread, so they run on the thread that received them.
   */
  public SpanOperations(Gateway gateway, Executor bulkExecutor) {
    RangeReader reader = gateway.getRangeReader();
    rowTerms = gateway.getTermResolver().getRowTerms();
    termLoader = new RowTermLoader(gateway);
    Executor shortExecutor = Runnable::run;
    shortRead =
        reader.registerWithCopies(
            new RpcMethod<>("query.read", PageCodecs.REQUEST, PageCodecs.PAGES, false),
            shortExecutor,
            this::readPagesWithTerms);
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

  @Override
  public void close() {
    termLoader.close();
  }

  private Pages readPagesWithTerms(LocalRead read, List<Span> spans, Request request) {
    if (spans.getFirst().keyspace() == Keyspace.SPO) {
      int index = ThreadLocalRandom.current().nextInt(spans.size());
      termLoader.recordLookup(request.probes().get(index).prefixes(), request.star());
    }
    PageRead pageRead = new PageRead(read, spans.getFirst().keyspace(), request, true);
    return new Pages(
        pageRead.readPages(spans), pageRead.readLevels(), attachTerms(pageRead.getTermIds()));
  }

  private RowTerms.Attachment attachTerms(LongCollection ids) {
    if (ids.isEmpty()) {
      return RowTerms.Attachment.EMPTY;
    }
    LongArrayList missingIds = new LongArrayList();
    RowTerms.Attachment attachment = rowTerms.createAttachment(ids, missingIds);
    if (!missingIds.isEmpty()) {
      termLoader.requestTerms(missingIds);
    }
    return attachment;
  }
}
