package org.nunatak.admin.backup;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.AdminService;
import org.nunatak.admin.GraphSelection;
import org.nunatak.admin.QuadWriter;
import org.nunatak.admin.StatementReader;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.job.JobResult;
import org.nunatak.admin.job.RunningJob;
import org.nunatak.admin.job.TaskDispatcher;
import org.nunatak.admin.job.Workers;
import org.nunatak.admin.storage.ObjectFormat;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.admin.storage.SharedLocation;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.WorkClass;
import org.nunatak.storage.key.IndexOrder;

/** Exports each range from one of its replicas, as compressed N-Quads. Methods block. */
final class ExportJobs {
  private static final String PLAN_NAME = "_job/plan";
  private static final String SUCCESS_NAME = "_SUCCESS";
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  /** The same on all nodes, because two attempts at a task must cut equal files. */
  private static final int FILE_TEXT_BYTES = 32 << 20;

  /** The approximate CPU time of resolving, formatting and compressing. */
  private static final long NANOS_PER_ROW = 2000;

  record Plan(long jobId, List<Span> spans) {}

  /** Empty {@code graphIds} select all graphs. */
  record Task(SharedLocation location, int number, long position, Span span, long[] graphIds) {}

  /** Has the statements of each selected graph, or one count for all graphs. */
  record Result(long[] statementCounts, long byteCount) {}

  private static final ObjectFormat<Plan> PLAN_FORMAT =
      new ObjectFormat<>(new FileFormat("export-plan", 1), Codecs.of(Plan.class));
  private static final ObjectFormat<Result> RESULT_FORMAT =
      new ObjectFormat<>(new FileFormat("export-result", 1), Codecs.of(Result.class));
  private static final RpcMethod<Task, Result> EXPORT_SPAN =
      RpcMethod.ofBulk("admin.exportSpan", Task.class, Result.class);

  private final AdminService admin;
  private final Gateway gateway;
  private final StorageRoots roots;
  private final TaskDispatcher dispatcher;

  ExportJobs(AdminService admin, StorageRoots roots, TaskDispatcher dispatcher) {
    this.admin = admin;
    this.roots = roots;
    this.dispatcher = dispatcher;
    gateway = admin.getReads().getGateway();
    dispatcher.registerTask(
        EXPORT_SPAN,
        task -> {
          ObjectStore store = roots.openStore(task.location());
          return RESULT_FORMAT.computeIfAbsent(
              store, "_job/" + task.number(), () -> exportSpan(store, task));
        });
  }

  JobResult exportStatements(RunningJob job, JobRequest.Export request) {
    ObjectStore store = roots.openStore(request.location());
    GraphSelection graphs = request.graphs();
    long[] graphIds =
        graphs == null
            ? new long[0]
            : graphs.findGraphIds(gateway.getDictionary(), request.position());
    StoreException refusal =
        new StoreException(
            StoreException.Code.INVALID_INPUT, store + " is not empty; export to a new location");
    Plan plan =
        PLAN_FORMAT.computeIfAbsent(
            store,
            PLAN_NAME,
            () -> {
              if (store.listNames("").stream().anyMatch(name -> !name.equals("_job"))) {
                throw refusal;
              }
              return new Plan(job.getId(), admin.getReads().getRangeSpans(Keyspace.SPO));
            });
    if (plan.jobId() != job.getId()) {
      throw refusal;
    }
    SharedLocation location = new SharedLocation(request.location(), PLAN_NAME);
    List<Task> tasks =
        IntStream.range(0, plan.spans().size())
            .mapToObj(number ->
                new Task(location, number, request.position(), plan.spans().get(number), graphIds))
            .toList();
    List<Result> results =
        dispatcher.runTasks(
            job, EXPORT_SPAN, tasks, task -> new Workers(gateway).listReplicas(task.span()));
    long[] statementCounts = new long[Math.max(1, graphIds.length)];
    Arrays.setAll(
        statementCounts,
        index -> results.stream().mapToLong(result -> result.statementCounts()[index]).sum());
    for (int index = 0; graphs != null && index < graphIds.length; index++) {
      if (statementCounts[index] == 0 && graphIds[index] != IndexOrder.DEFAULT_GRAPH) {
        throw graphs.createEmptyGraphError(index, "");
      }
    }
    store.createObject(SUCCESS_NAME, new byte[0]);
    return new JobResult(
        0,
        gateway.getTimelines().toTimestamp(request.position()),
        Arrays.stream(statementCounts).sum(),
        results.stream().mapToLong(Result::byteCount).sum());
  }

  private Result exportSpan(ObjectStore store, Task task) {
    FileSequence files = new FileSequence(store, task.number());
    QuadWriter writer =
        new QuadWriter(gateway, files, /* bracketsBlankNodes= */ false, Deadline.createUnlimited());
    long[] statementCounts = new long[Math.max(1, task.graphIds().length)];
    admin
        .getStatementReader()
        .readSegments(
            task.position(),
            task.span(),
            segment -> {
              long[] quads = StatementReader.decodeQuads(segment);
              if (task.graphIds().length == 0) {
                statementCounts[0] += quads.length / WIDTH;
              } else {
                quads = GraphRestorer.selectGraphs(quads, task.graphIds(), statementCounts);
              }
              gateway
                  .getBackgroundScheduler()
                  .getAccount(WorkClass.BACKUP)
                  .acquireNanos(quads.length / WIDTH * NANOS_PER_ROW);
              writer.writeQuads(quads, _ -> {});
            });
    writer.flush();
    try {
      files.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return new Result(statementCounts, files.byteCount);
  }

  /**
   * Ends a file at the first line end after {@link #FILE_TEXT_BYTES}, however the text is split
   * into writes.
   */
  private static final class FileSequence extends OutputStream {
    private final ObjectStore store;
    private final int taskNumber;
    private final ByteArrayOutputStream contents = new ByteArrayOutputStream();
    private @Nullable OutputStream compressor;
    private int textByteCount;
    private int fileCount;
    long byteCount;

    FileSequence(ObjectStore store, int taskNumber) {
      this.store = store;
      this.taskNumber = taskNumber;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int start = offset, end = offset + length; start < end; ) {
        int lineEnd = start + Math.max(0, FILE_TEXT_BYTES - textByteCount);
        while (lineEnd < end && bytes[lineEnd] != '\n') {
          lineEnd++;
        }
        int count = Math.min(lineEnd + 1, end) - start;
        if (compressor == null) {
          compressor =
              new GZIPOutputStream(contents, 1 << 16) {
                {
                  def.setLevel(Deflater.BEST_SPEED);
                }
              };
        }
        compressor.write(bytes, start, count);
        textByteCount += count;
        start += count;
        if (lineEnd < end) {
          close();
        }
      }
    }

    /** Stores the current file. */
    @Override
    public void close() throws IOException {
      if (compressor != null) {
        compressor.close();
        store.createObject(
            String.format(Locale.ROOT, "%05d-%05d.nq.gz", taskNumber, fileCount++),
            contents.toByteArray());
        byteCount += contents.size();
        contents.reset();
        compressor = null;
        textByteCount = 0;
      }
    }
  }
}
