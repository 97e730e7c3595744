package org.nunatak.sparql.evaluation;

import com.google.common.hash.Hashing;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.query.ARQ;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.resultset.ResultSetLang;
import org.apache.jena.riot.rowset.RowSetReaderRegistry;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.engine.binding.BindingBuilder;
import org.apache.jena.sparql.exec.RowSet;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.BlankNodeLabels;
import org.nunatak.load.parse.LoadableTerms;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.HeapReservation;

/** Parses one SERVICE response in parts, and reserves the memory of each as its bytes are read. */
final class SolutionReader {
  private static final int PART_HEAP_BYTES = 2 << 20;

  /** The parser's buffer, the strings and nodes, and their term bytes. */
  private static final long HEAP_BYTES_PER_BYTE = 8;

  /** The JSON parser builds a tree of each solution, with an object for each bracket or comma. */
  private static final long HEAP_BYTES_PER_JSON_DELIMITER = 128;

  private final String url;
  private final InputStream content;
  private final HeapReservation reservation;

  /** Labels are scoped to the response, so they must not match stored blank nodes. */
  private final String labelPrefix =
      new String(BlankNodeLabels.createLabel(), StandardCharsets.UTF_8);

  private long partHeapBytes;
  private @Nullable StoreException memoryFailure;

  SolutionReader(String url, InputStream content, HeapReservation reservation) {
    this.url = url;
    this.content = content;
    this.reservation = reservation;
  }

  /**
   * The JSON parser also accepts comments, single quotes and semicolons. Double quotes therefore
   * identify the strings only if {@code isStrictJson}.
   */
  void readSolutions(Lang format, boolean isStrictJson, Consumer<List<Binding>> consumer) {
    // With the labels as given, the parser keeps no map of them.
    RowSet rows =
        runParser(() ->
            RowSetReaderRegistry.createReader(format)
                .read(
                    new ReservingInput(format.equals(ResultSetLang.RS_JSON), isStrictJson),
                    ARQ.getContext().copy().set(ARQ.inputGraphBNodeLabels, true)));
    while (runParser(rows::hasNext)) {
      consumer.accept(runParser(() -> readPart(rows)));
      releasePart();
    }
  }

  /** Reads the whole response, and throws if it has anything but a result. */
  void checkDocument(Lang format) {
    runParser(() -> {
      if (format.equals(ResultSetLang.RS_JSON)) {
        ResultDocumentCheck.checkJson(content);
      } else {
        ResultDocumentCheck.checkXml(new ReservingInput(false, false), this::releasePart);
      }
      return true;
    });
  }

  private void releasePart() {
    reservation.releaseBytes(partHeapBytes);
    partHeapBytes = 0;
  }

  private List<Binding> readPart(RowSet rows) {
    List<Binding> solutions = new ArrayList<>();
    do {
      BindingBuilder solution = BindingBuilder.create();
      rows.next().forEach((variable, node) -> solution.add(variable, convertNode(node)));
      solutions.add(solution.build());
    } while (partHeapBytes < PART_HEAP_BYTES && rows.hasNext());
    return solutions;
  }

  private Node convertNode(Node node) {
    if (node.isBlank()) {
      return NodeFactory.createBlankNode(
          labelPrefix + Hashing.murmur3_128().hashUnencodedChars(node.getBlankNodeLabel()));
    }
    LoadableTerms.checkNode(node);
    return node;
  }

  private <T> T runParser(Supplier<T> step) {
    try {
      return step.get();
    } catch (RuntimeException exception) {
      // The JSON and XML readers throw several unrelated exception types, and wrap others.
      throw memoryFailure != null
          ? memoryFailure
          : RemoteClient.createFailure(url, "invalid result: " + exception.getMessage());
    }
  }

  private final class ReservingInput extends FilterInputStream {
    private final boolean isJson;
    private final boolean isStrictJson;
    private boolean isInString;
    private boolean isEscaped;

    ReservingInput(boolean isJson, boolean isStrictJson) {
      super(content);
      this.isJson = isJson;
      this.isStrictJson = isStrictJson;
    }

    @Override
    public int read() throws IOException {
      int value = super.read();
      reserveHeap(measureByte(value));
      return value;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      int byteCount = super.read(target, offset, length);
      long heapBytes = 0;
      for (int index = 0; index < byteCount; index++) {
        heapBytes += measureByte(target[offset + index]);
      }
      reserveHeap(heapBytes);
      return byteCount;
    }

    /** Returns the heap that the next byte of the response needs. */
    private long measureByte(int value) {
      isInString ^= isStrictJson && value == '"' && !isEscaped;
      isEscaped = value == '\\' && !isEscaped;
      boolean isDelimiter =
          isJson && !isInString && (value == '{' || value == '[' || value == ',' || value == ';');
      return isDelimiter ? HEAP_BYTES_PER_JSON_DELIMITER : HEAP_BYTES_PER_BYTE;
    }

    private void reserveHeap(long heapBytes) {
      try {
        reservation.reserveBytes(heapBytes);
      } catch (StoreException failure) {
        memoryFailure = failure;
        throw failure;
      }
      partHeapBytes += heapBytes;
    }
  }
}
