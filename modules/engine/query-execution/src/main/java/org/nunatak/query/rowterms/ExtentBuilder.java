package org.nunatak.query.rowterms;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.dictionary.RowTerms;
import org.nunatak.lexicon.TermCompressor;
import org.nunatak.query.table.Buffers;
import org.nunatak.replica.LocalRead;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StatementCursor;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;

/** Scans SPO rows, fetches their terms and writes them in pages. Used by one thread. */
final class ExtentBuilder {
  private static final int BATCH_ROW_COUNT = 1024;

  /** Stands for a term that no page can hold, so that it does not count as missing. */
  private static final byte[] TOO_LONG = new byte[0];

  private final Path directory;
  private final Function<long[], List<RowTerms.Attachment>> fetchTerms;

  /** {@code fetchTerms} is a blocking form of {@link RowTerms#fetchTerms}. */
  ExtentBuilder(Path directory, Function<long[], List<RowTerms.Attachment>> fetchTerms) {
    this.directory = directory;
    this.fetchTerms = fetchTerms;
  }

  /**
   * Builds the extent of a non-empty prefix of {@code interval} with about {@code rowLimit} rows at
   * most. The terms that {@code previous} holds are not fetched again.
   */
  Extent buildExtent(
      LocalRead read,
      KeyInterval interval,
      TermColumns columns,
      int rowLimit,
      @Nullable Extent previous)
      throws IOException {
    List<Key> triples = readTriples(read, interval, rowLimit);
    Long2ObjectMap<byte[]> termsById =
        previous == null ? new Long2ObjectOpenHashMap<>() : readTerms(previous);
    addMissingTerms(triples, columns, termsById);
    TermCompressor.Decoder decoder = compressTerms(termsById);

    List<ByteBuffer> pages = new ArrayList<>();
    LongArrayList firstTriples = LongArrayList.of(0, 0, 0);
    Long2ObjectMap<byte[]> pageTerms = new Long2ObjectOpenHashMap<>();
    int pageBytes = TermPage.HEADER_BYTES;
    int rowCount = 0;
    for (Key triple : triples) {
      long[] ids = getStoredIds(triple, columns);
      if (!termsById.keySet().containsAll(LongArrayList.wrap(ids))) {
        break;
      }
      if (pageBytes + countNewBytes(ids, termsById, pageTerms) > TermPage.PAGE_BYTES) {
        pages.add(TermPage.encodeTerms(pageTerms));
        firstTriples.addAll(LongArrayList.of(triple.first(), triple.second(), triple.third()));
        pageTerms.clear();
        pageBytes = TermPage.HEADER_BYTES;
      }
      pageBytes += countNewBytes(ids, termsById, pageTerms);
      for (long id : ids) {
        pageTerms.put(id, termsById.get(id));
      }
      rowCount++;
    }
    pages.add(TermPage.encodeTerms(pageTerms));

    KeyInterval built = interval;
    if (rowCount < triples.size() || rowCount >= rowLimit) {
      Key last = triples.get(Math.max(0, rowCount - 1));
      built =
          interval.intersect(
              new KeyInterval(Key.MIN, new Key(last.first(), last.second(), last.third() + 1, 0)));
    }
    long estimatedRowCount = read.getView().estimateRowCount(IndexOrder.SPO, built);
    return new Extent(
        built,
        columns,
        firstTriples.toLongArray(),
        new PageFile(directory, pages),
        decoder,
        estimatedRowCount);
  }

  private static int countNewBytes(
      long[] ids, Long2ObjectMap<byte[]> termsById, Long2ObjectMap<byte[]> pageTerms) {
    int byteCount = 0;
    for (long id : ids) {
      byteCount += pageTerms.containsKey(id) ? 0 : TermPage.ENTRY_BYTES + termsById.get(id).length;
    }
    return byteCount;
  }

