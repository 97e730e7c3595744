package org.nunatak.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.ByteChunks;
import org.nunatak.runtime.memory.NodeMemory;

/** The memory of frames on their way through a connection. */
final class FrameTransferTest {
  private static final int PAYLOAD_BYTES = 1000;
  private static final MessageFrame FRAME =
      MessageFrame.createResponse(
          1, new RequestHeader(0, 0, 0, 0, 0), ByteChunks.of(new byte[PAYLOAD_BYTES]));

  private final InboundBudget budget = new InboundBudget(new NodeMemory(32L * PAYLOAD_BYTES));

  @Test
  void readsAFrameOnlyOnceTheEarlierOneIsReleased() {
    EmbeddedChannel first = receiveHeader();
    EmbeddedChannel second = receiveHeader();
    assertThat(receivePayload(first)).isTrue();
    assertThat(receivePayload(second)).isFalse();
    assertThat(second.config().isAutoRead()).isFalse();

    budget.releaseBytes(PAYLOAD_BYTES);
    second.runPendingTasks();

    assertThat(second.config().isAutoRead()).isTrue();
    assertThat(second.inboundMessages()).hasSize(1);
  }

  @Test
  void closesAStalledConnectionOnlyIfOthersWait() {
    EmbeddedChannel stalled = receiveHeader();
    passStallTimeout(stalled);
    passStallTimeout(stalled);
    assertThat(stalled.isOpen()).isTrue();

    receiveHeader().close();
    EmbeddedChannel waiting = receiveHeader();
    passStallTimeout(stalled);

    assertThat(stalled.isOpen()).isFalse();
    assertThat(receivePayload(waiting)).isTrue();
  }

  @Test
  void closesTheConnectionIfDirectMemoryIsExhausted() {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel
        .config()
        .setAllocator(
            new AbstractByteBufAllocator() {
              @Override
              protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
                return Unpooled.buffer(initialCapacity, maxCapacity);
              }

              @Override
              protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
                throw new OutOfMemoryError("cannot reserve direct buffer memory");
              }

              @Override
              public boolean isDirectBufferPooled() {
                return false;
              }
            });
    FrameWriter writer = new FrameWriter(new QueueBudget(new NodeMemory(4 << 20)), _ -> true);
    writer.attachChannel(channel, false);

    assertThatThrownBy(() -> writer.addFrame(FRAME)).isInstanceOf(OutOfMemoryError.class);

    assertThat(writer.isClosed()).isTrue();
    assertThat(channel.isOpen()).isFalse();
  }

  private EmbeddedChannel receiveHeader() {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime();
    channel.pipeline().addLast(new AdmittingFrameDecoder(channel, budget));
    ByteBuf header = Unpooled.buffer();
    FRAME.writeHeader(header);
    channel.writeInbound(header);
    return channel;
  }

  /** Returns whether the payload has completed a frame. */
  private static boolean receivePayload(EmbeddedChannel channel) {
    return channel.writeInbound(Unpooled.wrappedBuffer(new byte[PAYLOAD_BYTES]));
  }

  private static void passStallTimeout(EmbeddedChannel channel) {
    channel.advanceTimeBy(AdmittingFrameDecoder.STALL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    channel.runScheduledPendingTasks();
    channel.runPendingTasks();
  }
}
