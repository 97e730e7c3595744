package org.nunatak.rpc;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.ThreadClass;

/**
 * The outbound queue of a connection. Thread-safe.
 *
 * <p>One thread at a time owns the socket. A sender that finds it free writes on its own thread,
 * which saves waking a network thread (journal/transport.md). Frames that arrive meanwhile share
 * the next system call. Large backlogs pass to the network thread, and leave the heap one chunk at
 * a time, as the socket accepts them.
 */
final class FrameWriter {
  /** With its TLS records, a chunk stays below the 64 KiB that Linux passes on as one packet. */
  private static final int CHUNK_BYTES = 56 << 10;

  private static final int CHUNKS_PER_TURN = 4;

  private final Queue<MessageFrame> frames = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean isOwned = new AtomicBoolean();
  private final QueueBudget budget;
  private final Predicate<MessageFrame> transmissionFilter;
  private volatile @Nullable Channel channel;
  private volatile boolean isDirect;
  private volatile boolean isClosed;
  private final AtomicLong fullChunkCount = new AtomicLong();

  // Only the owner accesses these.
  private @Nullable MessageFrame partialFrame;
  private int arrayIndex;
  private int arrayOffset;

  /** {@code transmissionFilter} is asked just before the first byte of each frame is written. */
  FrameWriter(QueueBudget budget, Predicate<MessageFrame> transmissionFilter) {
    this.budget = budget;
    this.transmissionFilter = transmissionFilter;
  }

  boolean hasCapacity() {
    return budget.hasCapacity(queuedBytes.get());
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Returns the number of full-size chunks so far, whose growth shows that a transfer proceeds. */
  long getFullChunkCount() {
    return fullChunkCount.get();
  }

  /** Queues {@code frame}, or drops it if the writer is closed. */
  void addFrame(MessageFrame frame) {
    queueFrame(frame);
    startWriting();
  }

  /**
   * Like {@link #addFrame}, but on the network thread the write follows the reads and tasks that
   * are already due, so that all frames which they add share one system call. The control thread,
   * which orders all commits, leaves the writes of other traffic classes to their threads.
   */
  void addCoalescedFrame(MessageFrame frame) {
    Channel target = channel;
    if (target == null || !(target.eventLoop().inEventLoop() || NetworkThreads.isControlThread())) {
      addFrame(frame);
      return;
    }
    addQueuedBytes(frame.getSize());
    frames.add(frame);
    if (isOwned.compareAndSet(false, true)) {
      continueOnEventLoop(target);
    }
  }

  /** Starts writing to {@code readyChannel}, past its pipeline if {@code isDirect}. */
  void attachChannel(Channel readyChannel, boolean isDirect) {
    this.isDirect = isDirect;
    channel = readyChannel;
    startWriting();
  }

  /** Drops all frames, now and later. */
  void close() {
    isClosed = true;
    startWriting();
  }

  /** Queues {@code frame} for the next {@link #startWriting}. */
  void queueFrame(MessageFrame frame) {
    addQueuedBytes(frame.getSize());
    frames.add(frame);
  }

  void startWriting() {
    if ((channel != null || isClosed) && isOwned.compareAndSet(false, true)) {
      writeFrames();
    }
  }

  /** Runs as the owner, until the queue is empty or the network thread becomes the owner. */
  private void writeFrames() {
    int chunkCount = 0;
    do {
      if (isClosed) {
        discardFrames();
      }
      while (!isClosed && (partialFrame != null || !frames.isEmpty())) {
        Channel target = requireNonNull(channel);
        // The write wakes its receiver, which may preempt a low-priority owner for a long time.
        boolean isDelegated =
            !target.eventLoop().inEventLoop()
                && (queuedBytes.get() > CHUNK_BYTES || ThreadClass.isCurrentThreadBackground());
        if (isDelegated || chunkCount++ == CHUNKS_PER_TURN) {
          continueOnEventLoop(target);
          return;
        }
        if (!writeChunk(target)) {
          return;
        }
      }
      if (partialFrame != null) {
        discardFrames();
      }
      isOwned.set(false);
    } while (!frames.isEmpty() && isOwned.compareAndSet(false, true));
  }

  /** Returns false if the network thread writes the rest of the chunk and then continues. */
  private boolean writeChunk(Channel target) {
    ByteBuf chunk = allocateChunk(target);
    fillChunk(chunk);
    if (chunk.readableBytes() == CHUNK_BYTES) {
      fullChunkCount.incrementAndGet();
      budget.recordBacklogBytes(CHUNK_BYTES);
    }
    if (isDirect) {
      ((DirectSocketChannel) target).writeDirectly(chunk);
    }
    if (!target.isOpen() || target.eventLoop().isShuttingDown()) {
      isClosed = true;
    }
    if (isClosed || !chunk.isReadable()) {
      chunk.release();
      return true;
    }
    target
        .writeAndFlush(chunk)
        .addListener(write -> {
          if (!write.isSuccess()) {
            isClosed = true;
            target.close();
          }
          continueOnEventLoop(target);
        });
    return false;
  }

  /** A failure ends the connection, whose owner would otherwise never give up the socket. */
  private ByteBuf allocateChunk(Channel target) {
    ByteBuf chunk = null;
    try {
      chunk =
          target
              .alloc()
              .directBuffer(Math.clamp(queuedBytes.get(), MessageFrame.HEADER_BYTES, CHUNK_BYTES));
      return chunk;
    } finally {
      if (chunk == null) {
        isClosed = true;
        target.close();
        writeFrames();
      }
    }
  }

  private void continueOnEventLoop(Channel target) {
    try {
      target.eventLoop().execute(this::writeFrames);
    } catch (RejectedExecutionException transportClosed) {
      isClosed = true;
      writeFrames();
    }
  }

  private void fillChunk(ByteBuf chunk) {
    while (true) {
      MessageFrame frame = partialFrame;
      if (frame == null) {
        frame = chunk.writableBytes() < MessageFrame.HEADER_BYTES ? null : frames.poll();
        if (frame == null) {
          return;
        }
        if (!transmissionFilter.test(frame)) {
          addQueuedBytes(-frame.getSize());
          continue;
        }
        frame.writeHeader(chunk);
        arrayIndex = 0;
      }
      if (!copyPayload(frame.payload().chunks(), chunk)) {
        partialFrame = frame;
        return;
      }
      partialFrame = null;
      addQueuedBytes(-frame.getSize());
    }
  }

  /** Continues to copy {@code arrays}, and returns whether {@code chunk} took all the rest. */
  private boolean copyPayload(List<byte[]> arrays, ByteBuf chunk) {
    for (; arrayIndex < arrays.size(); arrayIndex++) {
      byte[] array = arrays.get(arrayIndex);
      int byteCount = Math.min(chunk.writableBytes(), array.length - arrayOffset);
      chunk.writeBytes(array, arrayOffset, byteCount);
      arrayOffset += byteCount;
      if (arrayOffset < array.length) {
        return false;
      }
      arrayOffset = 0;
    }
    return true;
  }

  private void discardFrames() {
    if (partialFrame != null) {
      addQueuedBytes(-partialFrame.getSize());
      partialFrame = null;
    }
    for (MessageFrame frame = frames.poll(); frame != null; frame = frames.poll()) {
      addQueuedBytes(-frame.getSize());
    }
  }

  private void addQueuedBytes(long byteCount) {
    budget.addBytes(byteCount, queuedBytes.addAndGet(byteCount));
  }
}
