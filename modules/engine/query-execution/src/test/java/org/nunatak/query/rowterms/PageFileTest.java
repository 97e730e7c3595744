package org.nunatak.query.rowterms;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageFileTest {
  @Test
  void pagesRoundTripUntilTheFileIsClosed(@TempDir Path directory) throws IOException {
    Random random = new Random(1);
    List<Long2ObjectMap<byte[]>> pages =
        Stream.generate(() -> generateTerms(random)).limit(200).toList();
    PageFile file = new PageFile(directory, pages.stream().map(TermPage::encodeTerms).toList());
    TermPage page = new TermPage();
    for (int index = 0; index < pages.size(); index++) {
      Long2ObjectMap<byte[]> expected = pages.get(index);
      file.readPage(index, page);
      assertThat(page.getCount()).isEqualTo(expected.size());
      for (long id = 0; id <= 500; id++) {
        assertThat(page.findTerm(id)).isEqualTo(expected.get(id));
      }
    }

    file.close();

    file.readPage(0, page);
    assertThat(page.getCount()).isZero();
  }

  @Test
  void aPageWithAnyDamagedByteReadsAsEmpty() {
    ByteBuffer bytes = TermPage.encodeTerms(generateTerms(new Random(2)));
    TermPage.writeChecksum(bytes, 7);
    TermPage page = new TermPage();
    for (int offset = 0; offset < TermPage.PAGE_BYTES; offset++) {
      bytes.put(offset, (byte) ~bytes.get(offset));
      page.copyFrom(MemorySegment.ofBuffer(bytes), 0, 7);
      assertThat(page.getCount()).as("offset %d", offset).isZero();
      bytes.put(offset, (byte) ~bytes.get(offset));
    }
    page.copyFrom(MemorySegment.ofBuffer(bytes), 0, 7);
    assertThat(page.getCount()).isPositive();
  }

  @Test
  void aPageOfAnotherFileOrPositionReadsAsEmpty() {
    ByteBuffer bytes = TermPage.encodeTerms(generateTerms(new Random(2)));
    TermPage.writeChecksum(bytes, 7);
    TermPage page = new TermPage();

    page.copyFrom(MemorySegment.ofBuffer(bytes), 0, 8);

    assertThat(page.getCount()).isZero();
  }

  /** Returns terms that fill a page to within one entry. */
  private static Long2ObjectMap<byte[]> generateTerms(Random random) {
    Long2ObjectMap<byte[]> termsById = new Long2ObjectOpenHashMap<>();
    int lengthLimit = 1 << random.nextInt(12);
    for (int freeBytes = TermPage.PAGE_BYTES - TermPage.HEADER_BYTES;
        freeBytes >= TermPage.ENTRY_BYTES; ) {
      freeBytes -= TermPage.ENTRY_BYTES;
      byte[] term = new byte[Math.min(freeBytes, random.nextInt(lengthLimit))];
      random.nextBytes(term);
      termsById.put(random.nextInt(1, 500), term);
      freeBytes -= term.length;
    }
    return termsById;
  }
}
