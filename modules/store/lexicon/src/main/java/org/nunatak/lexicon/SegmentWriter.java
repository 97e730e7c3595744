package org.nunatak.lexicon;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.BloomFilter;
import org.nunatak.runtime.CheckedLines;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.memory.SizeLimit;
import org.nunatak.term.TermBytes;

/** Writes runs from memory or from other segments to one {@link LexiconSegment}. */
final class SegmentWriter {
  /** Smaller inputs are stored raw: training costs a few milliseconds. */
  private static final long MIN_COMPRESSED_INPUT_BYTES = 256 << 10;

  /** Longer terms are stored raw, because the encoder needs a buffer of twice their length. */
  private static final int MAX_COMPRESSED_TERM_BYTES = SizeLimit.COMPRESSED_TERM.getValue();

  private static final int SAMPLE_TERM_COUNT = 2400;
  private static final int MAX_SAMPLE_LENGTH = 512;

  private static final int MAX_RUN_BYTE_COUNT = 1 << 29;

  private final BufferedOutput output;
  private final TermBlockWriter blocks;
  private final SymbolTables tables;
  private final SymbolTable.@Nullable Encoder resourceEncoder;
  private final SymbolTable.@Nullable Encoder literalEncoder;
  private final List<SegmentRun.Layout> layouts = new ArrayList<>();
  private final ReadBuffers buffers = new ReadBuffers();
  private final IntArrayList addresses = new IntArrayList();
  private final IntArrayList hashes = new IntArrayList();

  /** The {@link PrefixHashSums} of all runs. */
  private final LongArrayList prefixHashSums = new LongArrayList();

  private long runOffset;
  private long runHashSum;

  private SegmentWriter(BufferedOutput output, SymbolTables tables) {
    this.output = output;
    blocks = new TermBlockWriter(output);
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
      int clusterVersion,
      BooleanSupplier isCancelled) {
    List<TermRun> runs = runsByShard.values().stream().flatMap(List::stream).toList();
    long inputByteCount = runs.stream().mapToLong(TermRun::getByteCount).sum();
    SymbolTables tables =
        inputByteCount < MIN_COMPRESSED_INPUT_BYTES
            ? SymbolTables.EMPTY
            : preferredTables.adaptTo(
                sampleTerms(runs), clusterVersion >= LexiconSegment.NAMESPACE_CLUSTER_VERSION);
    SegmentWriter writer = new SegmentWriter(new BufferedOutput(file, inputByteCount), tables);
    writer.output.writeBytes(LexiconSegment.createHeader(tables), FileFormat.HEADER_BYTES);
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
        if (run.tryReadTerm((int) offset, MAX_COMPRESSED_TERM_BYTES, buffers.term, buffers)) {
          samples.add(
              Arrays.copyOf(buffers.term.bytes, Math.min(buffers.term.length, MAX_SAMPLE_LENGTH)));
        }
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
        run.prefetchScan(0, offset);
        long index = run.getFirstIndex() + offset;
        if (run instanceof MemoryRun heapRun) {
          // Without a copy, since one term may take a fifth of the heap.
          writeTerm(
              index,
              heapRun.getData(),
              heapRun.getStart(offset),
              heapRun.getStart(offset + 1),
              /* isEncoded= */ false);
        } else {
          run.readTerm(offset, buffers.term, buffers);
          boolean isLiteral = SymbolTables.isLiteral(buffers.term.bytes[0]);
          writeTerm(
              index,
              buffers.term.bytes,
              0,
              buffers.term.length,
              buffers.codes.length > 0 && (isLiteral ? reusesLiterals : reusesResources));
        }
      }
    }
    finishRun(shard, firstIndex);
  }

  /** Writes {@code bytes[start, end)}, whose codes are in {@link #buffers} if {@code isEncoded}. */
  private void writeTerm(long index, byte[] bytes, int start, int end, boolean isEncoded) {
    boolean isLiteral = SymbolTables.isLiteral(bytes[start]);
    ByteSink codes = buffers.codes;
    long hash = TermBytes.computeHash(bytes, start, end);
    hashes.add((int) hash);
    runHashSum += ShardDigest.hashEntry(index, hash);
    if (hashes.size() % PrefixHashSums.STEP_TERM_COUNT == 0) {
      prefixHashSums.add(runHashSum);
    }
    SymbolTable.Encoder encoder = isLiteral ? literalEncoder : resourceEncoder;
    if (end - start > MAX_COMPRESSED_TERM_BYTES && !isEncoded) {
      encoder = null;
    }
    if (encoder != null && !isEncoded) {
      codes.length = 0;
      encoder.encode(bytes, start, end, codes);
    }
    if (encoder == null || codes.length >= end - start) {
      blocks.addTerm(bytes, start, end - start, /* isRaw= */ true, isLiteral);
    } else {
      blocks.addTerm(codes.bytes, 0, codes.length, /* isRaw= */ false, isLiteral);
    }
    if (blocks.getTermCount() == TermBlock.TERM_COUNT) {
      writeBlock();
    }
  }

  private void writeBlock() {
    blocks.writeBlock(addresses.size());
    addresses.add(getAddress());
  }

  private int getAddress() {
    return Math.toIntExact(output.getOffset() - runOffset);
  }

  /** Writes the indexes of the current run and returns its term count. */
  private int finishRun(int shard, long firstIndex) {
    int termCount = hashes.size();
    if (blocks.getTermCount() > 0) {
      writeBlock();
    }
    output.alignTo(Integer.BYTES);
    layouts.add(new SegmentRun.Layout(shard, firstIndex, termCount, runOffset, getAddress()));
    output.writeInts(addresses);
    output.alignTo(CheckedLines.LINE_BYTES);
    output.writeLongs(
        BloomFilter.createLines(
            termCount, offset -> SegmentRun.getFilterHash(hashes.getInt(offset))));
    output.writeLongs(SlotTable.createLines(hashes));
    if (termCount % PrefixHashSums.STEP_TERM_COUNT != 0) {
      prefixHashSums.add(runHashSum);
    }
    runHashSum = 0;
    addresses.clear();
    hashes.clear();
    runOffset = output.getOffset();
    return termCount;
  }

  private void writeFooter() {
    byte[] footer = LexiconSegment.encodeFooter(tables, layouts, prefixHashSums);
    output.writeBytes(footer, footer.length);
    output.finish();
  }
}
