package org.nunatak.lexicon;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

/** The lexicon's compression of single terms, for terms that are stored elsewhere. Immutable. */
public final class TermCompressor {
  private static final int SAMPLE_COUNT = 1024;
  private static final int MAX_SAMPLE_LENGTH = 256;

  /** The tables take up to 4.6 kB, which fewer bytes of terms do not repay. */
  private static final int MIN_TRAINING_BYTES = 6 << 10;

  private final SymbolTables tables;

  private TermCompressor(SymbolTables tables) {
    this.tables = tables;
  }

  /** Returns a compressor for terms like {@code terms}, some of which may be unbound. */
  public static TermCompressor train(TermBatch terms) {
    List<byte[]> samples = new ArrayList<>();
    Random random = new Random(0);
    for (int i = 0; i < SAMPLE_COUNT && terms.getByteCount() >= MIN_TRAINING_BYTES; i++) {
      int index = random.nextInt(terms.getCount());
      int start = terms.getStart(index);
      if (!terms.isUnbound(index)) {
        int end = Math.min(terms.getEnd(index), start + MAX_SAMPLE_LENGTH);
        samples.add(Arrays.copyOfRange(terms.data(), start, end));
      }
    }
    return new TermCompressor(SymbolTables.EMPTY.adaptTo(samples, /* allowsNamespaces= */ true));
  }

  /** Reads a result of {@link #toBytes}. */
  public static TermCompressor fromBytes(byte[] bytes) {
    return new TermCompressor(SymbolTables.read(ByteBuffer.wrap(bytes)));
  }

  public byte[] toBytes() {
    ByteBuffer buffer = ByteBuffer.allocate(tables.getSerializedSize());
    tables.write(buffer);
    return buffer.array();
  }

  /**
   * Returns the encoded form of each of {@code terms}. An unbound term stays empty.
   *
   * @param isLiteral selects the table for the term at an index
   */
  public TermBatch encodeTerms(TermBatch terms, IntPredicate isLiteral) {
    SymbolTable.Encoder resources = tables.resources().createEncoder();
    SymbolTable.Encoder literals = tables.literals().createEncoder();
    ByteSink output = new ByteSink(terms.getByteCount());
    int[] offsets = new int[terms.getCount() + 1];
    for (int index = 0; index < terms.getCount(); index++) {
      boolean usesLiterals = isLiteral.test(index);
      if (terms.isUnbound(index) || tables.getTable(usesLiterals).isEmpty()) {
        output.append(terms.data(), terms.getStart(index), terms.getLength(index));
      } else {
        (usesLiterals ? literals : resources)
            .encode(terms.data(), terms.getStart(index), terms.getEnd(index), output);
      }
      offsets[index + 1] = output.length;
    }
    return new TermBatch(output.bytes, offsets);
  }

  /** Adds the term whose encoded form is {@code source[start, end)} to {@code target}. */
  public void decodeTerm(
      byte[] source, int start, int end, boolean isLiteral, TermBatchBuilder target) {
    SymbolTable table = tables.getTable(isLiteral);
    if (table.isEmpty()) {
      target.addTerm(source, start, end);
      return;
    }
    ByteSink term = new ByteSink(SymbolTable.MAX_SYMBOL_LENGTH * (end - start));
    table.decode(Arrays.copyOfRange(source, start, end), end - start, term);
    target.addTerm(term.bytes, 0, term.length);
  }
}
