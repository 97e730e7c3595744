package org.nunatak.admin;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.nunatak.storage.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.XsdType;

/** Writes quads of term IDs as N-Quads lines. Output failures are thrown unchecked. */
final class QuadWriter {
  private static final int BATCH_QUAD_COUNT = 1024;
  private static final int FLUSH_BYTES = 64 << 10;

  private final TermDictionary dictionary;
  private final OutputStream output;
  private final TermBatchBuilder buffer = new TermBatchBuilder();

  QuadWriter(TermDictionary dictionary, OutputStream output) {
    this.dictionary = dictionary;
    this.output = output;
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
            writeTerm(terms.data(), terms.getStart(index + column), terms.getEnd(index + column));
          }
        }
        buffer.appendByte('.').appendByte('\n').finishTerm();
        if (buffer.getSizeInBytes() >= FLUSH_BYTES) {
          flush();
        }
      }
    }
  }

  void writeAscii(String text) {
    text.chars().forEach(buffer::appendByte);
  }

  /** Passes the buffered text to the output stream. */
  void flush() {
    try {
      output.write(buffer.getData(), 0, buffer.getEnd(buffer.finishTerm()));
      buffer.clear();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void writeTerm(byte[] data, int start, int end) {
    int textEnd = TermBytes.getTextEnd(data, start, end);
    switch (data[start]) {
      case TermBytes.IRI -> writeIri(data, start + 1, end);
      case TermBytes.BLANK ->
          buffer.appendByte('_').appendByte(':').appendBytes(data, start + 1, end);
      case TermBytes.STRING -> writeString(data, start + 1, end);
      case TermBytes.LANGUAGE_STRING -> {
        writeString(data, start + 1, textEnd);
        buffer.appendByte('@').appendBytes(data, textEnd + 1, end);
      }
      default -> {
        writeString(data, start + 1, textEnd);
        writeAscii("^^");
        XsdType type = XsdType.fromTypeByte(data[start]);
        if (type == null) {
          writeIri(data, textEnd + 1, end);
        } else {
          writeIri(type.getIriBytes(), 0, type.getIriBytes().length);
        }
      }
    }
    buffer.appendByte(' ');
  }

  private void writeIri(byte[] data, int start, int end) {
    buffer.appendByte('<');
    for (int i = start; i < end; i++) {
      if (data[i] >= 0 && (data[i] <= ' ' || "<>\"{}|^`\\".indexOf(data[i]) >= 0)) {
        writeAscii("\\u%04X".formatted(data[i]));
      } else {
        buffer.appendByte(data[i]);
      }
    }
    buffer.appendByte('>');
  }

  private void writeString(byte[] data, int start, int end) {
    buffer.appendByte('"');
    for (int i = start; i < end; i++) {
      switch (data[i]) {
        case '\n' -> writeAscii("\\n");
        case '\r' -> writeAscii("\\r");
        case '"', '\\' -> buffer.appendByte('\\').appendByte(data[i]);
        default -> buffer.appendByte(data[i]);
      }
    }
    buffer.appendByte('"');
  }
}
