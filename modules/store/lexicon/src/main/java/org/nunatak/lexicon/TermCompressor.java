package org.nunatak.lexicon;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;

/** The lexicon's compression of single terms, for terms that are stored elsewhere. Immutable. */
public final class TermCompressor {
  private static final int SAMPLE_COUNT = 1024;
  private static final int MAX_SAMPLE_LENGTH = 256;

  /** The tables take up to 4.6 kB, which fewer bytes of terms do not repay. */
  private static final int MIN_TRAINING_BYTES = 6 << 10;

  /** Flags of an encoded term's first byte. Type bytes are less than {@link #NAMESPACE}. */
  private static final int COMPRESSED = 0x80;

  private static final int NAMESPACE = 0x60;
  private static final int MAX_NAMESPACE_COUNT = COMPRESSED - NAMESPACE;
  private static final int MIN_NAMESPACE_SAMPLE_COUNT = 3;

  /** The frequent starts of IRIs, from their type byte through their last slash or hash sign. */
  private final List<byte[]> namespaces;

  private final SymbolTables tables;

  private TermCompressor(List<byte[]> namespaces, SymbolTables tables) {
    this.namespaces = namespaces;
    this.tables = tables;
  }

  /** Returns a compressor for terms like {@code terms}, some of which may be unbound. */
  public static TermCompressor train(TermBatch terms) {
    List<byte[]> samples = new ArrayList<>();
    Multiset<ByteBuffer> namespaceCounts = LinkedHashMultiset.create();
    Random random = new Random(0);
    for (int i = 0; i < SAMPLE_COUNT && terms.getByteCount() >= MIN_TRAINING_BYTES; i++) {
      int index = random.nextInt(terms.getCount());
      int start = terms.getStart(index);
      if (!terms.isUnbound(index)) {
        int end = Math.min(terms.getEnd(index), start + MAX_SAMPLE_LENGTH);
        samples.add(Arrays.copyOfRange(terms.data(), start, end));
        namespaceCounts.add(ByteBuffer.wrap(copyNamespace(samples.getLast())));
      }
    }
    List<byte[]> namespaces =
        Multisets.copyHighestCountFirst(namespaceCounts).elementSet().stream()
            .filter(buffer -> namespaceCounts.count(buffer) >= MIN_NAMESPACE_SAMPLE_COUNT)
            .map(buffer -> copyBytes(buffer.duplicate(), buffer.limit()))
            .filter(namespace -> namespace.length > 1)
            .limit(MAX_NAMESPACE_COUNT)
            .toList();
    samples.replaceAll(sample -> {
      int index = findNamespace(namespaces, sample, 0, sample.length);
      int removedCount = index < 0 ? 0 : namespaces.get(index).length - 1;
      byte[] remainder = Arrays.copyOfRange(sample, removedCount, sample.length);
      remainder[0] = sample[0];
      return remainder;
    });
    return new TermCompressor(namespaces, SymbolTables.EMPTY.adaptTo(samples));
  }

  /** Reads a result of {@link #toBytes}. */
  public static TermCompressor fromBytes(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    SymbolTables tables = SymbolTables.read(buffer);
    List<byte[]> namespaces = new ArrayList<>();
    while (buffer.hasRemaining()) {
      namespaces.add(copyBytes(buffer, buffer.getShort()));
    }
    return new TermCompressor(namespaces, tables);
  }

  public byte[] toBytes() {
    int namespaceBytes = namespaces.stream().mapToInt(bytes -> Short.BYTES + bytes.length).sum();
    ByteBuffer buffer = ByteBuffer.allocate(tables.getSerializedSize() + namespaceBytes);
    tables.write(buffer);
    namespaces.forEach(namespace -> buffer.putShort((short) namespace.length).put(namespace));
    return copyBytes(buffer.flip(), buffer.limit());
  }

  /**
   * Returns the encoded form of each of {@code terms}. An unbound term stays empty. Any other
   * starts with its type byte or the code of its namespace, and a flag for a compressed remainder.
   */
  public TermBatch encodeTerms(TermBatch terms) {
    SymbolTable.Encoder resources = tables.resources().createEncoder();
    SymbolTable.Encoder literals = tables.literals().createEncoder();
    byte[] data = terms.data();
    ByteSink output = new ByteSink(terms.getByteCount());
    int[] offsets = new int[terms.getCount() + 1];
    for (int index = 0; index < terms.getCount(); index++) {
      int start = terms.getStart(index);
      int end = terms.getEnd(index);
      if (start < end) {
        int namespace = findNamespace(namespaces, data, start, end);
        int textStart = start + (namespace < 0 ? 1 : namespaces.get(namespace).length);
        output.append(data, start, 1);
        (SymbolTables.isLiteral(data[start]) ? literals : resources)
            .encode(data, textStart, end, output);
        int firstByte = namespace < 0 ? data[start] : NAMESPACE + namespace;
        if (output.length - offsets[index] <= end - textStart) {
          firstByte |= COMPRESSED;
        } else {
          output.length = offsets[index] + 1;
          output.append(data, textStart, end - textStart);
        }
        output.bytes[offsets[index]] = (byte) firstByte;
      }
      offsets[index + 1] = output.length;
    }
    return new TermBatch(output.bytes, offsets);
  }

  /** Adds the term whose encoded form is {@code source[start, end)} to {@code target}. */
  public void decodeTerm(byte[] source, int start, int end, TermBatchBuilder target) {
    int code = source[start] & (COMPRESSED - 1);
    byte[] prefix = code < NAMESPACE ? new byte[] {(byte) code} : namespaces.get(code - NAMESPACE);
    target.appendBytes(prefix, 0, prefix.length);
    if ((source[start] & COMPRESSED) == 0) {
      target.addTerm(source, start + 1, end);
      return;
    }
    byte[] codes = Arrays.copyOfRange(source, start + 1, end);
    ByteSink text = new ByteSink(SymbolTable.MAX_SYMBOL_LENGTH * codes.length);
    tables.getTable(SymbolTables.isLiteral(prefix[0])).decode(codes, codes.length, text);
    target.addTerm(text.bytes, 0, text.length);
  }

  private static byte[] copyNamespace(byte[] term) {
    int length = term[0] == TermBytes.IRI ? term.length : 1;
    while (length > 1 && term[length - 1] != '/' && term[length - 1] != '#') {
      length--;
    }
    return Arrays.copyOf(term, length);
  }

  /** Returns the index of the first namespace that the term starts with, or -1. */
  private static int findNamespace(List<byte[]> namespaces, byte[] data, int start, int end) {
    for (int index = 0; index < namespaces.size() && data[start] == TermBytes.IRI; index++) {
      byte[] namespace = namespaces.get(index);
      int prefixEnd = Math.min(end, start + namespace.length);
      if (Arrays.equals(namespace, 0, namespace.length, data, start, prefixEnd)) {
        return index;
      }
    }
    return -1;
  }

  private static byte[] copyBytes(ByteBuffer source, int length) {
    byte[] bytes = new byte[length];
    source.get(bytes);
    return bytes;
  }
}
