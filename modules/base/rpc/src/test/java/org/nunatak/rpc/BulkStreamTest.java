package org.nunatak.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BulkStreamTest {
  private static final int CHUNK_BYTES = 1 << 16;
  private static final int WINDOW_CHUNK_COUNT = BulkWindow.LIMIT_BYTES / CHUNK_BYTES;

  private final EmbeddedChannel timer = new EmbeddedChannel();
  private long nowNanos;
  private boolean isServingClients = true;
  private final BulkWindow window =
      new BulkWindow(timer.eventLoop(), () -> nowNanos, () -> isServingClients);

  BulkStreamTest() {
    timer.freezeTime();
  }

  /** A sender that always has another chunk, and its receiver on another node. */
  private final class Transfer {
    final EmbeddedChannel sender = new EmbeddedChannel(new BulkStream(window));
    final EmbeddedChannel receiver =
        new EmbeddedChannel(new BulkStream(new BulkWindow(timer.eventLoop(), () -> 0, () -> true)));
    ChannelFuture lastWrite = sender.newSucceededFuture();
    int sentChunkCount = -1;

    /** Returns the number of chunks that have left since the last call. */
    int sendChunks() {
      int previousCount = Math.max(0, sentChunkCount);
      while (lastWrite.isSuccess() && sentChunkCount - previousCount < 1000) {
        sentChunkCount++;
        lastWrite = sender.writeAndFlush(Unpooled.wrappedBuffer(new byte[CHUNK_BYTES]));
      }
      return sentChunkCount - previousCount;
    }

    int completeRoundTrip(Duration roundTrip) {
      advanceTime(roundTrip);
      receiver.writeInbound(Unpooled.wrappedBuffer(drainOutput(sender)));
      receiver.releaseInbound();
      sender.writeInbound(Unpooled.wrappedBuffer(drainOutput(receiver)));
      return sendChunks();
    }
  }

  @Test
  void boundsTheBytesOfAllStreamsAndServesThemInTurn() {
    List<Transfer> transfers = createTransfers(100);
    assertThat(sendChunks(transfers)).isEqualTo(WINDOW_CHUNK_COUNT);

    assertThat(transfers.getFirst().completeRoundTrip(Duration.ofMillis(1))).isZero();
    assertThat(transfers.get(WINDOW_CHUNK_COUNT).sendChunks()).isEqualTo(1);
    assertThat(sendChunks(transfers)).isZero();
  }

  @Test
  void passesTheShareOfStalledAndClosedStreamsToOthers() {
    List<Transfer> transfers = createTransfers(100);
    sendChunks(transfers);

    transfers.getFirst().sender.close();
    assertThat(transfers.getFirst().lastWrite.cause()).isInstanceOf(IOException.class);
    assertThat(sendChunks(transfers)).isEqualTo(1);
    advanceTime(Duration.ofNanos(BulkWindow.STALL_NANOS));
    assertThat(sendChunks(transfers)).isEqualTo(WINDOW_CHUNK_COUNT);
    assertThat(transfers.get(1).sentChunkCount).isEqualTo(1);
  }

  @Test
  void adaptsAStreamToTheDelayOfItsReceiver() {
    Transfer transfer = createTransfers(100).getFirst();
    transfer.sendChunks();

    assertThat(repeatRoundTrips(transfer, Duration.ofMillis(1))).isEqualTo(WINDOW_CHUNK_COUNT);
    assertThat(repeatRoundTrips(transfer, Duration.ofMillis(10))).isEqualTo(1);
    assertThat(repeatRoundTrips(transfer, Duration.ofMillis(1))).isEqualTo(WINDOW_CHUNK_COUNT);
  }

  @Test
  void keepsItsThroughputOnALongPath() {
    Transfer transfer = createTransfers(100).getFirst();
    transfer.sendChunks();

    assertThat(repeatRoundTrips(transfer, Duration.ofMillis(8))).isEqualTo(4 * WINDOW_CHUNK_COUNT);
  }

  @Test
  void sendsSmallChunksThroughAFullWindow() {
    List<Transfer> transfers = createTransfers(100);
    sendChunks(transfers.subList(1, 100));

    assertThat(transfers.getFirst().sender.writeAndFlush(Unpooled.copyLong(1)).isSuccess())
        .isTrue();
  }

  @Test
  void neitherWaitsNorAcknowledgesWithoutClients() {
    isServingClients = false;
    Transfer transfer = new Transfer();

    assertThat(transfer.sendChunks()).isEqualTo(1000);
    transfer.receiver.writeInbound(Unpooled.wrappedBuffer(drainOutput(transfer.sender)));
    assertThat(drainOutput(transfer.receiver)).isEmpty();
  }

  @Test
  void keepsToTheWindowWhileAPeerServesClients() {
    isServingClients = false;
    Transfer transfer = new Transfer();
    transfer.receiver.writeAndFlush(Unpooled.copyLong(1));
    transfer.sender.writeInbound(Unpooled.wrappedBuffer(drainOutput(transfer.receiver)));

    assertThat(transfer.sendChunks()).isEqualTo(WINDOW_CHUNK_COUNT);
    advanceTime(Duration.ofSeconds(5));
    assertThat(new Transfer().sendChunks()).isEqualTo(1000);
  }

  @Test
  void restoresTheBytesFromAnySplitOfTheStream() {
    Random random = new Random(1);
    Transfer transfer = new Transfer();
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    for (int index = 0; index < 40; index++) {
      byte[] chunk = new byte[1 + random.nextInt(20_000)];
      random.nextBytes(chunk);
      expected.writeBytes(chunk);
      transfer.sender.writeAndFlush(Unpooled.wrappedBuffer(chunk));
    }
    ByteBuf stream = Unpooled.wrappedBuffer(drainOutput(transfer.sender));
    ByteArrayOutputStream received = new ByteArrayOutputStream();
    while (stream.isReadable()) {
      transfer.receiver.writeInbound(
          stream.readRetainedSlice(Math.min(stream.readableBytes(), 1 + random.nextInt(7))));
      for (ByteBuf part; (part = transfer.receiver.readInbound()) != null; ) {
        received.writeBytes(ByteBufUtil.getBytes(part));
      }
    }
    assertThat(received.toByteArray()).isEqualTo(expected.toByteArray());
  }

  @Test
  void refusesAnAcknowledgementOfUnsentChunks() {
    assertThatThrownBy(() -> new Transfer().sender.writeInbound(Unpooled.copyInt(-1)))
        .hasMessage("the peer acknowledged 1 chunks, expected at most 0");
  }

  private List<Transfer> createTransfers(int count) {
    return Stream.generate(Transfer::new).limit(count).toList();
  }

  private static int sendChunks(List<Transfer> transfers) {
    return transfers.stream().mapToInt(Transfer::sendChunks).sum();
  }

  /** Returns the chunks of the last round trip. */
  private static int repeatRoundTrips(Transfer transfer, Duration roundTrip) {
    int chunkCount = 0;
    for (int index = 0; index < 20; index++) {
      chunkCount = transfer.completeRoundTrip(roundTrip);
    }
    return chunkCount;
  }

  private void advanceTime(Duration duration) {
    nowNanos += duration.toNanos();
    timer.advanceTimeBy(duration.toNanos(), TimeUnit.NANOSECONDS);
    timer.runScheduledPendingTasks();
  }

  private static byte[] drainOutput(EmbeddedChannel channel) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (ByteBuf part; (part = channel.readOutbound()) != null; part.release()) {
      output.writeBytes(ByteBufUtil.getBytes(part));
    }
    return output.toByteArray();
  }
}
