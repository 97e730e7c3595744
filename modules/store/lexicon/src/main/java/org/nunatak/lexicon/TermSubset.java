package org.nunatak.lexicon;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.ByteReader;
import org.nunatak.runtime.ByteWriter;
import org.nunatak.runtime.Checksums;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/**
 * An immutable file of chosen minted terms, for read copies. Thread-safe.
 *
 * <pre>
 * header  length, checksum, block count, slot count, last sort key, symbol tables
 * index   per block: its first sort key and its end offset
 * slots   a hash table of a term's fingerprint and block number
 * blocks  a checksum, and for each of 16 terms the increment of its sort key and its codes
 * </pre>
 *
 * A block holds the IDs of its terms, so damage to the index or the slots cannot give a wrong term.
 */
public final class TermSubset {
  public static final int MAX_TERM_COUNT = 1 << 17;

  private static final int BLOCK_TERM_COUNT = 16;
  private static final int BLOCK_NUMBER_MASK = (1 << 14) - 1;
  private static final int INDEX_ENTRY_BYTES = Long.BYTES + Integer.BYTES;
  private static final int HEADER_PREFIX_BYTES = 2 * Integer.BYTES;
  private static final int SAMPLE_COUNT = 1024;
  private static final int MAX_SAMPLE_LENGTH = 256;
  private static final int SHARD_SHIFT = 55;

  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  private final MemorySegment file;
  private final String name;
  private final int blockCount;
  private final int slotCount;
  private final long firstKey;
  private final long lastKey;
  private final SymbolTables tables;
  private final int indexOffset;
  private final int slotOffset;
  private final int blockOffset;

  /** Opens a result of {@link #encodeTerms}. Damage is thrown as {@link CorruptDataException}. */
  public TermSubset(MemorySegment file, String name) {
    this.file = file;
    this.name = name;
    indexOffset = readInt(0);
    ByteBuffer header = ByteBuffer.wrap(readChecked(Integer.BYTES, indexOffset));
    blockCount = header.getInt();
    slotCount = header.getInt();
    lastKey = header.getLong();
    tables = SymbolTables.read(header);
    firstKey = readLong(indexOffset);
    slotOffset = indexOffset + blockCount * INDEX_ENTRY_BYTES;
    blockOffset = slotOffset + slotCount * Integer.BYTES;
  }

  /** Encodes one or more {@code terms}, whose {@code ids} are sorted by shard and then by value. */
  public static byte[] encodeTerms(long[] ids, TermBatch terms) {
    checkArgument(
        ids.length > 0 && ids.length <= MAX_TERM_COUNT,
        "ids.length=%s is out of range",
        ids.length);
    SymbolTables tables = trainTables(terms);
    SymbolTable.Encoder resourceEncoder = tables.resources().createEncoder();
    SymbolTable.Encoder literalEncoder = tables.literals().createEncoder();
    int blockCount = Math.ceilDiv(ids.length, BLOCK_TERM_COUNT);
    ByteBuffer index = ByteBuffer.allocate(blockCount * INDEX_ENTRY_BYTES);
    int[] slots = new int[ids.length + ids.length / 4 + 1];
    ByteSink blocks = new ByteSink(terms.getByteCount());
    ByteSink codes = new ByteSink(MAX_SAMPLE_LENGTH);
    for (int first = 0; first < ids.length; first += BLOCK_TERM_COUNT) {
      ByteWriter block = new ByteWriter(BLOCK_TERM_COUNT * Long.SIZE);
      for (int term = first; term < Math.min(ids.length, first + BLOCK_TERM_COUNT); term++) {
        codes.length = 0;
        (TermIds.isLiteral(ids[term]) ? literalEncoder : resourceEncoder)
            .encode(terms.data(), terms.getStart(term), terms.getEnd(term), codes);
        block.writeVarLong(toSortKey(ids[term]) - (term == first ? 0 : toSortKey(ids[term - 1])));
        block.writeBytes(Arrays.copyOf(codes.bytes, codes.length));
        long hash = TermBytes.computeHash(terms.data(), terms.getStart(term), terms.getEnd(term));
        int slot = getFirstSlot(hash, slots.length);
        while (slots[slot] != 0) {
          slot = (slot + 1) % slots.length;
        }
        slots[slot] = getFingerprint(hash) | (first / BLOCK_TERM_COUNT + 1);
      }
      byte[] checked = prependChecksum(block.toByteArray());
      blocks.append(checked, 0, checked.length);
      index.putLong(toSortKey(ids[first])).putInt(blocks.length);
    }
    ByteBuffer header =
        ByteBuffer.allocate(2 * Integer.BYTES + Long.BYTES + tables.getSerializedSize());
    tables.write(
        header.putInt(blockCount).putInt(slots.length).putLong(toSortKey(ids[ids.length - 1])));
    ByteBuffer slotBytes = ByteBuffer.allocate(slots.length * Integer.BYTES);
    slotBytes.asIntBuffer().put(slots);
    return Bytes.concat(
        Ints.toByteArray(HEADER_PREFIX_BYTES + header.capacity()),
        prependChecksum(header.array()),
        index.array(),
        slotBytes.array(),
        Arrays.copyOf(blocks.bytes, blocks.length));
  }

