package org.nunatak.readcopy;

import com.google.common.util.concurrent.MoreExecutors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.lexicon.TermFile;
import org.nunatak.lexicon.TermSubset;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.OpenLoad;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.ByteReader;
import org.nunatak.runtime.ByteWriter;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.WorkClass;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.StoreView;
import org.nunatak.storage.read.TransferChunk;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;

/** Both ends of the reads that fill read copies. Replicas answer them on one background thread. */
final class CopySources {
  /** Asks for the versions in (afterTimestamp, throughTimestamp] at the start of one span. */
  record VersionRequest(long afterTimestamp, long throughTimestamp, int byteLimit, Layer layer) {}

  /** A chunk that is exact from {@code watermark} on. */
  record Versions(TransferChunk chunk, long watermark) {}

  record LoadRowRequest(long loadId, Span span, int byteLimit, Layer layer) {}

  /** The estimated contents of one span. {@code samples} are keys of a POS span. */
  record SpanSize(Span span, long byteCount, long rowCount, long objectCount, List<Key> samples) {}

  record Sizes(List<SpanSize> pieces) {}

  /**
   * A {@link TermSubset} for the first {@code idCount} requested IDs. It is empty if all are too
   * long.
   */
  record Terms(int idCount, byte[] file) {}

  private static final int SAMPLED_KEY_COUNT = 16;
  private static final int MAX_COPIED_TERM_BYTES = 64 << 10;
  private static final int TERM_READ_COUNT = 256;

  /** The lexicon files of one run of a node's process, within which their numbers are unique. */
  record TermFiles(long bootId, List<TermFile> files, Lineage.Point appliedPoint) {}

  record TermFileRequest(long bootId, long number, long offset, int byteCount) {}

  static final RpcMethod<LoadRowRequest, TransferChunk> READ_LOAD_ROWS =
      RpcMethod.ofBulk("copy.readLoadRows", LoadRowRequest.class, TransferChunk.class);

  /** Takes the end of the history that the requesting node knows. */
  static final RpcMethod<Lineage.Point, TermFiles> LIST_TERM_FILES =
      RpcMethod.ofBulk("copy.listTermFiles", Lineage.Point.class, TermFiles.class);

  static final RpcMethod<TermFileRequest, byte[]> READ_TERM_FILE =
      RpcMethod.ofBulk("copy.readTermFile", TermFileRequest.class, byte[].class);

  final RangeReader.Operation<VersionRequest, Versions> versions;

  final RangeReader.Operation<Empty, Sizes> sizes;

  /** Takes {@link #encodeIds} of IDs that are sorted by shard and then by value. */
  final RangeReader.Operation<byte[], Terms> terms;

  /** Returns the length of each term, or 0 if it is unknown or too long to be copied. */
  final RangeReader.Operation<long[], int[]> termLengths;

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
    // The coordinator waits for the slowest measurement, which must not wait for idle cores.
    Executor measurementExecutor =
        MoreExecutors.newSequentialExecutor(context.environment().getIoExecutor());
    versions =
        reader.register(
            RpcMethod.ofBulk("copy.readVersions", VersionRequest.class, Versions.class),
            executor,
            this::readVersions);
    sizes =
        reader.register(
            RpcMethod.ofBulk("copy.measureSpans", Empty.class, Sizes.class),
            measurementExecutor,
            (read, spans, _) ->
                new Sizes(spans.stream().map(span -> measureSpan(read, span)).toList()));
    terms =
        reader.register(
            RpcMethod.ofBulk("copy.readTerms", byte[].class, Terms.class),
            executor,
            (read, _, ids) -> readTerms(read.getLexicon(), decodeIds(ids)));
    termLengths =
        reader.register(
            RpcMethod.ofBulk("copy.measureTerms", long[].class, int[].class),
            measurementExecutor,
            (read, _, ids) -> measureTerms(read.getLexicon(), ids));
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

  /** Returns those of the minted {@code ids} that are in the lexicon's {@code spans}. */
  static long[] selectIds(long[] ids, List<Span> spans) {
    BitSet shards = new BitSet();
    spans.stream().flatMapToInt(Span::getShards).forEach(shards::set);
    LongArrayList selected = new LongArrayList(ids.length);
    for (long id : ids) {
      if (shards.get(TermIds.getShard(id))) {
        selected.add(id);
      }
    }
    return selected.toLongArray();
  }

