package org.nunatak.query.table;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import org.nunatak.expression.TermMemory;
import org.nunatak.runtime.StoreException;

/**
 * A zero-filled array of longs in a mapped, unlinked file. The kernel may evict a page and read it
 * back at any time, so each word is stored with a checksum, which every read verifies. Threads may
 * write different words concurrently.
 *
 * <p>The file is sparse. The first write to a group of words stores zeros with their checksums, and
 * the heap records that, so that a page which the disk has zeroed differs from an unused one.
 */
final class SpillFile implements TermMemory.Block {
  private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  /** A group fills three pages. */
  private static final int GROUP_SHIFT = 10;

  private static final VarHandle GROUP_FLAGS = MethodHandles.arrayElementVarHandle(boolean[].class);
  private static final VarHandle WORDS_OF_BYTES =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Spilling stops while this much disk space remains, which commits need. */
  private static final long RESERVED_DISK_BYTES = 1L << 30;

  private final Arena arena;
  private final MemorySegment memory;
  private final boolean[] isGroupWritten;
  private final Consumer<SpillFile> releaser;

  private SpillFile(Arena arena, MemorySegment memory, Consumer<SpillFile> releaser) {
    this.arena = arena;
    this.memory = memory;
    this.releaser = releaser;
    isGroupWritten = new boolean[Math.toIntExact(Math.ceilDiv(getWordCount(), 1 << GROUP_SHIFT))];
  }

  static long getFileSize(long wordCount) {
    return wordCount * ENTRY_BYTES;
  }

  @SuppressWarnings("MustBeClosedChecker") // deleteFile closes the arena.
  static SpillFile createFile(Path directory, long wordCount, Consumer<SpillFile> releaser) {
    long byteCount = getFileSize(wordCount);
    try {
      Files.createDirectories(directory);
      long usableByteCount = Files.getFileStore(directory).getUsableSpace();
      if (usableByteCount - byteCount < RESERVED_DISK_BYTES) {
        throw new StoreException(
            StoreException.Code.LIMIT_EXCEEDED,
            "the query needs %d more bytes of spill space, and the disk has %d usable bytes"
                .formatted(byteCount, usableByteCount));
      }
      try (FileChannel channel =
          FileChannel.open(
              Files.createTempFile(directory, "query", ".spill"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE)) {
        Arena arena = Arena.ofShared();
        return new SpillFile(
            arena, channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, arena), releaser);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create a spill file in " + directory, e);
    }
  }

  MemorySegment getMemory() {
    return memory;
  }

  @Override
  public long getWord(long index) {
    if (!isWritten(index)) {
      return 0;
    }
    long value = memory.get(ValueLayout.JAVA_LONG_UNALIGNED, index * ENTRY_BYTES);
    if (memory.get(ValueLayout.JAVA_INT, index * ENTRY_BYTES + Long.BYTES)
        != computeChecksum(index, value)) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "checksum mismatch at offset %d of a spill file; the disk of this node is faulty"
              .formatted(index * ENTRY_BYTES));
    }
    return value;
  }

  @Override
  public void setWord(long index, long value) {
    if (!isWritten(index)) {
      if (value == 0) {
        return;
      }
      initializeGroup((int) (index >>> GROUP_SHIFT));
    }
    storeWord(index, value);
  }

  @Override
  public void readBytes(long wordIndex, byte[] target, int length) {
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      long word = getWord(wordIndex + offset / Long.BYTES);
      if (length - offset >= Long.BYTES) {
        WORDS_OF_BYTES.set(target, offset, word);
      } else {
        for (int index = offset; index < length; index++, word >>>= Byte.SIZE) {
          target[index] = (byte) word;
        }
      }
    }
  }

  @Override
  public void writeBytes(long wordIndex, byte[] source, int start, int end) {
    for (int offset = start; offset < end; offset += Long.BYTES) {
      long word = 0;
      if (end - offset >= Long.BYTES) {
        word = (long) WORDS_OF_BYTES.get(source, offset);
      } else {
        for (int index = end - 1; index >= offset; index--) {
          word = word << Byte.SIZE | Byte.toUnsignedLong(source[index]);
        }
      }
      setWord(wordIndex + (offset - start) / Long.BYTES, word);
    }
  }

  @Override
  public void releaseMemory() {
    releaser.accept(this);
  }

  /** Returns the disk space. */
  void deleteFile() {
    arena.close();
  }

  private long getWordCount() {
    return memory.byteSize() / ENTRY_BYTES;
  }

  private boolean isWritten(long index) {
    return (boolean) GROUP_FLAGS.getAcquire(isGroupWritten, (int) (index >>> GROUP_SHIFT));
  }

  private synchronized void initializeGroup(int group) {
    if (!isGroupWritten[group]) {
      long endIndex = Math.min(getWordCount(), (group + 1L) << GROUP_SHIFT);
      for (long index = (long) group << GROUP_SHIFT; index < endIndex; index++) {
        storeWord(index, 0);
      }
      GROUP_FLAGS.setRelease(isGroupWritten, group, true);
    }
  }

  private void storeWord(long index, long value) {
    memory.set(ValueLayout.JAVA_LONG_UNALIGNED, index * ENTRY_BYTES, value);
    memory.set(
        ValueLayout.JAVA_INT, index * ENTRY_BYTES + Long.BYTES, computeChecksum(index, value));
  }

  /**
   * Is never 0, so that a zeroed entry fails, and depends on the index, so that a moved one does.
   */
  private static int computeChecksum(long index, long value) {
    int checksum = (int) HashCommon.murmurHash3(value ^ HashCommon.mix(index));
    return checksum == 0 ? 1 : checksum;
  }
}
