package org.nunatak.lexicon;

import static org.nunatak.lexicon.TermBlock.REFERENCE_LENGTH;
import static org.nunatak.lexicon.TermBlock.TERM_COUNT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.nunatak.runtime.Checksums;

/** Writes stored terms in the blocks that {@link TermBlock} describes. */
@SuppressWarnings("ByteBufferBackingArray") // The buffer comes from ByteBuffer.allocate.
final class TermBlockWriter {
  private final BufferedOutput output;
  private final ByteBuffer block =
      ByteBuffer.allocate(TermBlock.MAX_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private final byte[] lengths = new byte[TERM_COUNT];
  private final IntArrayList referenceOffsets = new IntArrayList();
  private int termCount;
  private int flags;

  TermBlockWriter(BufferedOutput output) {
    this.output = output;
  }

  int getTermCount() {
    return termCount;
  }

  void addTerm(byte[] bytes, int start, int length, boolean isRaw, boolean isLiteral) {
    lengths[termCount] = (byte) Math.min(length, REFERENCE_LENGTH);
    flags |= ((isRaw ? 1 : 0) | (isLiteral ? 1 << TERM_COUNT : 0)) << termCount;
    termCount++;
    if (length < REFERENCE_LENGTH) {
      block.put(bytes, start, length);
    } else {
      // The low bits of the term's offset stand in for its distance until the block's end is known.
      referenceOffsets.add(block.position());
      block.putInt((int) output.getOffset()).putInt(length);
      block.putInt(Checksums.computeChecksum(bytes, start, length));
      output.writeBytes(bytes, start, length);
    }
  }

  /** Writes the terms added since the last call as block {@code number} of their run. */
  void writeBlock(int number) {
    int endOffset = (int) output.getOffset() + block.position() + TermBlock.TRAILER_BYTES;
    for (int i = 0; i < referenceOffsets.size(); i++) {
      int offset = referenceOffsets.getInt(i);
      block.putInt(offset, endOffset - block.getInt(offset));
    }
    block.put(lengths).put((byte) flags);
    block.putInt(Checksums.computeChecksum(block.array(), 0, block.position()) ^ number);
    output.writeBytes(block.array(), block.position());
    block.clear();
    referenceOffsets.clear();
    Arrays.fill(lengths, (byte) 0);
    termCount = 0;
    flags = 0;
  }
}
