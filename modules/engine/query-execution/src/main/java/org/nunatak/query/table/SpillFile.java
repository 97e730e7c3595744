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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.nunatak.expression.TermMemory;
import org.nunatak.runtime.StoreException;

/**
 * A zero-filled array of longs in a mapped, unlinked file. The kernel may evict a page and read it
 * back at any time, so each word is stored with a checksum, which every read verifies. Threads may
 * write different words concurrently.
 *
 * <p>After a lost write the disk returns earlier sectors with valid checksums. So the heap counts
 * the writes to each sector in 16 bits, and the sector ends with that version.
 *
 * <p>The file is sparse. The first write to a sector stores zeros with their checksums.
 */
final class SpillFile implements TermMemory.Block {
  private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  private static final int SECTOR_BYTES = 512;
  private static final int WORDS_PER_SECTOR = (SECTOR_BYTES - Character.BYTES) / ENTRY_BYTES;
  private static final char UNWRITTEN_VERSION = 0;
  private static final int LOCK_COUNT = 256;
  private static final int LOCK_BYTES = 20;

  private static final VarHandle VERSIONS = MethodHandles.arrayElementVarHandle(char[].class);
  private static final VarHandle WORDS_OF_BYTES =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Other files fill the disk after this one is created, so its growth is checked too. */
  private static final int SECTORS_PER_SPACE_CHECK = 64;

  private static final long SPACE_CHECK_BYTES = (long) SECTORS_PER_SPACE_CHECK * SECTOR_BYTES;

  private final Arena arena;
  private final MemorySegment memory;
  private final char[] versionsBySector;
  private final Object[] sectorLocks;
  private final Consumer<SpillFile> releaser;
  private final SpillSpace space;
  private final AtomicInteger initializedSectorCount = new AtomicInteger();

  private SpillFile(
      Arena arena, MemorySegment memory, SpillSpace space, Consumer<SpillFile> releaser) {
    this.space = space;
    this.arena = arena;
    this.memory = memory;
    this.releaser = releaser;

    versionsBySector = new char[Math.toIntExact(memory.byteSize() / SECTOR_BYTES)];
    sectorLocks =
        Stream.generate(Object::new).limit(Math.min(LOCK_COUNT, versionsBySector.length)).toArray();
  }

  static long getFileSize(long wordCount) {
    return Math.ceilDiv(wordCount, WORDS_PER_SECTOR) * SECTOR_BYTES;
  }

  @SuppressWarnings("MustBeClosedChecker") // deleteFile closes the arena.
  static SpillFile createFile(
      Path directory, long wordCount, SpillSpace space, Consumer<SpillFile> releaser) {
    long byteCount = getFileSize(wordCount);
    try {
      Files.createDirectories(directory);
      space.checkSpace(byteCount);
      try (FileChannel channel =
          FileChannel.open(
              Files.createTempFile(directory, "query", ".spill"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE)) {
        Arena arena = Arena.ofShared();
        return new SpillFile(
            arena,
            channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, arena),
            space,
            releaser);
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
    int sector = (int) (index / WORDS_PER_SECTOR);
    char version = (char) VERSIONS.getAcquire(versionsBySector, sector);
    if (version == UNWRITTEN_VERSION) {
      return 0;
    }
    long offset = getEntryOffset(index);
    long value = memory.get(ValueLayout.JAVA_LONG_UNALIGNED, offset);
    if (memory.get(ValueLayout.JAVA_INT, offset + Long.BYTES) != computeChecksum(index, value)) {
      throw createMismatchFailure("checksum", offset);
    }
    if (memory.get(ValueLayout.JAVA_CHAR, getVersionOffset(sector)) != version) {
      // Another thread may be writing another word of the sector.
      synchronized (sectorLocks[sector % LOCK_COUNT]) {
        checkVersion(sector);
      }
    }
    return value;
  }

  @Override
  public void setWord(long index, long value) {
    int sector = (int) (index / WORDS_PER_SECTOR);
    synchronized (sectorLocks[sector % LOCK_COUNT]) {
      if (versionsBySector[sector] == UNWRITTEN_VERSION) {
        if (value == 0) {
          return;
        }
        initializeSector(sector);
      }
      // In this order, a sector that is written back with the new version has the new word.
      storeWord(index, value);
      incrementVersion(sector);
    }
  }

  /**
   * Stores {@code source[0..count)} from {@code start} on, with one lock and version per sector.
   */
  void setWords(long start, long[] source, int count) {
    for (int offset = 0; offset < count; ) {
      int sector = (int) ((start + offset) / WORDS_PER_SECTOR);
      int end = (int) Math.min(count, (sector + 1L) * WORDS_PER_SECTOR - start);
      synchronized (sectorLocks[sector % LOCK_COUNT]) {
        if (versionsBySector[sector] == UNWRITTEN_VERSION) {
          initializeSector(sector);
        }
        for (; offset < end; offset++) {
          storeWord(start + offset, source[offset]);
        }
        incrementVersion(sector);
      }
    }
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
    space.addBytes(-SPACE_CHECK_BYTES * (initializedSectorCount.get() / SECTORS_PER_SPACE_CHECK));
  }

  /** Returns the heap that a file of {@code fileBytes} holds. */
  static long computeHeapBytes(long fileBytes) {
    long sectorCount = fileBytes / SECTOR_BYTES;
    return sectorCount * Character.BYTES + Math.min(LOCK_COUNT, sectorCount) * LOCK_BYTES;
  }

  private void initializeSector(int sector) {
    if (initializedSectorCount.incrementAndGet() % SECTORS_PER_SPACE_CHECK == 0) {
      space.addBytes(SPACE_CHECK_BYTES);
      space.checkSpace(SPACE_CHECK_BYTES);
    }
    for (int word = 0; word < WORDS_PER_SECTOR; word++) {
      storeWord((long) sector * WORDS_PER_SECTOR + word, 0);
    }
  }

  private void storeWord(long index, long value) {
    long offset = getEntryOffset(index);
    memory.set(ValueLayout.JAVA_LONG_UNALIGNED, offset, value);
    memory.set(ValueLayout.JAVA_INT, offset + Long.BYTES, computeChecksum(index, value));
  }

  private void incrementVersion(int sector) {
    checkVersion(sector);
    char nextVersion = (char) (versionsBySector[sector] % Character.MAX_VALUE + 1);
    memory.set(ValueLayout.JAVA_CHAR, getVersionOffset(sector), nextVersion);
    VERSIONS.setRelease(versionsBySector, sector, nextVersion);
  }

  private void checkVersion(int sector) {
    if (memory.get(ValueLayout.JAVA_CHAR, getVersionOffset(sector)) != versionsBySector[sector]) {
      throw createMismatchFailure("version", getVersionOffset(sector));
    }
  }

  private static long getEntryOffset(long index) {
    return index / WORDS_PER_SECTOR * SECTOR_BYTES + index % WORDS_PER_SECTOR * ENTRY_BYTES;
  }

  private static long getVersionOffset(long sector) {
    return (sector + 1) * SECTOR_BYTES - Integer.BYTES;
  }

  private static StoreException createMismatchFailure(String fieldName, long offset) {
    return new StoreException(
        StoreException.Code.UNAVAILABLE,
        "%s mismatch at offset %d of a spill file; the disk of this node is faulty"
            .formatted(fieldName, offset));
  }

  /**
   * Is never 0, so that a zeroed entry fails, and depends on the index, so that a moved one does.
   */
  private static int computeChecksum(long index, long value) {
    int checksum = (int) HashCommon.murmurHash3(value ^ HashCommon.mix(index));
    return checksum == 0 ? 1 : checksum;
  }
}
