package org.nunatak.storage.row;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import org.nunatak.runtime.CheckedLines;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.DamagedReplicaException;
import org.nunatak.runtime.DiskFile;

/** A memtable run in a mapped temporary file, with one row in each checksummed line. */
public record SpilledRun(CheckedLines lines, int firstLine, int rowCount) implements MemtableRun {
  private static final int LINES_PER_WRITE = 4096;

  /** Writes {@code run} to the lines of {@code file} from {@code firstLine} on. */
  public static void writeRun(LongBuffer run, DiskFile file, int firstLine) {
    int rowCount = SortedRows.getRowCount(run);
    for (int firstRow = 0; firstRow < rowCount; firstRow += LINES_PER_WRITE) {
      int lineCount = Math.min(LINES_PER_WRITE, rowCount - firstRow);
      long[] words = new long[lineCount * CheckedLines.STRIDE];
      for (int line = 0; line < lineCount; line++) {
        run.get((firstRow + line) * Rows.WIDTH, words, line * CheckedLines.STRIDE, Rows.WIDTH);
      }
      ByteBuffer bytes =
          ByteBuffer.allocate(words.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
      bytes.asLongBuffer().put(CheckedLines.addChecksums(words, firstLine + firstRow));
      file.write((long) (firstLine + firstRow) * CheckedLines.LINE_BYTES, bytes);
    }
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public long getValue(int row, int column) {
    return readRow(row, new long[CheckedLines.WORD_COUNT])[column];
  }

  @Override
  public void copyRows(int firstRow, int copiedCount, long[] target) {
    long[] words = new long[CheckedLines.WORD_COUNT];
    for (int row = 0; row < copiedCount; row++) {
      System.arraycopy(readRow(firstRow + row, words), 0, target, row * Rows.WIDTH, Rows.WIDTH);
    }
  }

  /** Only open views read the file, so damage needs no repair. */
  private long[] readRow(int row, long[] words) {
    try {
      lines.readLine(firstLine + row, words, 0);
      return words;
    } catch (CorruptDataException failure) {
      throw new DamagedReplicaException(failure);
    } catch (InternalError failure) {
      throw new DamagedReplicaException(
          new CorruptDataException("cannot read a page of a spilled memtable", failure));
    }
  }
}
