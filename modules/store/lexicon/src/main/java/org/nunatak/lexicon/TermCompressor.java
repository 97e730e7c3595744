package org.nunatak.lexicon;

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

  /** See {@link TermCompressor#decodeTerm}. */
  public interface Decoder {
    int decodeTerm(byte[] encoded, TermBatchBuilder target);
  }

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
        byte[] sample = copySample(terms, index);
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

  /** Returns a compressor with tables for exactly {@code terms}, which must all be bound. */
  public static TermCompressor createTrained(TermBatch terms) {
    TermCompressor compressor = new TermCompressor();
    int stride = Math.ceilDiv(terms.getCount(), SAMPLE_COUNT / 2);
    for (int index = 0; index < terms.getCount(); index += stride) {
      // Rows repeat their kinds of terms with a period, which a fixed stride could match.
      int offset = compressor.random.nextInt(Math.min(stride, terms.getCount() - index));
      compressor.samples.add(copySample(terms, index + offset));
    }
    compressor.trainTables();
    return compressor;
  }

  private static byte[] copySample(TermBatch terms, int index) {
    int start = terms.getStart(index);
    return Arrays.copyOfRange(
        terms.data(), start, Math.min(terms.getEnd(index), start + MAX_SAMPLE_LENGTH));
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
    return decodeWithTables(listTables(), encoded, target);
  }

  /** Returns {@link #decodeTerm} for the terms encoded so far. It retains only their tables. */
  public Decoder createDecoder() {
    List<SymbolTables> tables = listTables();
    return (encoded, target) -> decodeWithTables(tables, encoded, target);
  }

  private List<SymbolTables> listTables() {
    State current = state;
    return current == null ? List.of() : current.tables();
  }

  private static int decodeWithTables(
      List<SymbolTables> tables, byte[] encoded, TermBatchBuilder target) {
    if (encoded[0] == UNCOMPRESSED) {
      target.appendBytes(encoded, 1, encoded.length);
      return encoded.length - 1;
    }
    ByteSink output = new ByteSink(SymbolTable.MAX_SYMBOL_LENGTH * encoded.length);
    tables
        .get(encoded[0] / 2)
        .getTable(encoded[0] % 2 == 1)
        .decode(Arrays.copyOfRange(encoded, 1, encoded.length), encoded.length - 1, output);
    target.appendBytes(output.bytes, 0, output.length);
    return output.length;
  }

  private void trainTables() {
    List<SymbolTables> tables = new ArrayList<>(listTables());
    SymbolTables trained =
        (tables.isEmpty() ? SymbolTables.EMPTY : tables.getLast()).adaptTo(samples);
    tables.add(trained);
    state =
        new State(tables, trained.resources().createEncoder(), trained.literals().createEncoder());
  }
}
