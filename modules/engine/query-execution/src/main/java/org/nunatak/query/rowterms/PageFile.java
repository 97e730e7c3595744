package org.nunatak.query.rowterms;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.table.DerivedFiles;
import org.nunatak.runtime.PageCache;

/**
 * An unnamed temporary file of {@link TermPage}s. One thread writes, and any thread reads without a
 * lock: the term of an ID never changes, so a page that has been reused holds other terms but no
 * wrong ones.
 */
final class PageFile implements Closeable {
  private static final int PAGES_PER_MAPPING = 1 << 14;
  private static final long MAPPING_BYTES = (long) PAGES_PER_MAPPING * TermPage.PAGE_BYTES;

  private final Path directory;
  private final List<MemorySegment> mappings = new CopyOnWriteArrayList<>();
  private final IntArrayList freePageNumbers = new IntArrayList();
  private @Nullable FileChannel channel;
  private int pageCount;

  PageFile(Path directory) {
    this.directory = directory;
  }

  /** Writes {@code pages} and returns their numbers. */
  int[] writePages(List<ByteBuffer> pages) throws IOException {
    if (pages.size() > freePageNumbers.size()) {
      DerivedFiles.checkFreeSpace(directory);
    }
    FileChannel file = channel != null ? channel : DerivedFiles.createFile(directory, "row-terms-");
    channel = file;
    int[] pageNumbers = new int[pages.size()];
    Arrays.setAll(
        pageNumbers, _ -> freePageNumbers.isEmpty() ? pageCount++ : freePageNumbers.popInt());
    Arrays.sort(pageNumbers);
    try {
      while ((long) mappings.size() * PAGES_PER_MAPPING < pageCount) {
        MemorySegment mapping =
            file.map(
                FileChannel.MapMode.READ_ONLY,
                mappings.size() * MAPPING_BYTES,
                MAPPING_BYTES,
                Arena.ofAuto());
        PageCache.disableReadAhead(mapping);
        mappings.add(mapping);
      }
      for (int index = 0; index < pageNumbers.length; index++) {
        ByteBuffer page = pages.get(index);
        while (page.hasRemaining()) {
          file.write(page, (long) pageNumbers[index] * TermPage.PAGE_BYTES + page.position());
        }
      }
    } catch (IOException failure) {
      freePages(pageNumbers);
      throw failure;
    }
    return pageNumbers;
  }

  void freePages(int[] pageNumbers) {
    freePageNumbers.addElements(freePageNumbers.size(), pageNumbers);
  }

  void readPage(int pageNumber, TermPage target) {
    target.copyFrom(
        mappings.get(pageNumber / PAGES_PER_MAPPING),
        (long) (pageNumber % PAGES_PER_MAPPING) * TermPage.PAGE_BYTES);
  }

  int getUsedPageCount() {
    return pageCount - freePageNumbers.size();
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }
}