  private static long[] getStoredIds(Key triple, TermColumns columns) {
    long subject =
        columns.containsSubject(triple)
            ? RowTermStore.getStoredId(triple.first())
            : TermIds.UNBOUND;
    long object =
        columns.containsObject(triple) ? RowTermStore.getStoredId(triple.third()) : TermIds.UNBOUND;
    if (subject == TermIds.UNBOUND) {
      return object == TermIds.UNBOUND ? Buffers.NO_LONGS : new long[] {object};
    }
    return object == TermIds.UNBOUND ? new long[] {subject} : new long[] {subject, object};
  }

  private static List<Key> readTriples(LocalRead read, KeyInterval interval, int rowLimit) {
    StatementCursor cursor = read.openUnsampledCursor(IndexOrder.SPO);
    cursor.seek(interval.start().toArray(), interval.end().toArray());
    long[][] columns = new long[IndexOrder.COLUMN_COUNT][BATCH_ROW_COUNT];
    List<Key> triples = new ArrayList<>();
    for (int rowCount = BATCH_ROW_COUNT;
        rowCount == BATCH_ROW_COUNT && triples.size() < rowLimit; ) {
      rowCount = cursor.read(columns, 0, BATCH_ROW_COUNT);
      for (int row = 0; row < rowCount; row++) {
        triples.add(new Key(columns[0][row], columns[1][row], columns[2][row], 0));
      }
    }
    return triples;
  }

  /** Replaces each term by its encoded form, with tables that are trained on these terms. */
  private static TermCompressor.Decoder compressTerms(Long2ObjectMap<byte[]> termsById) {
    TermBatchBuilder builder = new TermBatchBuilder();
    LongArrayList ids = new LongArrayList();
    for (Long2ObjectMap.Entry<byte[]> entry : termsById.long2ObjectEntrySet()) {
      if (entry.getValue().length > 0) {
        ids.add(entry.getLongKey());
        builder.addTerm(entry.getValue(), 0, entry.getValue().length);
      }
    }
    TermBatch terms = builder.buildView();
    TermCompressor compressor = TermCompressor.createTrained(terms);
    for (int index = 0; index < ids.size(); index++) {
      byte[] encoded = compressor.encodeTerm(terms, index);
      termsById.put(
          ids.getLong(index), encoded.length > TermPage.MAX_ENCODED_BYTES ? TOO_LONG : encoded);
    }
    return compressor.createDecoder();
  }

  private static Long2ObjectMap<byte[]> readTerms(Extent extent) {
    Long2ObjectMap<byte[]> termsById = new Long2ObjectOpenHashMap<>();
    TermPage page = new TermPage();
    for (int pageIndex = 0; pageIndex < extent.file().getPageCount(); pageIndex++) {
      extent.file().readPage(pageIndex, page);
      for (int index = 0; index < page.getCount(); index++) {
        termsById.put(page.getId(index), decodeTerm(extent, page.copyTerm(index)));
      }
    }
    return termsById;
  }

  private static byte[] decodeTerm(Extent extent, byte[] encoded) {
    if (encoded.length == 0) {
      return TOO_LONG;
    }
    TermBatchBuilder term = new TermBatchBuilder(1, 4 * encoded.length);
    extent.decoder().decodeTerm(encoded, term);
    term.finishTerm();
    return term.buildView().copyTerm(0);
  }

  private void addMissingTerms(
      List<Key> triples, TermColumns columns, Long2ObjectMap<byte[]> termsById) {
    LongLinkedOpenHashSet missingIds = new LongLinkedOpenHashSet();
    for (Key triple : triples) {
      for (long id : getStoredIds(triple, columns)) {
        if (!termsById.containsKey(id)) {
          missingIds.add(id);
        }
      }
    }
    for (RowTerms.Attachment part : fetchTerms.apply(missingIds.toLongArray())) {

      for (int index = 0; index < part.ids().length; index++) {
        termsById.put(
            part.ids()[index],
            part.terms().isUnbound(index) ? TOO_LONG : part.terms().copyTerm(index));
      }
    }
  }
}
