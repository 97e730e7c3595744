package org.nunatak.admin.backup;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.ChangeFeed;
import org.nunatak.admin.storage.ObjectFormat;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.FileFormat;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.SegmentReader;
import org.nunatak.storage.segment.Segment;
import org.nunatak.storage.segment.SegmentEncoder;

/**
 * The sorted {@link Postings} of consecutive records, or a placeholder that refers to the runs of
 * their parts.
 *
 * @param window the positions of those records
 * @param firstKeys the first row of each frame
 */
record PostingRun(
    boolean isDivided, ChangeFeed.Window window, List<Key> firstKeys, List<FrameReference> frames) {
  static final ObjectFormat<PostingRun> FORMAT =
      new ObjectFormat<>(new FileFormat("history-index", 1), Codecs.of(PostingRun.class));

  static final PostingRun DIVIDED =
      new PostingRun(true, new ChangeFeed.Window(0, 0), List.of(), List.of());

  /** A lookup reads one frame, of about 100 KB. */
  private static final int FRAME_ROW_COUNT = 1 << 15;

  private static final int BYTES_PER_FRAME = 256;

  /** Stores the frames of a run with the merged rows of {@code parts}, each of which ascends. */
  static PostingRun writeRun(
      FrameWriter writer, ChangeFeed.Window window, List<Iterator<Key>> parts) {
    List<Key> firstKeys = new ArrayList<>();
    List<FrameReference> frames = new ArrayList<>();
    SegmentEncoder encoder = new SegmentEncoder();
    for (Iterator<Key> rows = Iterators.mergeSorted(parts, Comparator.<Key>naturalOrder());
        rows.hasNext(); ) {
      Key row = rows.next();
      if (encoder.getRowCount() == 0) {
        firstKeys.add(row);
      }
      encoder.add(row.first(), row.second(), row.third(), row.fourth(), false);
      int rowCount = encoder.getRowCount();
      if (rowCount == FRAME_ROW_COUNT || !rows.hasNext()) {
        frames.add(
            writer.addFrame(
                BackupStream.encodeFrame(new BackupFrame.Statements(encoder.finish())),
                FrameReference.NO_SHARD,
                rowCount));
      }
    }
    return new PostingRun(false, window, firstKeys, writer.storeFrames(frames));
  }

  static Iterator<Key> iterateSegment(byte[] segment) {
    SegmentReader reader = new SegmentReader(segment);
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Key computeNext() {
        return reader.next() ? reader.getKey() : endOfData();
      }
    };
  }

  long getRowCount() {
    return frames.stream().mapToLong(FrameReference::contentSize).sum();
  }

  long estimateBytes() {
    return (long) BYTES_PER_FRAME * frames.size();
  }

  /** Reads one frame at a time. */
  Iterator<Key> iterateRows(ObjectStore store) {
    return Iterators.concat(
        Iterators.transform(frames.iterator(), frame -> iterateSegment(readSegment(store, frame))));
  }

  /** Returns a source that keeps the frame that it has read last. */
  Postings.Source openSource(ObjectStore store, Deadline deadline) {
    Map<Integer, Segment> lastSegment = new HashMap<>();
    return (intervals, consumer) -> {
      for (KeyInterval interval : intervals) {
        int index = Collections.binarySearch(firstKeys, interval.start());
        for (index = index >= 0 ? index : Math.max(0, -index - 2);
            index < frames.size() && firstKeys.get(index).compareTo(interval.end()) < 0;
            index++) {
          Segment segment = lastSegment.get(index);
          if (segment == null) {
            deadline.checkActive();
            segment =
                new Segment(
                    MemorySegment.ofArray(readSegment(store, frames.get(index))), "postings");
            lastSegment.clear();
            lastSegment.put(index, segment);
          }
          for (SegmentReader reader = new SegmentReader(List.of(segment), interval);
              reader.next(); ) {
            consumer.accept(reader.getKey());
          }
        }
      }
    };
  }

  private static byte[] readSegment(ObjectStore store, FrameReference frame) {
    return ((BackupFrame.Statements) new FrameReader(store).readFrame(frame)).segment();
  }
}
