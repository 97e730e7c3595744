package org.nunatak.query.access;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.dictionary.TermAttachment;
import org.nunatak.query.access.SpanMessages.Page;
import org.nunatak.query.access.SpanMessages.Pages;
import org.nunatak.query.access.SpanMessages.Probe;
import org.nunatak.query.access.SpanMessages.Request;
import org.nunatak.query.table.Buffers;
import org.nunatak.runtime.ByteReader;
import org.nunatak.runtime.ByteWriter;
import org.nunatak.runtime.Codec;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;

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

  static <T> Codec<T> createCodec(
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
    writeStar(request.star(), output);
    writeRunFilter(request.runFilter(), output);
    output.writeByte(request.needsTerms() ? 1 : 0);
    writeUnusedFields(2, output);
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
    Star star = readStar(input);
    RunFilter runFilter = readRunFilter(input);
    boolean needsTerms = input.readByte() != 0;
    var _ = input.readBytes();
    var _ = input.readVarLong();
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
    return new Request(Arrays.asList(probes), columnMask, limit, star, runFilter, needsTerms);
  }

  private static void writeRunFilter(@Nullable RunFilter filter, ByteWriter output) {
    output.writeByte(filter == null ? 0 : filter.columnCount());
    if (filter != null) {
      long[] graphIds = filter.graphs().graphIds();
      output.writeByte(filter.graphs().includesDefaultGraph() ? 1 : 0);
      output.writeByte(graphIds == null ? 0 : 1);
      if (graphIds != null) {
        output.writeLongs(graphIds);
      }
    }
  }

  private static @Nullable RunFilter readRunFilter(ByteReader input) {
    int columnCount = input.readByte();
    if (columnCount == 0) {
      return null;
    }
    boolean includesDefaultGraph = input.readByte() != 0;
    return new RunFilter(
        columnCount,
        new GraphSet(input.readByte() == 0 ? null : input.readLongs(), includesDefaultGraph));
  }

  /** Writes empty values for the fields with which cluster version 5 forwarded lookups. */
  private static void writeUnusedFields(int count, ByteWriter output) {
    for (int index = 0; index < count; index++) {
      output.writeVarLong(0);
    }
  }

  private static void writeStar(Star star, ByteWriter output) {
    output.writeLongs(star.predicates());
    writeUnusedFields(1, output);
    output.writeByte(star.decodesNodes() ? 1 : 0);
    writeUnusedFields(2, output);
  }

  private static Star readStar(ByteReader input) {
    Star star = new Star(input.readLongs(), input.readLongs(), input.readByte() != 0);
    // Skips the decoded predicates and the linked stars of cluster version 5.
    var _ = input.readLongs();
    for (int count = input.readCount(1); count > 0; count--) {
      var _ = input.readVarLong();
      var _ = input.readByte();
      var _ = readStar(input);
    }
    return star;
  }

  static <T> List<T> readList(ByteReader input, Supplier<T> readElement) {
    int count = input.readCount(1);
    List<T> elements = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      elements.add(readElement.get());
    }
    return elements;
  }

  private static void writePages(Pages pages, ByteWriter output) {
    output.writeVarLong(pages.pages().size());
    for (Page page : pages.pages()) {
      writePage(page, output);
    }
    writeUnusedFields(2, output);
    writeAttachment(pages.terms(), output);
    writeUnusedFields(1, output);
  }

  private static Pages readPages(ByteReader input) {
    List<Page> pages = readList(input, () -> readPage(input));
    var _ = input.readVarLong();
    var _ = input.readVarLong();
    return new Pages(pages, readAttachment(input));
  }

  static void writeAttachment(TermAttachment attachment, ByteWriter output) {
    output.writeLongs(attachment.ids());
    writeTerms(attachment.terms(), output);
  }

  static TermAttachment readAttachment(ByteReader input) {
    return new TermAttachment(input.readLongs(), readTerms(input));
  }

  static void writeTerms(TermBatch terms, ByteWriter output) {
    output.writeInts(terms.offsets());
    output.writeBytes(terms.data());
  }

  static TermBatch readTerms(ByteReader input) {
    int[] offsets = input.readInts();
    return new TermBatch(input.readBytes(), offsets);
  }

  static void writePage(Page page, ByteWriter output) {
    output.writeVarLong(page.rowCount());
    output.writeVarLong(page.firstIndex());
    output.writeInts(page.prefixIndexes());
    for (PackedIds column : page.columns()) {
      column.writeIds(output);
    }
    Key resumeKey = page.resumeKey();
    output.writeLongs(resumeKey == null ? Buffers.NO_LONGS : Keys.toArray(resumeKey));
  }

  static Page readPage(ByteReader input) {
    int rowCount = (int) input.readVarLong();
    int firstIndex = (int) input.readVarLong();
    int[] prefixIndexes = input.readInts();
    PackedIds[] columns = new PackedIds[IndexOrder.COLUMN_COUNT];
    for (int column = 0; column < columns.length; column++) {
      columns[column] = PackedIds.readIds(input);
    }
    long[] key = input.readLongs();
    Key resumeKey = key.length == 0 ? null : Keys.fromArray(key);
    return new Page(rowCount, firstIndex, prefixIndexes, Arrays.asList(columns), resumeKey);
  }
}
