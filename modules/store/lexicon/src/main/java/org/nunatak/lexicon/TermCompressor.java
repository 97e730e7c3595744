package org.nunatak.lexicon;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

/**
 * Compresses single terms for a cache, with symbol tables that it trains on a sample of them. An
 * encoded term starts with the index of its tables, so it stays readable. Thread-safe.
 */
public final class TermCompressor {
  private static final int SAMPLE_COUNT = 2048;
  private static final int MAX_SAMPLE_LENGTH = 256;

  /** The first byte of a term that is stored as it is. */
  private static final byte UNCOMPRESSED = -1;

  /** All tables so far, and the encoders of the last ones. */
  private record State(
      List<SymbolTables> tables, SymbolTable.Encoder resources, SymbolTable.Encoder literals) {}

  private volatile @Nullable State state;

  // Guarded by this.
  private final List<byte[]> samples = new ArrayList<>();
  private final Random random = new Random(0);
  private long termCount;

  /** Samples {@code terms}. Trains, for some milliseconds, whenever their total has doubled. */
  public synchronized void sampleTerms(TermBatch terms) {
    for (int index = 0; index < terms.getCount(); index++) {
      if (terms.isUnbound(index)) {
        continue;
      }
      long sampleIndex = random.nextLong(++termCount);
      if (sampleIndex < SAMPLE_COUNT) {
        int start = terms.getStart(index);
        int end = Math.min(terms.getEnd(index), start + MAX_SAMPLE_LENGTH);
        byte[] sample = Arrays.copyOfRange(terms.data(), start, end);
        if (samples.size() < SAMPLE_COUNT) {
          samples.add((int) sampleIndex, sample);
        } else {
          samples.set((int) sampleIndex, sample);
        }
      }
      if (termCount >= SAMPLE_COUNT / 2 && Long.bitCount(termCount) == 1) {
        trainTables();
      }
    }
  }

  /** Returns the encoded form of the bound term at {@code index}. */
  public byte[] encodeTerm(TermBatch terms, int index) {
    int start = terms.getStart(index);
    int length = terms.getEnd(index) - start;
    ByteSink output = new ByteSink(1 + 2 * length);
    output.length = 1;
    State current = state;
    if (current != null) {
      boolean isLiteral = SymbolTables.isLiteral(terms.data()[start]);
      output.bytes[0] = (byte) (2 * (current.tables().size() - 1) + (isLiteral ? 1 : 0));
      (isLiteral ? current.literals() : current.resources())
          .encode(terms.data(), start, start + length, output);
    }
    if (current == null || output.length > length) {
      output.bytes[0] = UNCOMPRESSED;
      output.length = 1;
      output.append(terms.data(), start, length);
    }
    return Arrays.copyOf(output.bytes, output.length);
  }

  /** Appends a result of {@link #encodeTerm} to the unfinished term, and returns its length. */
  public int decodeTerm(byte[] encoded, TermBatchBuilder target) {
    if (encoded[0] == UNCOMPRESSED) {
      target.appendBytes(encoded, 1, encoded.length);
      return encoded.length - 1;
    }
    ByteSink output = new ByteSink(SymbolTable.MAX_SYMBOL_LENGTH * encoded.length);
    requireNonNull(state)
        .tables()
        .get(encoded[0] / 2)
        .getTable(encoded[0] % 2 == 1)
        .decode(Arrays.copyOfRange(encoded, 1, encoded.length), encoded.length - 1, output);
    target.appendBytes(output.bytes, 0, output.length);
    return output.length;
  }

  private void trainTables() {
    State current = state;
    List<SymbolTables> tables = new ArrayList<>(current == null ? List.of() : current.tables());
    SymbolTables trained =
        (tables.isEmpty() ? SymbolTables.EMPTY : tables.getLast()).adaptTo(samples);
    tables.add(trained);
    state =
        new State(tables, trained.resources().createEncoder(), trained.literals().createEncoder());
  }
}
