package org.nunatak.admin.backup;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.memory.SizeLimit;

/**
 * Packs frames into data objects, each of which is a {@link BackupStream} without an end. An
 * object's name is a hash of its task and its frames, so a repeated task stores nothing twice.
 */
final class FrameWriter {
  static final int OBJECT_BYTE_LIMIT = SizeLimit.BACKUP_OBJECT.getValue();

  private final ObjectStore store;
  private final String taskName;
  private final List<byte[]> pendingFrames = new ArrayList<>();
  private final Map<String, String> namesByProvisionalName = new HashMap<>();
  private String provisionalName = "";
  private Hasher nameHasher = Hashing.sha256().newHasher();
  private int objectLength;
  private long byteCount;

  /** {@code taskName} starts with the directory of the objects, and is unique to the task. */
  FrameWriter(ObjectStore store, String taskName) {
    this.store = store;
    this.taskName = taskName;
  }

  /** The reference is valid only after {@link #storeFrames} has resolved it. */
  FrameReference addFrame(byte[] encodedFrame, int shard, int contentSize) {
    return addFrame(
        encodedFrame,
        FrameReference.Hash.computeHash(encodedFrame, 0, encodedFrame.length),
        shard,
        contentSize);
  }

  FrameReference addFrame(
      byte[] encodedFrame, FrameReference.Hash hash, int shard, int contentSize) {
    if (pendingFrames.isEmpty()) {
      provisionalName = "#" + namesByProvisionalName.size();
      nameHasher = Hashing.sha256().newHasher().putString(taskName, StandardCharsets.UTF_8);
      objectLength = FileFormat.HEADER_BYTES;
    }
    FrameReference reference =
        new FrameReference(
            provisionalName, objectLength, encodedFrame.length, hash, shard, contentSize);
    nameHasher.putLong(hash.high()).putLong(hash.low());
    pendingFrames.add(encodedFrame);
    objectLength += encodedFrame.length;
    byteCount += encodedFrame.length;
    if (objectLength >= OBJECT_BYTE_LIMIT) {
      flushObject();
    }
    return reference;
  }

  /** Returns the size of all frames so far. */
  long getByteCount() {
    return byteCount;
  }

  /** Returns the frames that no object holds yet. */
  List<byte[]> getPendingFrames() {
    return List.copyOf(pendingFrames);
  }

  /** Stores the pending frames, and returns {@code frames} with the names of their objects. */
  List<FrameReference> storeFrames(List<FrameReference> frames) {
    flushObject();
    return frames.stream()
        .map(frame ->
            new FrameReference(
                namesByProvisionalName.getOrDefault(frame.objectName(), frame.objectName()),
                frame.offset(),
                frame.length(),
                frame.hash(),
                frame.shard(),
                frame.contentSize()))
        .toList();
  }

  /** Returns an object name in {@code directory} from the first 128 bits of {@code hash}. */
  static String formatName(String directory, HashCode hash, String extension) {
    return directory + hash.toString().substring(0, 32) + extension;
  }

  private void flushObject() {
    if (!pendingFrames.isEmpty()) {
      ByteBuffer contents =
          ByteBuffer.allocate(objectLength).put(BackupStream.FORMAT.createHeader());
      pendingFrames.forEach(contents::put);
      pendingFrames.clear();
      String objectName =
          formatName(taskName.substring(0, taskName.indexOf('/') + 1), nameHasher.hash(), ".data");
      store.createObject(objectName, contents.array());
      namesByProvisionalName.put(provisionalName, objectName);
    }
  }
}