  /** Encodes the differences, because whole IDs would add a third to the bytes of their terms. */
  static byte[] encodeIds(long[] ids) {
    ByteWriter writer = new ByteWriter(Short.BYTES * ids.length);
    for (int index = 0; index < ids.length; index++) {
      writer.writeVarLong(ids[index] - (index == 0 ? 0 : ids[index - 1]));
    }
    return writer.toByteArray();
  }

  private static long[] decodeIds(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    LongArrayList ids = new LongArrayList();
    while (reader.getRemainingBytes() > 0) {
      ids.add(reader.readVarLong() + (ids.isEmpty() ? 0 : ids.topLong()));
    }
    return ids.toLongArray();
  }

  private Versions readVersions(LocalRead read, List<Span> spans, VersionRequest request) {
    Span span = spans.getFirst();
    Function<Key, TransferChunk> exportChunk =
        start ->
            new Gap(
                    Span.of(span.keyspace(), start, span.getEnd()),
                    request.afterTimestamp(),
                    request.throughTimestamp())
                .exportChunk(read.getView(), request.byteLimit());
    return new Versions(
        request
            .layer()
            .extractRows(
                exportChunk.apply(span.getStart()),
                start -> start.compareTo(span.getEnd()) < 0 ? exportChunk.apply(start) : null),
        context.getState().getWatermark());
  }

  private TransferChunk readLoadRows(LoadRowRequest request) {
    Span span = request.span();
    return request
        .layer()
        .extractRows(
            context
                .replica()
                .exportLoadRows(
                    request.loadId(),
                    span.keyspace().getOrder(),
                    span.interval(),
                    request.byteLimit()));
  }

  private static SpanSize measureSpan(LocalRead read, Span span) {
    if (span.isLexicon()) {
      return new SpanSize(
          span, span.getShards().mapToLong(read.getLexicon()::getByteCount).sum(), 0, 0, List.of());
    }
    StoreView view = read.getView();
    IndexOrder order = span.keyspace().getOrder();
    long rowCount = view.estimateRowCount(order, span.interval());
    return new SpanSize(
        span,
        view.estimateByteCount(order, span.interval()),
        rowCount,
        view.estimatePrefixCount(order, span.interval(), 2),
        order == IndexOrder.POS && rowCount > 0
            ? view.sampleKeys(order, span.interval(), SAMPLED_KEY_COUNT)
            : List.of());
  }

  private static int[] measureTerms(Lexicon lexicon, long[] ids) {
    IntArrayList lengths = new IntArrayList();
    lexicon.visitTerms(
        ids,
        ids.length,
        MAX_COPIED_TERM_BYTES,
        (_, batch, index) -> lengths.add(batch == null ? 0 : batch.getLength(index)));
    return lengths.toIntArray();
  }

  private Terms readTerms(Lexicon lexicon, long[] ids) {
    LongArrayList foundIds = new LongArrayList();
    TermBatchBuilder foundTerms = new TermBatchBuilder();
    long byteLimit = Math.min(8 << 20, context.environment().getMemory().getHeapBytes() / 256);
    int idCount = 0;
    while (idCount < ids.length && foundTerms.getSizeInBytes() <= byteLimit) {
      long[] part =
          Arrays.copyOfRange(ids, idCount, Math.min(ids.length, idCount + TERM_READ_COUNT));
      TermBatch batch = lexicon.getTerms(part, part.length, MAX_COPIED_TERM_BYTES);
      for (int index = 0; index < batch.getCount(); index++) {
        if (!batch.isUnbound(index)) {
          foundIds.add(part[index]);
          foundTerms.addTerm(batch, index);
        }
      }
      idCount += Math.max(1, batch.getCount());
    }
    return new Terms(
        idCount,
        foundIds.isEmpty()
            ? new byte[0]
            : TermSubset.encodeTerms(foundIds.toLongArray(), foundTerms.buildView()));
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
