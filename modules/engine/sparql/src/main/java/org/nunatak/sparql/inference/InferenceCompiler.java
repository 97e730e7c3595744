package org.nunatak.sparql.inference;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.List;
import org.apache.jena.graph.Node;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.query.ReadRecorder;
import org.nunatak.query.algebra.CompilationDeadline;
import org.nunatak.query.algebra.SchemaSource;
import org.nunatak.query.algebra.SchemaSource.Relation;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.AccountedCache;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.sparql.RequestOptions;
import org.nunatak.sparql.ResponseSink;
import org.nunatak.sparql.evaluation.QueryRunner;
import org.nunatak.sparql.evaluation.QueryShape;
import org.nunatak.term.TermNodes;

/** Compiles queries for the schema of their snapshot, and caches the results. Thread-safe. */
public final class InferenceCompiler {
  /** Runs a compiled query. */
  @FunctionalInterface
  public interface ResultWriter {
    void writeResult(QueryShape shape, RequestOptions options, ResponseSink sink);
  }

  /** Passes a result on only if {@code lookup} confirms its candidate. */
  private record GuardedSink(ResponseSink sink, SchemaCache.Lookup lookup) implements ResponseSink {
    @Override
    public boolean isForSpreadsheets() {
      return sink.isForSpreadsheets();
    }

    @Override
    public void write(byte[] data, int length, boolean last) {
      if (!lookup.awaitConfirmation()) {
        throw new StoreException(
            StoreException.Code.CANCELLED, "the cached schema is not that of the snapshot");
      }
      sink.write(data, length, last);
    }
  }

  private static final int HEAP_DIVISOR = 32;

  /**
   * The list elements, the multimap entry and the table row that one term of a lookup can become.
   */
  private static final long BYTES_PER_LOOKUP_TERM = 128;

  /** Shapes are compared by identity. */
  private record Key(QueryShape shape, long schemaId) {}

  private record Entry(QueryShape shape, long sizeBytes) {}

  private final QueryRunner runner;
  private final SchemaCache schemas;
  private final AccountedCache<Key, Entry> shapes;

  public InferenceCompiler(QueryRunner runner) {
    this.runner = runner;
    schemas = new SchemaCache(runner.getGateway());
    NodeMemory memory = runner.getGateway().getMemory();
    shapes =
        new AccountedCache<>(
            memory,
            "query shapes with inference",
            memory.getHeapBytes() / HEAP_DIVISOR,
            (_, entry) -> entry.sizeBytes);
  }

  /** Returns how often this node has read a schema. */
  public long getSchemaReadCount() {
    return schemas.getReadCount();
  }

  /**
   * Has {@code writer} run {@code shape} with inference. A shape that is compiled for the cached
   * schema runs while the replicas confirm that schema, and its first write waits for them. The
   * schema is among the reads that {@code recorder} receives.
   */
  public void writeResult(
      QueryShape shape,
      Snapshot snapshot,
      RequestOptions options,
      @Nullable ReadRecorder recorder,
      ResponseSink sink,
      ResultWriter writer) {
    SchemaCache.Lookup lookup = startLookup(snapshot, options);
    Schema candidate = lookup.getCandidate();
    // A call of another endpoint cannot be withheld like a result.
    Entry predicted =
        candidate == null || shape.hasService()
            ? null
            : shapes.findValue(new Key(shape, candidate.getId()));
    if (predicted != null) {
      requireNonNull(candidate).recordReads(recorder);
      Deadline deadline = options.deadline().createChild();
      lookup.cancelUnlessConfirmed(deadline);
      try {
        writer.writeResult(
            predicted.shape,
            options.withSnapshot(snapshot.getTimestamp(), deadline),
            new GuardedSink(sink, lookup));
        return;
      } catch (RuntimeException failure) {
        if (lookup.awaitConfirmation()) {
          throw failure;
        }
      }
    }
    // The cache may be too small for the compiled shape, so the request accounts for it to its end.
    try (MemoryAccount memory = openAccount(options)) {
      writer.writeResult(
          compileShape(shape, snapshot, options, lookup, recorder, memory), options, sink);
    }
  }

  private SchemaCache.Lookup startLookup(Snapshot snapshot, RequestOptions options) {
    return schemas.startLookup(
        options.access().readable(), snapshot.getTimestamp(), options.deadline());
  }

  /** Returns {@code shape} with inference, for the user of {@code options} at {@code snapshot}. */
  public QueryShape compileShape(QueryShape shape, Snapshot snapshot, RequestOptions options) {
    try (MemoryAccount memory = openAccount(options)) {
      return compileShape(shape, snapshot, options, startLookup(snapshot, options), null, memory);
    }
  }

  /**
   * Like {@link #compileShape}, with a schema that no cache holds. {@code memory} accounts for the
   * result.
   */
  public QueryShape compilePreview(
      QueryShape shape, Snapshot preview, RequestOptions options, MemoryAccount memory) {
    SchemaReader reader = new SchemaReader(runner.createEvaluation(preview, options), memory);
    Schema schema = schemas.readSchema(reader, preview.getTimestamp(), options.deadline());
    return CompilationDeadline.runTask(
        options.deadline(),
        () -> shape.addInference(createSource(schema, reader, memory), runner.getEngine()));
  }

  private static MemoryAccount openAccount(RequestOptions options) {
    return options.deadline().getMemory().openChild("its schema");
  }

  private QueryShape compileShape(
      QueryShape shape,
      Snapshot snapshot,
      RequestOptions options,
      SchemaCache.Lookup lookup,
      @Nullable ReadRecorder recorder,
      MemoryAccount memory) {
    Deadline deadline = options.deadline();
    SchemaReader reader = new SchemaReader(runner.createEvaluation(snapshot, options), memory);
    Schema schema = lookup.awaitSchema(reader);
    schema.recordReads(recorder);
    return shapes.getValue(
            new Key(shape, schema.getId()),
            () -> {
              long schemaBytes = memory.getUsedBytes();
              SchemaSource source = createSource(schema, reader, memory);
              QueryShape compiled =
                  CompilationDeadline.runTask(
                      deadline, () -> shape.addInference(source, runner.getEngine()));
              return new Entry(
                  compiled, memory.getUsedBytes() - schemaBytes + compiled.estimateSizeBytes());
            })
        .shape;
  }

  /** Each lookup is answered once, since a second read could return another order. */
  private static SchemaSource createSource(
      Schema schema, SchemaReader reader, MemoryAccount memory) {
    Table<Relation, List<Node>, List<Node>> answers = HashBasedTable.create();
    return (relation, arguments) -> {
      List<Node> terms =
          answers
              .row(relation)
              .computeIfAbsent(
                  arguments,
                  _ -> {
                    List<Node> results = schema.findTerms(relation, arguments, reader);
                    // The compiled query keeps the encoded terms of each lookup.
                    memory.reserveBytes(
                        results.stream().mapToLong(node -> TermNodes.toBytes(node).length).sum());
                    return results;
                  });
      memory.reserveBytes(BYTES_PER_LOOKUP_TERM * (1 + terms.size()));
      return terms;
    };
  }
}
