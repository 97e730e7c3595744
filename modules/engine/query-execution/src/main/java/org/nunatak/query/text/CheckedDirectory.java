package org.nunatak.query.text;

import com.google.common.base.Throwables;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.OutputStreamIndexOutput;
import org.apache.lucene.store.RandomAccessInput;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;

/**
 * Adds a checksum to each block of each file, because Lucene verifies its own only in merges. A
 * read of a damaged block throws a {@link CorruptIndexException}.
 *
 * <pre>
 * block  124 bytes, or fewer at the end of the file; int32 CRC32C of them XOR the block's index
 *        and, after the first block, XOR the checksum of the first block
 * </pre>
 *
 * <p>The first block has Lucene's header, with the kind of the file and the random ID of its
 * segment or commit. So a block of another file fails its checksum, and Lucene refuses another
 * header.
 */
final class CheckedDirectory extends FilterDirectory {
  /** A random read then touches two cache lines. */
  private static final int BLOCK_BYTES = 124;

  private static final int STORED_BLOCK_BYTES = BLOCK_BYTES + Integer.BYTES;
  private static final int BLOCKS_PER_STEP = 512;

  private final Runnable stepListener;

  /** A writing thread calls {@code stepListener} after each 64 KiB. */
  CheckedDirectory(Directory files, Runnable stepListener) {
    super(files);
    this.stepListener = stepListener;
  }

  /** Returns whether {@code failure}, which Lucene may have wrapped, comes from a damaged file. */
  static boolean isDamage(Throwable failure) {
    // The JVM reports a disk error under a mapping as an InternalError.
    return failure instanceof InternalError
        || Throwables.getCausalChain(failure).stream()
            .anyMatch(CorruptIndexException.class::isInstance);
  }

  @Override
  public long fileLength(String name) throws IOException {
    return getPayloadLength(in.fileLength(name));
  }

  @Override
  public IndexOutput createOutput(String name, IOContext context) throws IOException {
    return wrapOutput(in.createOutput(name, context));
  }

  @Override
  public IndexOutput createTempOutput(String prefix, String suffix, IOContext context)
      throws IOException {
    return wrapOutput(in.createTempOutput(prefix, suffix, context));
  }

  @Override
  public IndexInput openInput(String name, IOContext context) throws IOException {
    IndexInput file = in.openInput(name, context);
    RandomAccessInput mapping = file.randomAccessSlice(0, file.length());
    int fileId = file.length() < STORED_BLOCK_BYTES ? 0 : mapping.readInt(BLOCK_BYTES);
    return new BlockInput(name, file, mapping, fileId, 0, getPayloadLength(file.length()));
  }

  private IndexOutput wrapOutput(IndexOutput file) {
    return new OutputStreamIndexOutput(
        file.toString(), file.getName(), new BlockOutput(file), 64 * BLOCK_BYTES);
  }

  private static long getPayloadLength(long fileLength) {
    return Math.max(0, fileLength - Integer.BYTES * Math.ceilDiv(fileLength, STORED_BLOCK_BYTES));
  }

  private static int computeChecksum(byte[] block, int length, long blockIndex, int fileId) {
    CRC32C checksum = new CRC32C();
    checksum.update(block, 0, length);
    return (int) (checksum.getValue() ^ blockIndex ^ (blockIndex == 0 ? 0 : fileId));
  }

  private final class BlockOutput extends OutputStream {
    private final IndexOutput file;
    private final ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
    private long blockIndex;
    private int fileId;

    BlockOutput(IndexOutput file) {
      this.file = file;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
      for (int index = offset; index < offset + length; ) {
        int count = Math.min(offset + length - index, block.remaining());
        block.put(source, index, count);
        index += count;
        if (!block.hasRemaining()) {
          writeBlock();
          if (blockIndex % BLOCKS_PER_STEP == 0) {
            stepListener.run();
          }
        }
      }
    }

    private void writeBlock() throws IOException {
      file.writeBytes(block.array(), block.position());
      int checksum = computeChecksum(block.array(), block.position(), blockIndex, fileId);
      file.writeInt(checksum);
      fileId = blockIndex++ == 0 ? checksum : fileId;
      block.clear();
    }

