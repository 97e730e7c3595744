package org.nunatak.admin;

import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.IntConsumer;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.HeapReservation;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.runtime.memory.RequestAccount;
import org.nunatak.sparql.results.NTriplesOutput;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermPartReader;

/** Writes quads of term IDs as N-Quads lines. Output failures are thrown unchecked. */
public final class QuadWriter {
  private static final int BATCH_QUAD_COUNT = 1024;

  /** A refusal would discard an export that may have run for hours, so it waits for memory. */
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(5);

  private static final byte[] SEPARATOR = {' '};
  private static final byte[] LINE_END = {'.', '\n'};

  private final TermDictionary dictionary;
  private final NodeMemory memory;
  private final NTriplesOutput output;
  private final boolean bracketsBlankNodes;
  private final Deadline deadline;

  /** With {@code bracketsBlankNodes}, blank nodes have the form {@code <_:label>} of RDF Patch. */
  public QuadWriter(
      Gateway gateway, OutputStream stream, boolean bracketsBlankNodes, Deadline deadline) {
    this.deadline = deadline;
    deadline.preventShedding();
    this.bracketsBlankNodes = bracketsBlankNodes;
    dictionary = new RequestDictionary(gateway.getTermResolver(), deadline);
    memory = gateway.getMemory();
    output = new NTriplesOutput(stream);
  }

  /** Writes {@code quads}, and calls {@code prefixWriter} with each one's index before its line. */
  public void writeQuads(long[] quads, IntConsumer prefixWriter) {
    // A separate account, so that the other reservations of the request keep their wait timeout.
    RequestAccount account = memory.openRequest(deadline.getMemory().getUser().getName());
    account.setWaitTimeout(STALL_TIMEOUT);
    Deadline stepDeadline = Deadline.startRequest(deadline.getRemaining(), account);
    account.setDeadline(deadline);
    try (account;
        HeapReservation reservation = new HeapReservation(stepDeadline)) {
      TermPartReader reader = new TermPartReader(dictionary, reservation);
      for (int start = 0; start < quads.length; ) {
        int end = Math.min(quads.length, start + BATCH_QUAD_COUNT * IndexOrder.COLUMN_COUNT);
        start += writeCells(quads, start, reader.readPart(quads, start, end, 1), prefixWriter);
      }
    }
  }

  /**
   * Writes {@code terms}, the cells of {@code quads} from {@code start}, and returns their count.
   */
  private int writeCells(long[] quads, int start, TermBatch terms, IntConsumer prefixWriter) {
    for (int index = 0; index < terms.getCount(); index++) {
      int cell = start + index;
      int column = cell % IndexOrder.COLUMN_COUNT;
      if (column == 0) {
        prefixWriter.accept(cell / IndexOrder.COLUMN_COUNT);
      }
      if (quads[cell] != IndexOrder.DEFAULT_GRAPH) {
        writeTerm(terms, index);
        output.writeBytes(SEPARATOR);
      }
      if (column == IndexOrder.COLUMN_COUNT - 1) {
        output.writeBytes(LINE_END);
      }
    }
    return terms.getCount();
  }

  void writeTerm(TermBatch terms, int index) {
    if (bracketsBlankNodes && terms.data()[terms.getStart(index)] == TermBytes.BLANK) {
      writeAscii("<");
      output.writeTerm(terms, index);
      writeAscii(">");
    } else {
      output.writeTerm(terms, index);
    }
  }

  void writeAscii(String text) {
    output.writeBytes(text.getBytes(StandardCharsets.US_ASCII));
  }

  /** Passes the buffered text to the stream. */
  public void flush() {
    output.drainBuffer();
  }
}
