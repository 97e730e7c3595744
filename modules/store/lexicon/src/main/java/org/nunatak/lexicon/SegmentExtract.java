package org.nunatak.lexicon;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.CheckedLines;
import org.nunatak.runtime.FileFormat;

/**
 * The bytes of a segment file that has only some runs of a stored one. Offsets and checksums within
 * a run are relative, so its bytes are copied unchanged. See journal/repair-speed.md.
 */
final class SegmentExtract {
  private final LexiconSegment segment;
  private final List<SegmentRun> runs;
  private final List<SegmentRun.Layout> layouts = new ArrayList<>();
  private final long footerOffset;
  private final byte[] footer;
  private final long id;

  private SegmentExtract(List<SegmentRun> runs) {
    this.runs = runs;
    segment = runs.getFirst().getSegment();
    LongArrayList hashSums = new LongArrayList();
    long offset = FileFormat.HEADER_BYTES;
    for (SegmentRun run : runs) {
      // The padding within a run depends on its offset in a line.
      offset += Math.floorMod(run.getFileOffset() - offset, CheckedLines.LINE_BYTES);
      layouts.add(run.createLayout(offset));
      run.copyHashSums(hashSums);
      offset += run.getByteCount();
    }
    footerOffset = offset;
    footer = LexiconSegment.encodeFooter(segment.getSymbolTables(), layouts, hashSums);
    id = Hashing.murmur3_128().hashBytes(footer).asLong();
  }

  /** Implements {@link Lexicon#readExtract}. The caller has pinned the runs of {@code table}. */
  static @Nullable ExtractChunk readChunk(
      ShardTable table,
      int[] shards,
      long[] firstIndexes,
      ExtractChunk.Position position,
      int byteLimit) {
    Map<LexiconSegment, List<SegmentRun>> runsBySegment = new LinkedHashMap<>();
    long remainingByteCount = 0;
    for (int index = 0; index < shards.length; index++) {
      LexiconSegment firstSegment = null;
      for (TermRun run : table.getRuns(shards[index])) {
        if (run instanceof SegmentRun stored) {
          if (stored.getFirstIndex() == firstIndexes[index]
              && stored.getSegment().isExtractable()) {
            firstSegment = stored.getSegment();
          }
          if (stored.getSegment().equals(firstSegment)) {
            runsBySegment.computeIfAbsent(stored.getSegment(), _ -> new ArrayList<>()).add(stored);
          }
          remainingByteCount += firstSegment == null ? 0 : stored.getByteCount();
        }
      }
    }
    List<SegmentExtract> extracts =
        runsBySegment.values().stream().map(SegmentExtract::new).toList();
    for (SegmentExtract extract : extracts) {
      if (extract.id == position.extractId()) {
        return extract.readBytes(position.offset(), byteLimit);
      }
    }
    return remainingByteCount < byteLimit ? null : extracts.getFirst().readBytes(0, byteLimit);
  }

  private ExtractChunk readBytes(long offset, int byteLimit) {
    long remainingByteCount = footerOffset + footer.length - offset;
    byte[] bytes = new byte[(int) Math.min(byteLimit, remainingByteCount)];
    copyOverlap(
        MemorySegment.ofArray(LexiconSegment.createHeader(segment.getSymbolTables())),
        -offset,
        bytes);
    for (int index = 0; index < runs.size(); index++) {
      SegmentRun run = runs.get(index);
      long targetOffset = layouts.get(index).fileOffset() - offset;
      long start = Math.max(0, -targetOffset);
      long end = Math.min(run.getByteCount(), bytes.length - targetOffset);
      if (start < end) {
        segment.getFile().prefetch(run.getFileOffset() + start, end - start);
        copyOverlap(
            segment.getFile().getMemory().asSlice(run.getFileOffset(), run.getByteCount()),
            targetOffset,
            bytes);
      }
    }
    copyOverlap(MemorySegment.ofArray(footer), footerOffset - offset, bytes);
    return new ExtractChunk(
        new ExtractChunk.Position(id, offset), bytes, bytes.length == remainingByteCount);
  }

  /** Copies {@code source} to {@code targetOffset}, without the bytes outside {@code target}. */
  private static void copyOverlap(MemorySegment source, long targetOffset, byte[] target) {
    int start = Math.clamp(targetOffset, 0, target.length);
    int end = Math.clamp(targetOffset + source.byteSize(), 0, target.length);
    if (start < end) {
      MemorySegment.copy(
          source, ValueLayout.JAVA_BYTE, start - targetOffset, target, start, end - start);
    }
  }
}
