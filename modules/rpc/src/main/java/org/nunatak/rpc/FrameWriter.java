package org.nunatak.rpc;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The outbound queue of a connection. Frames that accumulate while the event loop wakes up share
 * one buffer and one system call. Frames leave the heap only while the socket accepts bytes.
 */
final class FrameWriter {
  private static final int CHUNK_BYTES = 1 << 16;
  private static final int CHUNKS_PER_TASK = 8;

  private final Queue<Frame> frames = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean isWriteScheduled = new AtomicBoolean();
  private final Runnable writeTask = this::writeFrames;
  private final QueueBudget budget;
  private final Predicate<Frame> transmissionFilter;
  private volatile @Nullable Channel channel;
  private volatile boolean isClosed;
  private @Nullable Frame partialFrame;
  private int writtenPayloadBytes;

  /** {@code transmissionFilter} is asked just before the first byte of each frame is written. */
  FrameWriter(QueueBudget budget, Predicate<Frame> transmissionFilter) {
    this.budget = budget;
    this.transmissionFilter = transmissionFilter;
  }

  boolean hasCapacity() {
    return budget.hasCapacity(queuedBytes.get());
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Queues {@code frame}, or drops it if the writer is closed. Thread-safe. */
  void addFrame(Frame frame) {
    addQueuedBytes(frame.getSize());
    frames.add(frame);
    if (isClosed) {
      discardFrames();
    } else {
      scheduleWrite();
    }
  }

  /** Starts writing to {@code readyChannel}. */
  void attachChannel(Channel readyChannel) {
    channel = readyChannel;
    scheduleWrite();
  }

  /** Drops all frames. Runs on the channel's event loop if a channel is attached. */
  void close() {
    isClosed = true;
    if (partialFrame != null) {
      addQueuedBytes(-partialFrame.getSize());
      partialFrame = null;
    }
    discardFrames();
  }

  void scheduleWrite() {
    Channel target = channel;
    if (target != null && isWriteScheduled.compareAndSet(false, true)) {
      try {
        target.eventLoop().execute(writeTask);
      } catch (RejectedExecutionException transportClosed) {
        discardFrames();
      }
    }
  }

  private void writeFrames() {
    isWriteScheduled.set(false);
    Channel target = requireNonNull(channel);
    for (int chunkCount = 0;
        target.isWritable() && (partialFrame != null || !frames.isEmpty());
        chunkCount++) {
      if (chunkCount == CHUNKS_PER_TASK) {
        scheduleWrite();
        return;
      }
      ByteBuf chunk =
          target
              .alloc()
              .directBuffer(Math.clamp(queuedBytes.get(), Frame.HEADER_BYTES, CHUNK_BYTES));
      fillChunk(chunk);
      target.writeAndFlush(chunk, target.voidPromise());
    }
  }

  private void fillChunk(ByteBuf chunk) {
    while (true) {
      Frame frame = partialFrame;
      if (frame == null) {
        frame = chunk.writableBytes() < Frame.HEADER_BYTES ? null : frames.poll();
        if (frame == null) {
          return;
        }
        if (!transmissionFilter.test(frame)) {
          addQueuedBytes(-frame.getSize());
          continue;
        }
        frame.writeHeader(chunk);
        writtenPayloadBytes = 0;
      }
      int byteCount = Math.min(chunk.writableBytes(), frame.payload().length - writtenPayloadBytes);
      chunk.writeBytes(frame.payload(), writtenPayloadBytes, byteCount);
      writtenPayloadBytes += byteCount;
      if (writtenPayloadBytes < frame.payload().length) {
        partialFrame = frame;
        return;
      }
      partialFrame = null;
      addQueuedBytes(-frame.getSize());
    }
  }

  private void discardFrames() {
    for (Frame frame = frames.poll(); frame != null; frame = frames.poll()) {
      addQueuedBytes(-frame.getSize());
    }
  }

  private void addQueuedBytes(long byteCount) {
    queuedBytes.addAndGet(byteCount);
    budget.addBytes(byteCount);
  }
}
