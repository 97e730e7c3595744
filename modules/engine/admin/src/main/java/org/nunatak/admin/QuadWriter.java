package org.nunatak.admin;

import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.nunatak.sparql.results.NTriplesOutput;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermDictionary;

/** Writes quads of term IDs as N-Quads lines. Output failures are thrown unchecked. */
final class QuadWriter {
  private static final int BATCH_QUAD_COUNT = 1024;
  private static final byte[] SEPARATOR = {' '};
  private static final byte[] LINE_END = {'.', '\n'};

  private final TermDictionary dictionary;
  private final NTriplesOutput output;
  private final boolean bracketsBlankNodes;

  /** With {@code bracketsBlankNodes}, blank nodes have the form {@code <_:label>} of RDF Patch. */
  QuadWriter(TermDictionary dictionary, OutputStream stream, boolean bracketsBlankNodes) {
    this.bracketsBlankNodes = bracketsBlankNodes;
    this.dictionary = dictionary;
    output = new NTriplesOutput(stream);
  }

  /** Writes {@code quads}, and calls {@code prefixWriter} with each one's index before its line. */
  void writeQuads(long[] quads, IntConsumer prefixWriter) {
    int batchLength = BATCH_QUAD_COUNT * IndexOrder.COLUMN_COUNT;
    for (int start = 0; start < quads.length; start += batchLength) {
      long[] ids = Arrays.copyOfRange(quads, start, Math.min(quads.length, start + batchLength));
      TermBatch terms = dictionary.getTerms(ids, ids.length);
      for (int index = 0; index < ids.length; index += IndexOrder.COLUMN_COUNT) {
        prefixWriter.accept((start + index) / IndexOrder.COLUMN_COUNT);
        for (int column = 0; column < IndexOrder.COLUMN_COUNT; column++) {
          if (ids[index + column] != IndexOrder.DEFAULT_GRAPH) {
            writeTerm(terms, index + column);
            output.writeBytes(SEPARATOR);
          }
        }
        output.writeBytes(LINE_END);
      }
    }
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
  void flush() {
    output.drainBuffer();
  }
}
