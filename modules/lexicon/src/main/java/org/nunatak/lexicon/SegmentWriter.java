package org.nunatak.lexicon;

import static com.google.common.base.Preconditions.checkState;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Checksums;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.FileFormat;
import org.nunatak.term.TermBytes;

/** Writes runs from memory or from other segments to one {@link LexiconSegment}. */
final class SegmentWriter {
  /** Smaller inputs are stored raw: training costs a few milliseconds. */
  private static final long MIN_COMPRESSED_INPUT_BYTES = 256 << 10;

  private static final int SAMPLE_TERM_COUNT = 2400;
  private static final int MAX_SAMPLE_LENGTH = 512;

  private static final int MAX_RUN_BYTE_COUNT = 1 << 29;

  private final PagedOutput output;
  private final SymbolTables tables;
  private final SymbolTable.@Nullable Encoder resourceEncoder;
  private final SymbolTable.@Nullable Encoder literalEncoder;
  private final List<SegmentRun.Layout> layouts = new ArrayList<>();
  private final ReadBuffers buffers = new ReadBuffers();
  private final IntArrayList addresses = new IntArrayList();
  private final IntArrayList hashes = new IntArrayList();
  private long runOffset;

  private SegmentWriter(PagedOutput output, SymbolTables tables) {
    this.output = output;
    this.tables = tables;
    resourceEncoder = tables.resources().isEmpty() ? null : tables.resources().createEncoder();
    literalEncoder = tables.literals().isEmpty() ? null : tables.literals().createEncoder();
  }

  /**
   * Writes and syncs a segment with the consecutive runs of each shard.
   *
   * @param preferredTables the tables to use if they fit the terms, so that merges need not
   *     re-encode
   * @return false if {@code isCancelled} interrupted it
   */
  static boolean writeSegment(
      DiskFile file,
      Map<Integer, List<TermRun>> runsByShard,
      SymbolTables preferredTables,
      BooleanSupplier isCancelled) {
    List<TermRun> runs = runsByShard.values().stream().flatMap(List::stream).toList();
    long inputByteCount = runs.stream().mapToLong(TermRun::getByteCount).sum();
    SymbolTables tables =
        inputByteCount < MIN_COMPRESSED_INPUT_BYTES
            ? SymbolTables.EMPTY
            : preferredTables.adaptTo(sampleTerms(runs));
    SegmentWriter writer = new SegmentWriter(new PagedOutput(file, inputByteCount), tables);
    writer.output.writeBytes(LexiconSegment.FORMAT.createHeader(), FileFormat.HEADER_BYTES);
    for (Map.Entry<Integer, List<TermRun>> entry : runsByShard.entrySet()) {
      if (isCancelled.getAsBoolean()) {
        return false;
      }
      writer.writeShard(entry.getKey(), entry.getValue());
    }
    writer.writeFooter();
    return true;
  }

  private static List<byte[]> sampleTerms(List<TermRun> runs) {
    long termCount = runs.stream().mapToLong(TermRun::getTermCount).sum();
    long stride = Math.ceilDiv(termCount, SAMPLE_TERM_COUNT);
    List<byte[]> samples = new ArrayList<>();
    ReadBuffers buffers = new ReadBuffers();
    long offset = 0;
    for (TermRun run : runs) {
      for (; offset < run.getTermCount(); offset += stride) {
        buffers.term.length = 0;
        run.readTerm((int) offset, buffers.term, buffers);
        samples.add(
            Arrays.copyOf(buffers.term.bytes, Math.min(buffers.term.length, MAX_SAMPLE_LENGTH)));
      }
      offset -= run.getTermCount();
    }
    Collections.shuffle(samples, new Random(termCount));
    return samples;
  }

  private void writeShard(int shard, List<TermRun> runs) {
    long firstIndex = runs.getFirst().getFirstIndex();
    runOffset = output.getOffset();
    for (TermRun run : runs) {
      SymbolTables inputTables =
          run instanceof SegmentRun stored
              ? stored.getSegment().getSymbolTables()
              : SymbolTables.EMPTY;
      boolean reusesResources = inputTables.resources().hasSameSymbols(tables.resources());
      boolean reusesLiterals = inputTables.literals().hasSameSymbols(tables.literals());
      for (int offset = 0; offset < run.getTermCount(); offset++) {
        if (hashes.size() == TermRun.MAX_TERM_COUNT
            || output.getOffset() - runOffset >= MAX_RUN_BYTE_COUNT) {
          firstIndex += finishRun(shard, firstIndex);
        }
        buffers.term.length = 0;
        buffers.codes.length = 0;
        run.readTerm(offset, buffers.term, buffers);
        boolean isLiteral = SymbolTables.isLiteral(buffers.term.bytes[0]);
        writeTerm(
            isLiteral, buffers.codes.length > 0 && (isLiteral ? reusesLiterals : reusesResources));
      }
    }
    finishRun(shard, firstIndex);
  }

  /** Writes the term in {@link #buffers}, whose codes are current if {@code isEncoded}. */
  private void writeTerm(boolean isLiteral, boolean isEncoded) {
    ByteSink term = buffers.term;
    ByteSink codes = buffers.codes;
    hashes.add((int) TermBytes.computeHash(term.bytes, 0, term.length));
    SymbolTable.Encoder encoder = isLiteral ? literalEncoder : resourceEncoder;
    if (encoder != null && !isEncoded) {
      codes.length = 0;
      encoder.encode(term.bytes, 0, term.length, codes);
    }
    boolean isRaw = encoder == null || codes.length >= term.length;
    addresses.add(
        getAddress()
            | (isRaw ? SegmentRun.RAW_FLAG : 0)
            | (isLiteral ? SegmentRun.LITERAL_FLAG : 0));
    ByteSink stored = isRaw ? term : codes;
    output.writeBytes(stored.bytes, stored.length);
  }

  private int getAddress() {
    long address = output.getOffset() - runOffset;
    checkState(address <= SegmentRun.ADDRESS_MASK, "a run of %s bytes is too large", address);
    return (int) address;
  }

  /** Writes the indexes of the current run and returns its term count. */
  private int finishRun(int shard, long firstIndex) {
    int termCount = hashes.size();
    addresses.add(getAddress());
    output.alignToInt();
    layouts.add(new SegmentRun.Layout(shard, firstIndex, termCount, runOffset, getAddress()));
    output.writeInts(addresses.elements(), addresses.size());
    int[] slots = SegmentRun.buildSlots(hashes.toIntArray());
    output.writeInts(slots, slots.length);
    addresses.clear();
    hashes.clear();
    runOffset = output.getOffset();
    return termCount;
  }

  private void writeFooter() {
    int metadataLength =
        Long.BYTES
            + tables.getSerializedSize()
            + Integer.BYTES
            + layouts.size() * SegmentRun.Layout.SERIALIZED_SIZE;
    ByteBuffer footer = ByteBuffer.allocate(metadataLength + LexiconSegment.TRAILER_SIZE);
    footer.putLong(output.getOffset());
    tables.write(footer);
    footer.putInt(layouts.size());
    layouts.forEach(layout -> layout.write(footer));
    footer
        .putInt(metadataLength)
        .putInt(Checksums.computeChecksum(footer.array(), 0, metadataLength));
    output.finish(footer.flip());
  }
}
