package org.nunatak.readcopy;

import com.google.common.util.concurrent.MoreExecutors;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.lexicon.TermFile;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.OpenLoad;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.WorkClass;
import org.nunatak.storage.read.TransferChunk;

/** Both ends of the reads that fill read copies. Replicas answer them on one background thread. */
final class CopySources {
  /** Asks for the versions in (afterTimestamp, throughTimestamp] at the start of one span. */
  record VersionRequest(long afterTimestamp, long throughTimestamp, int byteLimit) {}

  /** A chunk that is exact from {@code watermark} on. */
  record Versions(TransferChunk chunk, long watermark) {}

  record LoadRowRequest(long loadId, Span span, int byteLimit) {}

  /** The lexicon files of one run of a node's process, within which their numbers are unique. */
  record TermFiles(long bootId, List<TermFile> files, Lineage.Point appliedPoint) {}

  record TermFileRequest(long bootId, long number, long offset, int byteCount) {}

  static final RpcMethod<LoadRowRequest, TransferChunk> READ_LOAD_ROWS =
      RpcMethod.ofBulk("copy.readSealedRows", LoadRowRequest.class, TransferChunk.class);

  /** Takes the end of the history that the requesting node knows. */
  static final RpcMethod<Lineage.Point, TermFiles> LIST_TERM_FILES =
      RpcMethod.ofBulk("copy.listTermFiles", Lineage.Point.class, TermFiles.class);

  static final RpcMethod<TermFileRequest, byte[]> READ_TERM_FILE =
      RpcMethod.ofBulk("copy.readTermFile", TermFileRequest.class, byte[].class);

  final RangeReader.Operation<VersionRequest, Versions> versions;

  /** Returns the estimated bytes of the spans, by the ordinal of their keyspace. */
  final RangeReader.Operation<Empty, long[]> sizes;

  final LoadRowSource loadRows;

  private final CopyContext context;
  private final long bootId;

  /** The newest load whose terms have been written to files for the copies. */
  private final AtomicLong flushedLoadId = new AtomicLong();

  CopySources(CopyContext context, RangeReader reader) {
    this.context = context;
    loadRows = new LoadRowSource(context);
    bootId = context.environment().getRandom().nextLong();
    // A load's publication waits for its rows, so only the other reads are paced.
    Executor loadExecutor =
        MoreExecutors.newSequentialExecutor(context.environment().getBackgroundExecutor());
    Executor executor =
        new PacedExecutor(
            context.loop(),
            loadExecutor,
            context.environment().getBackgroundScheduler().getAccount(WorkClass.COPY_SOURCE));
    // A node copies nothing before the slowest measurement, which must not wait for idle cores.
    Executor measurementExecutor =
        MoreExecutors.newSequentialExecutor(context.environment().getIoExecutor());
    versions =
        reader.register(
            RpcMethod.ofBulk("copy.readSpan", VersionRequest.class, Versions.class),
            executor,
            this::readVersions);
    sizes =
        reader.register(
            RpcMethod.ofBulk("copy.measureKeyspaces", Empty.class, long[].class),
            measurementExecutor,
            (read, spans, _) -> measureKeyspaces(read, spans));
    Transport transport = context.transport();
    transport.register(
        READ_LOAD_ROWS,
        loadExecutor,
        request -> CompletableFuture.completedFuture(readLoadRows(request)));
    transport.register(
        LIST_TERM_FILES,
        executor,
        senderPoint -> CompletableFuture.completedFuture(listTermFiles(senderPoint)));
    transport.register(
        READ_TERM_FILE,
        executor,
        request -> CompletableFuture.completedFuture(readTermFile(request)));
  }

  private Versions readVersions(LocalRead read, List<Span> spans, VersionRequest request) {
    Gap gap = new Gap(spans.getFirst(), request.afterTimestamp(), request.throughTimestamp());
    return new Versions(
        gap.exportChunk(read.getView(), request.byteLimit()), context.getState().getWatermark());
  }

  private TransferChunk readLoadRows(LoadRowRequest request) {
    Span span = request.span();
    return context
        .replica()
        .exportLoadRows(
            request.loadId(), span.keyspace().getOrder(), span.interval(), request.byteLimit());
  }

  private static long[] measureKeyspaces(LocalRead read, List<Span> spans) {
    long[] byteCounts = new long[Keyspace.values().length];
    for (Span span : spans) {
      byteCounts[span.keyspace().ordinal()] +=
          span.isLexicon()
              ? span.getShards().mapToLong(read.getLexicon()::getByteCount).sum()
              : read.getView().estimateByteCount(span.keyspace().getOrder(), span.interval());
    }
    return byteCounts;
  }

  /** A load has minted its terms when it stages, and copies get them only from files. */
  private TermFiles listTermFiles(Lineage.Point senderPoint) {
    context.leaderTracker().checkSharedHistory(senderPoint);
    for (OpenLoad load : context.getState().getLoads()) {
      if (load.isStaging()
          && flushedLoadId.getAndAccumulate(load.loadId(), Math::max) < load.loadId()) {
        context.replica().checkpoint();
      }
    }
    return new TermFiles(
        bootId,
        context.replica().getLexicon().listFiles(),
        context.leaderTracker().getAppliedPoint());
  }

  private byte[] readTermFile(TermFileRequest request) {
    if (request.bootId() != bootId) {
      throw new StoreException(StoreException.Code.WRONG_NODE, "the node has restarted");
    }
    return context
        .replica()
        .getLexicon()
        .readFile(request.number(), request.offset(), request.byteCount());
  }
}
