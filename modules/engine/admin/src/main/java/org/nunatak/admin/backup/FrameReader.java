package org.nunatak.admin.backup;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.runtime.CorruptDataException;

/**
 * Reads frames from data objects. Throws {@link CorruptDataException} for one that is damaged or
 * absent.
 */
record FrameReader(ObjectStore store) {
  /**
   * Passes {@code frames} to {@code consumer} in order, and refuses one that decodes to more than
   * {@code byteLimit}.
   */
  void readFrames(List<FrameReference> frames, int byteLimit, Consumer<BackupFrame> consumer) {
    frames.forEach(
        frame -> BackupStream.checkFrameSize(frame.length(), byteLimit, frame.objectName()));
    readEncodedFrames(
        frames, encoded -> consumer.accept(BackupStream.decodeFrame(encoded, byteLimit)));
  }

  BackupFrame readFrame(FrameReference frame) {
    List<BackupFrame> frames = new ArrayList<>();
    readFrames(List.of(frame), BackupStream.FRAME_BYTE_LIMIT, frames::add);
    return frames.getFirst();
  }

  /** Like {@link #readFrames}, without decoding. Adjacent frames share a request. */
  void readEncodedFrames(List<FrameReference> frames, Consumer<ByteBuffer> consumer) {
    for (int start = 0, end; start < frames.size(); start = end) {
      FrameReference first = frames.get(start);
      end = start + 1;
      while (end < frames.size()
          && frames.get(end).objectName().equals(first.objectName())
          && frames.get(end).offset() == frames.get(end - 1).getEnd()
          && frames.get(end).getEnd() - first.offset() <= FrameWriter.OBJECT_BYTE_LIMIT) {
        end++;
      }
      int length = frames.get(end - 1).getEnd() - first.offset();
      byte[] bytes = store.readRange(first.objectName(), first.offset(), length);
      if (bytes.length < length) {
        throw createTruncationError(first.objectName());
      }
      for (FrameReference frame : frames.subList(start, end)) {
        int offset = frame.offset() - first.offset();
        if (!FrameReference.Hash.computeHash(bytes, offset, frame.length()).equals(frame.hash())) {
          throw new CorruptDataException(
              "the frame at offset %d of %s in %s fails its checksum"
                  .formatted(frame.offset(), frame.objectName(), store));
        }
        consumer.accept(ByteBuffer.wrap(bytes, offset, frame.length()));
      }
    }
  }

  /** Reads the frames of {@code indexes}, which a new backup may reuse, and returns their size. */
  long verifyBase(List<IndexReference> indexes) {
    try {
      return verifyIndexes(indexes);
    } catch (CorruptDataException failure) {
      throw BackupChain.createExtensionError(failure);
    }
  }

  /** Like {@link #verifyIndex}, for an earlier backup of a chain that a new one extends. */
  long verifySupersededIndex(String indexName) {
    try {
      return verifyIndex(indexName);
    } catch (CorruptDataException failure) {
      throw BackupChain.createExtensionError(failure);
    }
  }

  /** Reads the frames of {@code indexes}, and returns their size. */
  long verifyIndexes(List<IndexReference> indexes) {
    return verifyFrames(listFrames(indexes));
  }

  /** Checks that {@code indexes} and their data objects exist, without reading a frame. */
  void checkObjects(List<IndexReference> indexes) {
    checkSizes(listFrames(indexes));
  }

  private List<FrameReference> listFrames(List<IndexReference> indexes) {
    return indexes.stream().flatMap(index -> index.readFrames(store).stream()).distinct().toList();
  }

  /** Checks that the objects of {@code frames} exist and are long enough, without reading them. */
  private void checkSizes(List<FrameReference> frames) {
    frames.stream()
        .collect(Collectors.toMap(FrameReference::objectName, FrameReference::getEnd, Math::max))
        .forEach((objectName, end) -> {
          if (store.getSize(objectName) < end) {
            throw createTruncationError(objectName);
          }
        });
  }

  /**
   * Reads the frames that an index has in its own directory, and returns their size. The others are
   * read with the indexes that wrote them. A backup reuses only frames that the previous one lists,
   * so the sizes of those in the latest other directory show whether it continues that very backup.
   */
  long verifyIndex(String indexName) {
    List<FrameReference> frames = FrameIndex.FORMAT.readValue(store, indexName).frames();
    String directory = getDirectory(indexName);
    frames.stream()
        .map(frame -> getDirectory(frame.objectName()))
        .filter(otherDirectory -> !otherDirectory.equals(directory))
        .map(otherDirectory -> Ints.tryParse(otherDirectory.replace("/", "")))
        .filter(Objects::nonNull)
        .max(Integer::compare)
        .ifPresent(backupNumber -> checkSizes(selectFrames(frames, backupNumber + "/")));
    return verifyFrames(selectFrames(frames, directory));
  }

  private static String getDirectory(String objectName) {
    return objectName.substring(0, objectName.indexOf('/') + 1);
  }

  private static List<FrameReference> selectFrames(List<FrameReference> frames, String directory) {
    return frames.stream().filter(frame -> frame.objectName().startsWith(directory)).toList();
  }

  private long verifyFrames(List<FrameReference> frames) {
    readEncodedFrames(frames, _ -> {});
    return frames.stream().mapToLong(FrameReference::length).sum();
  }

  private CorruptDataException createTruncationError(String objectName) {
    return new CorruptDataException(
        "%s is truncated or missing in %s".formatted(objectName, store));
  }
}
