package org.nunatak.lexicon;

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

  private static final int SAMPLE_TERM_COUNT = 1500;
  private static final int MAX_SAMPLE_LENGTH = 512;

  /** An existing table is kept unless a new one encodes the sample this much shorter. */
  private static final double MIN_RETRAINING_GAIN = 1.04;

  private static final int MAX_RUN_BYTE_COUNT = 1 << 30;

  private final PagedOutput output;
  private final SymbolTable symbolTable;
  private final SymbolTable.@Nullable Encoder encoder;
  private final List<SegmentRun.Layout> layouts = new ArrayList<>();
  private final ReadBuffers buffers = new ReadBuffers();
  private final IntArrayList addresses = new IntArrayList();
  private final IntArrayList hashes = new IntArrayList();
  private long runOffset;

  private SegmentWriter(PagedOutput output, SymbolTable symbolTable) {
    this.output = output;
    this.symbolTable = symbolTable;
    encoder = symbolTable.isEmpty() ? null : symbolTable.createEncoder();
  }

  /**
   * Writes and syncs a segment with the consecutive runs of each shard.
   *
   * @param preferredTable the table to use if it fits the terms, so that merges need not re-encode
   * @return false if {@code isCancelled} interrupted it
   */
  static boolean writeSegment(
      DiskFile file,
      Map<Integer, List<TermRun>> runsByShard,
      SymbolTable preferredTable,
      BooleanSupplier isCancelled) {
    List<TermRun> runs = runsByShard.values().stream().flatMap(List::stream).toList();
    long inputByteCount = runs.stream().mapToLong(TermRun::getByteCount).sum();
    SymbolTable table =
        inputByteCount < MIN_COMPRESSED_INPUT_BYTES
            ? SymbolTable.EMPTY
            : chooseTable(runs, preferredTable);
    SegmentWriter writer = new SegmentWriter(new PagedOutput(file, inputByteCount), table);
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

  private static SymbolTable chooseTable(List<TermRun> runs, SymbolTable preferredTable) {
    List<byte[]> samples = sampleTerms(runs);
    SymbolTable trainedTable = SymbolTableTrainer.train(samples.subList(0, samples.size() * 2 / 3));
    List<byte[]> heldOut = samples.subList(samples.size() * 2 / 3, samples.size());
    return SymbolTableTrainer.getEncodedSize(preferredTable, heldOut)
            > MIN_RETRAINING_GAIN * SymbolTableTrainer.getEncodedSize(trainedTable, heldOut)
        ? trainedTable
        : preferredTable;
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
      SegmentRun reusableRun =
          run instanceof SegmentRun stored
                  && stored.getSegment().getSymbolTable().hasSameSymbols(symbolTable)
              ? stored
              : null;
      for (int offset = 0; offset < run.getTermCount(); offset++) {
        if (hashes.size() == TermRun.MAX_TERM_COUNT
            || output.getOffset() - runOffset >= MAX_RUN_BYTE_COUNT) {
          firstIndex += finishRun(shard, firstIndex);
        }
        writeTerm(run, offset, reusableRun != null && reusableRun.isEncoded(offset));
      }
    }
    finishRun(shard, firstIndex);
  }

  private void writeTerm(TermRun run, int offset, boolean reusesCodes) {
    ByteSink term = buffers.term;
    ByteSink codes = buffers.codes;
    term.length = 0;
    run.readTerm(offset, term, buffers);
    hashes.add((int) TermBytes.computeHash(term.bytes, 0, term.length));
    if (encoder != null && !reusesCodes) {
      codes.length = 0;
      encoder.encode(term.bytes, 0, term.length, codes);
    }
    boolean isRaw = encoder == null || codes.length >= term.length;
    int address = Math.toIntExact(output.getOffset() - runOffset);
    addresses.add(isRaw ? address | SegmentRun.RAW_FLAG : address);
    ByteSink stored = isRaw ? term : codes;
    output.writeBytes(stored.bytes, stored.length);
  }

  /** Writes the indexes of the current run and returns its term count. */
  private int finishRun(int shard, long firstIndex) {
    int termCount = hashes.size();
    addresses.add(Math.toIntExact(output.getOffset() - runOffset));
    output.alignToInt();
    layouts.add(
        new SegmentRun.Layout(
            shard,
            firstIndex,
            termCount,
            runOffset,
            Math.toIntExact(output.getOffset() - runOffset)));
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
            + symbolTable.getSerializedSize()
            + Integer.BYTES
            + layouts.size() * SegmentRun.Layout.SERIALIZED_SIZE;
    ByteBuffer footer = ByteBuffer.allocate(metadataLength + LexiconSegment.TRAILER_SIZE);
    footer.putLong(output.getOffset());
    symbolTable.write(footer);
    footer.putInt(layouts.size());
    layouts.forEach(layout -> layout.write(footer));
    footer
        .putInt(metadataLength)
        .putInt(Checksums.computeChecksum(footer.array(), 0, metadataLength));
    output.finish(footer.flip());
  }
}
