package org.nunatak.admin.backup;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.memory.SizeLimit;

/** Packs frames into data objects, each of which is a {@link BackupStream} without an end. */
final class FrameWriter {
  static final int OBJECT_BYTE_LIMIT = SizeLimit.BACKUP_OBJECT.getValue();

  private final ObjectStore store;
  private final String directory;
  private final List<byte[]> pendingFrames = new ArrayList<>();
  private String objectName = "";
  private int objectLength;
  private long byteCount;

  FrameWriter(ObjectStore store, String directory) {
    this.store = store;
    this.directory = directory;
  }

  /** The frame can be read after {@link #flushObject}. */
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
      // Two attempts at one task may run at once, and cut their frames differently.
      objectName = directory + UUID.randomUUID() + ".data";
      objectLength = FileFormat.HEADER_BYTES;
    }
    FrameReference reference =
        new FrameReference(objectName, objectLength, encodedFrame.length, hash, shard, contentSize);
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

  void flushObject() {
    if (!pendingFrames.isEmpty()) {
      ByteBuffer contents =
          ByteBuffer.allocate(objectLength).put(BackupStream.FORMAT.createHeader());
      pendingFrames.forEach(contents::put);
      pendingFrames.clear();
      store.createObject(objectName, contents.array());
    }
  }
}
