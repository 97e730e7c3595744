package org.nunatak.query.rowterms;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.nunatak.query.table.DerivedFiles;
import org.nunatak.runtime.PageCache;

/** An unnamed, immutable temporary file of {@link TermPage}s. Thread-safe. */
final class PageFile implements AutoCloseable {
  private final Arena arena = Arena.ofShared();
  private final MemorySegment mapping;

  /** Makes a page of another file, as a lost or misdirected write leaves it, fail its checksum. */
  private final int firstPageId = ThreadLocalRandom.current().nextInt();

  /** Writes {@code pages} to a new file in {@code directory}. It keeps no file descriptor. */
  PageFile(Path directory, List<ByteBuffer> pages) throws IOException {
    for (int index = 0; index < pages.size(); index++) {
      TermPage.writeChecksum(pages.get(index), firstPageId + index);
    }
    try (FileChannel channel = DerivedFiles.createFile(directory, "row-terms-")) {
      ByteBuffer[] buffers = pages.toArray(ByteBuffer[]::new);
      while (pages.getLast().hasRemaining()) {
        channel.write(buffers);
      }
      mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
    }
    PageCache.disableReadAhead(mapping);
  }

  /** Copies a page to {@code target}, which is empty if the file is closed. */
  void readPage(int pageIndex, TermPage target) {
    try {
      target.copyFrom(mapping, (long) pageIndex * TermPage.PAGE_BYTES, firstPageId + pageIndex);
    } catch (IllegalStateException closed) {
      target.removeTerms();
    }
  }

  int getPageCount() {
    return (int) (mapping.byteSize() / TermPage.PAGE_BYTES);
  }

  /** Returns the space to the file system. */
  @Override
  public void close() {
    arena.close();
  }
}