    @Override
    public void close() throws IOException {
      try (file) {
        if (block.position() > 0) {
          writeBlock();
        }
      }
    }
  }

  /** Slices and clones share {@code mapping}, whose positional reads are thread-safe. */
  private static final class BlockInput extends IndexInput implements RandomAccessInput {
    private final Closeable file;
    private final RandomAccessInput mapping;
    private final int fileId;
    private final long sliceOffset;
    private final long sliceLength;
    private byte[] block = BytesRef.EMPTY_BYTES;

    /** The position of {@code block[0]} in this slice. */
    private long blockStart;

    private int blockLength;
    private long filePointer;

    BlockInput(
        String name,
        Closeable file,
        RandomAccessInput mapping,
        int fileId,
        long sliceOffset,
        long sliceLength) {
      super(name);
      this.file = file;
      this.mapping = mapping;
      this.fileId = fileId;
      this.sliceOffset = sliceOffset;
      this.sliceLength = sliceLength;
    }

    /** Makes {@code block} hold {@code position}, and returns its index there. */
    private int locateByte(long position) throws IOException {
      if (position < blockStart || position - blockStart >= blockLength) {
        loadBlock(position);
      }
      return (int) (position - blockStart);
    }

    private void loadBlock(long position) throws IOException {
      long blockIndex = (sliceOffset + position) / BLOCK_BYTES;
      long storedOffset = blockIndex * STORED_BLOCK_BYTES;
      int length = (int) Math.min(BLOCK_BYTES, mapping.length() - storedOffset - Integer.BYTES);
      blockLength = 0;
      blockStart = blockIndex * BLOCK_BYTES - sliceOffset;
      if (position - blockStart >= length) {
        throw new CorruptIndexException("no block at offset " + storedOffset, this);
      }
      if (block.length == 0) {
        block = new byte[STORED_BLOCK_BYTES];
      }
      mapping.readBytes(storedOffset, block, 0, length + Integer.BYTES);
      if ((int) BitUtil.VH_LE_INT.get(block, length)
          != computeChecksum(block, length, blockIndex, fileId)) {
        throw new CorruptIndexException("checksum mismatch at offset " + storedOffset, this);
      }
      blockLength = length;
    }

    @Override
    public byte readByte(long position) throws IOException {
      int index = locateByte(position);
      return block[index];
    }

    @Override
    public byte readByte() throws IOException {
      return readByte(filePointer++);
    }

    @Override
    public short readShort(long position) throws IOException {
      return (short) ((readByte(position) & 0xFF) | readByte(position + 1) << Byte.SIZE);
    }

    @Override
    public int readInt(long position) throws IOException {
      int index = locateByte(position);
      return index + Integer.BYTES <= blockLength
          ? (int) BitUtil.VH_LE_INT.get(block, index)
          : (readShort(position) & 0xFFFF) | readShort(position + Short.BYTES) << Short.SIZE;
    }

    @Override
    public int readInt() throws IOException {
      filePointer += Integer.BYTES;
      return readInt(filePointer - Integer.BYTES);
    }

    @Override
    public long readLong(long position) throws IOException {
      return Integer.toUnsignedLong(readInt(position))
          | (long) readInt(position + Integer.BYTES) << Integer.SIZE;
    }

    @Override
    public void readBytes(byte[] target, int offset, int length) throws IOException {
      for (int copiedCount = 0; copiedCount < length; ) {
        int index = locateByte(filePointer);
        int count = Math.min(length - copiedCount, blockLength - index);
        System.arraycopy(block, index, target, offset + copiedCount, count);
        copiedCount += count;
        filePointer += count;
      }
    }

    @Override
    public long getFilePointer() {
      return filePointer;
    }

    @Override
    public void seek(long position) {
      filePointer = position;
    }

    @Override
    public long length() {
      return sliceLength;
    }

    @Override
    public BlockInput slice(String name, long offset, long length) {
      Objects.checkFromIndexSize(offset, length, sliceLength);
      return new BlockInput(toString(), () -> {}, mapping, fileId, sliceOffset + offset, length);
    }

    @Override
    public BlockInput clone() {
      BlockInput copy = slice(toString(), 0, sliceLength);
      copy.seek(filePointer);
      return copy;
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
