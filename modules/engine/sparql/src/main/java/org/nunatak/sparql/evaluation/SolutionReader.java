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
import org.apache.jena.riot.rowset.RowSetReaderRegistry;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.engine.binding.BindingBuilder;
import org.apache.jena.sparql.exec.RowSet;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.BlankNodeLabels;
import org.nunatak.load.parse.LoadableTerms;
import org.nunatak.runtime.HeapReservation;
import org.nunatak.runtime.StoreException;

/** Parses one SERVICE response in parts, and reserves the memory of each as its bytes are read. */
final class SolutionReader {
  private static final int PART_BYTES = 256 << 10;

  /** The parser's buffer, the strings and nodes, and their term bytes. */
  private static final long HEAP_BYTES_PER_BYTE = 8;

  private final String url;
  private final InputStream content;
  private final HeapReservation reservation;

  /** Labels are scoped to the response, so they must not match stored blank nodes. */
  private final String labelPrefix =
      new String(BlankNodeLabels.createLabel(), StandardCharsets.UTF_8);

  private long partByteCount;
  private @Nullable StoreException memoryFailure;

  SolutionReader(String url, InputStream content, HeapReservation reservation) {
    this.url = url;
    this.content = content;
    this.reservation = reservation;
  }

  void readSolutions(Lang format, Consumer<List<Binding>> consumer) {
    // With the labels as given, the parser keeps no map of them.
    RowSet rows =
        runParser(() ->
            RowSetReaderRegistry.createReader(format)
                .read(
                    new ReservingInput(),
                    ARQ.getContext().copy().set(ARQ.inputGraphBNodeLabels, true)));
    while (runParser(rows::hasNext)) {
      consumer.accept(runParser(() -> readPart(rows)));
      reservation.releaseBytes(HEAP_BYTES_PER_BYTE * partByteCount);
      partByteCount = 0;
    }
  }

  private List<Binding> readPart(RowSet rows) {
    List<Binding> solutions = new ArrayList<>();
    do {
      BindingBuilder solution = BindingBuilder.create();
      rows.next().forEach((variable, node) -> solution.add(variable, convertNode(node)));
      solutions.add(solution.build());
    } while (partByteCount < PART_BYTES && rows.hasNext());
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
    ReservingInput() {
      super(content);
    }

    @Override
    public int read() throws IOException {
      reserveInput(1);
      return super.read();
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      int byteCount = super.read(target, offset, length);
      reserveInput(Math.max(0, byteCount));
      return byteCount;
    }

    private void reserveInput(int byteCount) {
      try {
        reservation.reserveBytes(HEAP_BYTES_PER_BYTE * byteCount);
      } catch (StoreException failure) {
        memoryFailure = failure;
        throw failure;
      }
      partByteCount += byteCount;
    }
  }
}
