package org.nunatak.load.client;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.change.ChangeReport;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.NodeMemory;

/** One loader: sends files to the nodes of a cluster and commits them atomically. */
public final class BulkLoad implements AutoCloseable {
  /**
   * The outcome of a load. The counts cover only this loader.
   *
   * @param statementCount includes duplicates
   * @param earlierStatementCount the statements that the replaced graphs had
   * @param timestamp 0 if the load is held
   * @param heldLoadId 0 unless the load is held
   * @param changes those of the whole commit, if it has replaced a graph that may have had
   *     statements, no loader with a lower shard has replaced one, and a node could tell
   */
  public record Result(
      long timestamp,
      long heldLoadId,
      long statementCount,
      long invalidLineCount,
      int documentCount,
      int replacedGraphCount,
      long earlierStatementCount,
      @Nullable ChangeReport changes) {}

  private final LoadConnection endpoint;
  private final List<InputDocument> documents;
  private final LoadOptions options;
  private final Consumer<String> warningListener;
  private final long partMemoryBytes;
  private final LongConsumer publicationGuard;
  private volatile LoadAttempt attempt;
  private boolean isAborted;

  /** Like the other form, and reads pipes as they are. */
  public BulkLoad(
      LoadConnection endpoint,
      List<String> arguments,
      InputStream standardInput,
      LoadOptions options,
      Consumer<String> warningListener)
      throws IOException {
    this(endpoint, arguments, standardInput, UnaryOperator.identity(), options, warningListener);
  }

  /**
   * Lists the input and contacts the cluster.
   *
   * @param arguments files, directories, or "-" for {@code standardInput}
   * @param pipeWrapper applied to the stream of each argument that is no regular file
   */
  public BulkLoad(
      LoadConnection endpoint,
      List<String> arguments,
      InputStream standardInput,
      UnaryOperator<InputStream> pipeWrapper,
      LoadOptions options,
      Consumer<String> warningListener)
      throws IOException {
    this(
        endpoint,
        InputFiles.listDocuments(arguments, standardInput, pipeWrapper, options, warningListener),
        options,
        NodeMemory.getProcessHeapBytes() / 6,
        _ -> {},
        warningListener);
  }

  private BulkLoad(
      LoadConnection endpoint,
      List<InputDocument> documents,
      LoadOptions options,
      long partMemoryBytes,
      LongConsumer publicationGuard,
      Consumer<String> warningListener) {
    this.endpoint = endpoint;
    this.documents = documents;
    this.options = options;
    this.partMemoryBytes = partMemoryBytes;
    this.publicationGuard = publicationGuard;
    this.warningListener = warningListener;
    attempt = startAttempt(/* reservesGraphs= */ false);
  }

  /**
   * Creates a loader that runs in the node of {@code gateway}, with the rights of an administrator.
   * Needs cluster version 6.
   *
   * @param partMemoryBytes limits the parts in flight
   * @param publicationGuard gets the ID of the load before it can commit. If it throws, nothing
   *     does
   */
  public static BulkLoad createOnNode(
      Gateway gateway,
      String user,
      List<StoredInput> inputs,
      LoadOptions options,
      long partMemoryBytes,
      LongConsumer publicationGuard,
      Consumer<String> warningListener) {
    return new BulkLoad(
        new InternalConnection(gateway, gateway.getNodeId(), user),
        inputs.stream().map(input -> InputDocument.ofStored(input, options)).toList(),
        options,
        partMemoryBytes,
        publicationGuard,
        warningListener);
  }

  /** Throws unless {@code input}, which lacks the extension of an RDF format, has no statements. */
  public static void checkSkippable(StoredInput input) {
    if (SkippedFiles.mayHoldStatements(
        input.getName().substring(input.getName().lastIndexOf('/') + 1), input::openStream)) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "%s may hold statements, but lacks the extension of an RDF format; rename or remove it"
              .formatted(input.getName()));
    }
  }

  private LoadAttempt startAttempt(boolean reservesGraphs) {
    return new LoadAttempt(
        endpoint,
        documents,
        options,
        reservesGraphs,
        partMemoryBytes,
        publicationGuard,
        warningListener);
  }

  /**
   * Returns once the load is durable and visible, or held. After a failure other than {@code
   * TIMEOUT}, nothing is.
   */
  public Result run() throws InterruptedException {
    try {
      return attempt.run();
    } catch (StoreException failure) {
      if (failure.getCode() != StoreException.Code.CONFLICT || !startReservingAttempt()) {
        throw failure;
      }
    }
    return attempt.run();
  }

  /** Returns the changes of the load's commit, or null if no node can tell. */
  public @Nullable ChangeReport countChanges(Result result) {
    return result.changes() != null ? result.changes() : attempt.countChanges(result.timestamp());
  }

  /** Returns whether the load can be repeated. */
  private synchronized boolean startReservingAttempt() {
    if (isAborted
        || options.membership() != null
        || !documents.stream().allMatch(InputDocument::isRepeatable)) {
      return false;
    }
    warningListener.accept("a replaced graph was changed; loading again while its writers wait");
    attempt.close();
    attempt = startAttempt(/* reservesGraphs= */ true);
    return true;
  }

  /** Aborts the load from another thread, unless it is committed. */
  public synchronized AbortOutcome abort(String reason) {
    isAborted = true;
    return attempt.abort(reason);
  }

  /** Thread-safe. */
  public LoadProgress getProgress() {
    return attempt.getProgress();
  }

  @Override
  public void close() throws IOException {
    attempt.close();
    for (InputDocument document : documents) {
      document.close();
    }
  }
}
