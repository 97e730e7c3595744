package org.nunatak.admin.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
import org.nunatak.runtime.Since;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.WorkClass;
import org.nunatak.storage.key.IndexOrder;

/** Exports each range from one of its replicas, as compressed N-Quads. Methods block. */
final class ExportJobs {
  private static final String JOB_DIRECTORY = "_job/";
  private static final String PLAN_NAME = JOB_DIRECTORY + "plan";
  private static final String PROBE_PREFIX = JOB_DIRECTORY + "probe-";
  private static final String SUCCESS_NAME = "_SUCCESS";
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  /** The approximate CPU time of resolving, formatting and compressing. */
  private static final long NANOS_PER_ROW = 2000;

  /** For {@code usesDependentWrites}, see {@link ObjectStore#probeDependentWrites}. */
  record Plan(long jobId, List<Span> spans, @Since(5) boolean usesDependentWrites) {}

  /** Empty {@code graphIds} select all graphs. */
  record Task(
      SharedLocation location,
      int number,
      long position,
      Span span,
      long[] graphIds,
      @Since(5) boolean usesDependentWrites) {}

  /**
   * What a task has stored.
   *
   * @param statementCounts those of each selected graph, or one count for all graphs
   * @param fileCount 0 before cluster version 5
   */
  record Result(long[] statementCounts, long byteCount, @Since(5) int fileCount) {}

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
  private final JobMarkers markers;

  ExportJobs(AdminService admin, StorageRoots roots, TaskDispatcher dispatcher) {
    this.admin = admin;
    this.roots = roots;
    this.dispatcher = dispatcher;
    gateway = admin.getReads().getGateway();
    markers = new JobMarkers(gateway, roots);
    dispatcher.registerTask(
        EXPORT_SPAN,
        task -> {
          ObjectStore store = roots.openStore(task.location());
          return RESULT_FORMAT.computeIfAbsent(
              store,
              task.location().markerName() + "-" + task.number(),
              () -> exportSpan(store, task));
        });
  }

  /** Leaves a location that is in use unchanged. The job then fails. */
  void createMarker(String location, long jobId) {
    if (!isUsed(roots.openStore(location))) {
      markers.createMarker(location, JOB_DIRECTORY, jobId);
    }
  }

  JobResult exportStatements(RunningJob job, JobRequest.Export request) {
    SharedLocation location = findLocation(job, request);
    ObjectStore store = roots.openStore(location);
    GraphSelection graphs = request.graphs();
    long[] graphIds =
        graphs == null
            ? new long[0]
            : graphs.findGraphIds(gateway.getDictionary(), request.position());
    Plan plan =
        PLAN_FORMAT.computeIfAbsent(
            store,
            PLAN_NAME,
            () -> {
              if (isUsed(store)) {
                throw createRefusal(store);
              }

              return new Plan(
                  job.getId(),
                  admin.getReads().getRangeSpans(Keyspace.SPO),
                  store.probeDependentWrites(PROBE_PREFIX));
            });
    if (plan.jobId() != job.getId()) {
      throw createRefusal(store);
    }
    List<Task> tasks =
        IntStream.range(0, plan.spans().size())
            .mapToObj(number ->
                new Task(
                    location,
                    number,
                    request.position(),
                    plan.spans().get(number),
                    graphIds,
                    plan.usesDependentWrites()))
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
    byte[] fileList = checkFileNames(store, results).getBytes(StandardCharsets.US_ASCII);
    JobResult result =
        new JobResult(
            0,
            gateway.getTimelines().toTimestamp(request.position()),
            Arrays.stream(statementCounts).sum(),
            results.stream().mapToLong(Result::byteCount).sum());
    boolean usesCopy = plan.usesDependentWrites() || store.probeCopies(PROBE_PREFIX);
    job.beginCompletion(result);
    if (usesCopy) {
      store.createThroughCopy(SUCCESS_NAME, JOB_DIRECTORY + job.getId() + ".end", fileList);
    } else {
      store.createObject(SUCCESS_NAME, fileList);
    }
    return result;
  }

  private SharedLocation findLocation(RunningJob job, JobRequest.Export request) {
    try {
      return markers.findLocation(job, JOB_DIRECTORY, PLAN_NAME);
    } catch (StoreException failure) {
      // A job that has no marker, because its location was in use, has planned no task.
      if (failure.isTransient() && job.getState().tasks().plannedCount() == 0) {
        ObjectStore store = roots.openStore(request.location());
        if (isUsed(store) && !store.hasObject(PLAN_NAME)) {
          throw createRefusal(store);
        }
      }
      throw failure;
    }
  }

  private static boolean isUsed(ObjectStore store) {
    return store.listNames("").stream().anyMatch(name -> !JOB_DIRECTORY.equals(name + "/"));
  }

  private static StoreException createRefusal(ObjectStore store) {
    return new StoreException(
        StoreException.Code.INVALID_INPUT, store + " is not empty; export to a new location");
  }

  /** Returns the names of the files of {@code results}, one per line. Fails if there are others. */
  private static String checkFileNames(ObjectStore store, List<Result> results) {
    Set<String> names = new TreeSet<>(store.listNames(""));
    names.removeIf(name -> !name.endsWith(ExportFiles.EXTENSION));
    String fileList = names.stream().map(name -> name + "\n").collect(Collectors.joining());
    for (int taskNumber = 0; taskNumber < results.size(); taskNumber++) {
      Result result = results.get(taskNumber);
      boolean hasCount = result.fileCount() > 0 || result.byteCount() == 0;
      int fileCount = 0;
      while ((!hasCount || fileCount < result.fileCount())
          && names.remove(ExportFiles.formatName(taskNumber, fileCount))) {
        fileCount++;
      }
      if (fileCount < (hasCount ? result.fileCount() : 1)) {
        throw new StoreException(
            StoreException.Code.UNAVAILABLE,
            "%s lacks %s, which the job has stored"
                .formatted(store, ExportFiles.formatName(taskNumber, fileCount)));
      }
    }
    if (!names.isEmpty()) {
      throw ExportFiles.createForeignFileError(store, names.iterator().next());
    }
    return fileList;
  }

  /** Selects requests that fail after the location was emptied, if the storage has such. */
  private static ExportFiles.ObjectCreator selectCreator(ObjectStore store, Task task) {
    String markerName = task.location().markerName();
    if (task.usesDependentWrites()) {
      return (name, file) ->
          store.createOverPlaceholder(
              name,
              () -> ExportFiles.createPlaceholder(markerName),
              storedFile -> ExportFiles.isPlaceholder(markerName, storedFile),
              file);
    }
    // A copy doubles the stored bytes, but needs no If-Match.
    return store.probeCopies(PROBE_PREFIX)
        ? (name, file) -> store.createThroughCopy(name, markerName + "-" + name + ".source", file)
        : store::createObject;
  }

  private Result exportSpan(ObjectStore store, Task task) {
    ExportFiles files = new ExportFiles(store, task.number(), selectCreator(store, task));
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
    return new Result(statementCounts, files.getByteCount(), files.getFileCount());
  }
}