  public void visitIds(LongConsumer consumer) {
    for (int block = 0; block < blockCount; block++) {
      ByteReader reader = readBlock(block);
      for (long key = 0; reader.getRemainingBytes() > 0; reader.readBytes()) {
        key += reader.readVarLong();
        consumer.accept(toId(key));
      }
    }
  }

  public boolean containsId(long id) {
    return findCodes(id) != null;
  }

  /** Appends the term of the minted {@code id} to the unfinished term, if this file has it. */
  public boolean copyTerm(long id, TermBatchBuilder target) {
    byte[] codes = findCodes(id);
    if (codes != null) {
      ByteSink term = decodeTerm(id, codes);
      target.appendBytes(term.bytes, 0, term.length);
    }
    return codes != null;
  }

  /**
   * Returns the ID of the term at {@code index}, or 0. {@code hash} is from {@link
   * TermBytes#computeHash}.
   */
  public long findId(TermBatch terms, int index, long hash) {
    int firstSlot = getFirstSlot(hash, slotCount);
    for (int distance = 0; distance < slotCount; distance++) {
      int entry = readInt(slotOffset + (firstSlot + distance) % slotCount * Integer.BYTES);
      int block = (entry & BLOCK_NUMBER_MASK) - 1;
      if (block < 0 || block >= blockCount) {
        break;
      }
      if ((entry & ~BLOCK_NUMBER_MASK) != getFingerprint(hash)) {
        continue;
      }
      ByteReader reader = readBlock(block);
      for (long key = 0; reader.getRemainingBytes() > 0; ) {
        key += reader.readVarLong();
        ByteSink term = decodeTerm(toId(key), reader.readBytes());
        if (Arrays.equals(
            term.bytes, 0, term.length, terms.data(), terms.getStart(index), terms.getEnd(index))) {
          return toId(key);
        }
      }
    }
    return TermIds.UNBOUND;
  }

  private byte @Nullable [] findCodes(long id) {
    long targetKey = toSortKey(id);
    if (targetKey < firstKey || targetKey > lastKey) {
      return null;
    }
    int low = 0;
    for (int high = blockCount - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (readLong(indexOffset + middle * INDEX_ENTRY_BYTES) <= targetKey) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    ByteReader reader = readBlock(low);
    for (long key = 0; key < targetKey && reader.getRemainingBytes() > 0; ) {
      key += reader.readVarLong();
      byte[] codes = reader.readBytes();
      if (key == targetKey) {
        return codes;
      }
    }
    return null;
  }

  private ByteSink decodeTerm(long id, byte[] codes) {
    ByteSink term = new ByteSink(SymbolTable.MAX_SYMBOL_LENGTH * (codes.length + 1));
    tables.getTable(TermIds.isLiteral(id)).decode(codes, codes.length, term);
    return term;
  }

  private ByteReader readBlock(int block) {
    int entryOffset = indexOffset + block * INDEX_ENTRY_BYTES;
    int start = block == 0 ? 0 : readInt(entryOffset - Integer.BYTES);
    return new ByteReader(
        readChecked(blockOffset + start, blockOffset + readInt(entryOffset + Long.BYTES)));
  }

  private byte[] readChecked(int start, int end) {
    if (start < 0 || end > file.byteSize() || (long) end - start <= Integer.BYTES) {
      throw new CorruptDataException(
          "the offsets [%d, %d) are invalid in %s".formatted(start, end, name));
    }
    byte[] bytes = new byte[end - start - Integer.BYTES];
    MemorySegment.copy(
        file, ValueLayout.JAVA_BYTE, (long) start + Integer.BYTES, bytes, 0, bytes.length);
    Checksums.verifyChecksum(
        readInt(start), Checksums.computeChecksum(bytes, 0, bytes.length), name, start);
    return bytes;
  }

  private int readInt(int offset) {
    return file.get(INT, offset);
  }

  private long readLong(int offset) {
    return file.get(LONG, offset);
  }

  private static byte[] prependChecksum(byte[] bytes) {
    return ByteBuffer.allocate(Integer.BYTES + bytes.length)
        .putInt(Checksums.computeChecksum(bytes, 0, bytes.length))
        .put(bytes)
        .array();
  }

  private static SymbolTables trainTables(TermBatch terms) {
    List<byte[]> samples = new ArrayList<>();
    Random random = new Random(0);
    while (samples.size() < Math.min(SAMPLE_COUNT, terms.getCount() / BLOCK_TERM_COUNT)) {
      int index = random.nextInt(terms.getCount());
      int start = terms.getStart(index);
      samples.add(
          Arrays.copyOfRange(
              terms.data(), start, Math.min(terms.getEnd(index), start + MAX_SAMPLE_LENGTH)));
    }
    return SymbolTables.EMPTY.adaptTo(samples, /* allowsNamespaces= */ false);
  }

  /** Some bits of {@code hash} select the shard, so they are equal throughout many files. */
  private static int getFirstSlot(long hash, int slotCount) {
    return Math.floorMod(HashCommon.murmurHash3(hash), slotCount);
  }

  private static int getFingerprint(long hash) {
    return (int) hash & ~BLOCK_NUMBER_MASK;
  }

  private static long toSortKey(long id) {
    return (long) TermIds.getShard(id) << SHARD_SHIFT | (id / TermIds.SHARD_COUNT);
  }

  private static long toId(long sortKey) {
    return (sortKey & ((1L << SHARD_SHIFT) - 1)) * TermIds.SHARD_COUNT + (sortKey >>> SHARD_SHIFT);
  }
}
