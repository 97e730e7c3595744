package org.nunatak.query.access;

import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.nunatak.query.access.SpanMessages.Page;
import org.nunatak.query.access.SpanMessages.Pages;
import org.nunatak.query.access.SpanMessages.Probe;
import org.nunatak.query.access.SpanMessages.Request;
import org.nunatak.query.table.Buffers;
import org.nunatak.runtime.ByteReader;
import org.nunatak.runtime.ByteWriter;
import org.nunatak.runtime.Codec;
import org.nunatak.storage.IndexOrder;
import org.nunatak.storage.Key;

/**
 * The wire format of page reads. Most messages of a cluster are these, and the derived codecs would
 * cost more than the lookups do.
 */
final class PageCodecs {
  static final Codec<Request> REQUEST =
      createCodec(PageCodecs::writeRequest, PageCodecs::readRequest);
  static final Codec<Pages> PAGES = createCodec(PageCodecs::writePages, PageCodecs::readPages);

  private static final int INITIAL_BYTE_COUNT = 512;

  private PageCodecs() {}

  private static <T> Codec<T> createCodec(
      BiConsumer<T, ByteWriter> writer, Function<ByteReader, T> reader) {
    return new Codec<>() {
      @Override
      public byte[] encode(T value) {
        ByteWriter output = new ByteWriter(INITIAL_BYTE_COUNT);
        writer.accept(value, output);
        return output.toByteArray();
      }

      @Override
      public T decode(byte[] bytes) {
        return reader.apply(new ByteReader(bytes));
      }
    };
  }

  /** Prefixes are sorted, so each column is written as differences. */
  private static void writeRequest(Request request, ByteWriter output) {
    output.writeVarLong(request.columnMask());
    output.writeVarLong(request.limit());
    output.writeVarLong(request.probes().size());
    for (Probe probe : request.probes()) {
      Prefixes prefixes = probe.prefixes();
      output.writeVarLong(probe.firstIndex());
      output.writeVarLong(prefixes.length());
      output.writeVarLong(prefixes.count());
      for (long[] column : prefixes.columns()) {
        for (int i = 0; i < prefixes.count(); i++) {
          output.writeSignedVarLong(column[i] - (i == 0 ? 0 : column[i - 1]));
        }
      }
    }
  }

  private static Request readRequest(ByteReader input) {
    int columnMask = (int) input.readVarLong();
    int limit = (int) input.readVarLong();
    Probe[] probes = new Probe[input.readCount(1)];
    for (int index = 0; index < probes.length; index++) {
      int firstIndex = (int) input.readVarLong();
      int length = (int) input.readVarLong();
      int count = length == 0 ? (int) input.readVarLong() : input.readCount(length);
      long[][] columns = new long[length][];
      for (int column = 0; column < length; column++) {
        long[] values = new long[count];
        for (int i = 0; i < count; i++) {
          values[i] = input.readSignedVarLong() + (i == 0 ? 0 : values[i - 1]);
        }
        columns[column] = values;
      }
      probes[index] = new Probe(firstIndex, new Prefixes(columns, length, count));
    }
    return new Request(Arrays.asList(probes), columnMask, limit);
  }

  private static void writePages(Pages pages, ByteWriter output) {
    output.writeVarLong(pages.pages().size());
    for (Page page : pages.pages()) {
      output.writeVarLong(page.rowCount());
      output.writeVarLong(page.firstIndex());
      output.writeInts(page.prefixIndexes());
      for (PackedIds column : page.columns()) {
        column.writeIds(output);
      }
      Key resumeKey = page.resumeKey();
      output.writeLongs(resumeKey == null ? Buffers.NO_LONGS : Keys.toArray(resumeKey));
    }
  }

  private static Pages readPages(ByteReader input) {
    Page[] pages = new Page[input.readCount(1)];
    for (int index = 0; index < pages.length; index++) {
      int rowCount = (int) input.readVarLong();
      int firstIndex = (int) input.readVarLong();
      int[] prefixIndexes = input.readInts();
      PackedIds[] columns = new PackedIds[IndexOrder.COLUMN_COUNT];
      for (int column = 0; column < columns.length; column++) {
        columns[column] = PackedIds.readIds(input);
      }
      long[] key = input.readLongs();
      Key resumeKey = key.length == 0 ? null : Keys.fromArray(key);
      pages[index] =
          new Page(rowCount, firstIndex, prefixIndexes, Arrays.asList(columns), resumeKey);
    }
    return new Pages(Arrays.asList(pages));
  }
}
