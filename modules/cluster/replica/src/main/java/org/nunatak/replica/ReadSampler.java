package org.nunatak.replica;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Keyspace;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.RunCounts;
import org.nunatak.storage.read.StatementCursor;

/** Samples the keys that reads start at, in proportion to their work. Thread-safe. */
final class ReadSampler {
  /** The work of a seek. A scanned row counts 1. */
  static final int SEEK_WORK = 32;

  /**
   * A batch of prefixes counts little more than one seek, because its message costs more than its
   * keys. Spreading those keys over more nodes would only multiply the messages.
   */
  private static final int PREFIXES_PER_WORK = 4;

  private static final int TARGET_SAMPLE_COUNT = 2_000;
  private static final long MINIMUM_INTERVAL = 4L * SEEK_WORK;

  /** A key that stands for {@code work}. */
  record Sample(Keyspace keyspace, Key key, long work) {}

  private List<Sample> samples = new ArrayList<>();
  private volatile long interval = MINIMUM_INTERVAL;

  /** Only seeds the phase of each cursor, so a lost update does no harm. */
  private int cursorCount;

  /** Returns a cursor that reads through {@code cursor} and reports its work. */
  StatementCursor wrapCursor(StatementCursor cursor, Keyspace keyspace) {
    long firstSampleWork = Math.floorMod(HashCommon.murmurHash3((long) ++cursorCount), interval);
    return new SampledCursor(cursor, keyspace, firstSampleWork);
  }

  /** Returns the samples since the previous call, and adapts the rate to their number. */
  synchronized List<Sample> drainSamples() {
    List<Sample> drained = samples;
    samples = new ArrayList<>();
    long totalWork = drained.stream().mapToLong(Sample::work).sum();
    interval = Math.max(MINIMUM_INTERVAL, totalWork / TARGET_SAMPLE_COUNT);
    return drained;
  }

  private synchronized void addSample(Sample sample) {
    samples.add(sample);
    if (samples.size() % TARGET_SAMPLE_COUNT == 0) {
      interval = 2 * interval;
    }
  }

  private final class SampledCursor implements StatementCursor {
    private final StatementCursor cursor;
    private final Keyspace keyspace;
    private final long[] lastStart = new long[IndexOrder.COLUMN_COUNT];

    private long workUntilSample;

    SampledCursor(StatementCursor cursor, Keyspace keyspace, long workUntilSample) {
      this.cursor = cursor;
      this.keyspace = keyspace;
      this.workUntilSample = workUntilSample;
    }

    @Override
    public void seek(long[] start, long[] end) {
      cursor.seek(start, end);
      System.arraycopy(start, 0, lastStart, 0, IndexOrder.COLUMN_COUNT);
      addWork(SEEK_WORK);
    }

    @Override
    public int read(long[] @Nullable [] columns, int offset, int limit) {
      int rowCount = cursor.read(columns, offset, limit);
      addWork(rowCount);
      return rowCount;
    }

    @Override
    public void setFilterHint(long value) {
      cursor.setFilterHint(value);
    }

    @Override
    public void setRunCounts(RunCounts counts) {
      cursor.setRunCounts(counts);
    }

    @Override
    public long countRemainingRows() {
      return cursor.countRemainingRows();
    }

    @Override
    public void seekPrefixes(long[][] prefixColumns, int prefixLength, int from, int to) {
      cursor.seekPrefixes(prefixColumns, prefixLength, from, to);
      Arrays.fill(lastStart, 0);
      if (from < to) {
        int index =
            from + Math.floorMod(HashCommon.murmurHash3(workUntilSample + cursorCount), to - from);
        for (int column = 0; column < prefixLength; column++) {
          lastStart[column] = prefixColumns[column][index];
        }
        addWork(SEEK_WORK + (to - from) / PREFIXES_PER_WORK);
      }
    }

    @Override
    public int readMatches(
        long[] @Nullable [] columns, int[] prefixIndexes, int offset, int limit) {
      int rowCount = cursor.readMatches(columns, prefixIndexes, offset, limit);
      addWork(rowCount);
      return rowCount;
    }

    private void addWork(int work) {
      workUntilSample -= work;
      if (workUntilSample < 0) {
        long step = interval;
        long sampledWork = Math.ceilDiv(-workUntilSample, step) * step;
        workUntilSample += sampledWork;
        Key key = new Key(lastStart[0], lastStart[1], lastStart[2], lastStart[3]);
        addSample(new Sample(keyspace, key, sampledWork));
      }
    }
  }
}
