package org.nunatak.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.runtime.ByteChunks;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.StoreException.Code;

final class DuplicateCallTest {
  private static final RpcMethod<Long, Empty> METHOD =
      RpcMethod.of("test", Long.class, Empty.class).withDeduplication();
  private static final String HOST = InetAddress.getLoopbackAddress().getHostAddress();
  private static final long FIRST_CALL_ID = 5L << Integer.SIZE;

  private final Dispatcher dispatcher = new Dispatcher(ProgramVersion.CURRENT);
  private final List<Long> handledCallIds = new ArrayList<>();
  private final List<Code> failureCodes = new ArrayList<>();

  @BeforeEach
  void registerHandler() {
    dispatcher.register(
        METHOD,
        Runnable::run,
        callId -> {
          handledCallIds.add(callId);
          throw new StoreException(Code.UNAVAILABLE, "no majority");
        });
  }

  @Test
  void aCopyOfARefusedCallDoesNotReachTheHandler() {
    LongStream.of(FIRST_CALL_ID + 1, FIRST_CALL_ID, FIRST_CALL_ID + 1).forEach(this::deliverCall);

    assertThat(handledCallIds).containsExactly(FIRST_CALL_ID + 1, FIRST_CALL_ID);
    assertThat(failureCodes).containsExactly(Code.UNAVAILABLE, Code.UNAVAILABLE, Code.TIMEOUT);
  }

  @Test
  void aCopyThatHasLeftTheWindowDoesNotReachTheHandler() {
    LongStream.range(FIRST_CALL_ID, FIRST_CALL_ID + 2 * DuplicateCallFilter.WINDOW_SIZE)
        .forEach(this::deliverCall);
    deliverCall(FIRST_CALL_ID);

    assertThat(handledCallIds).hasSize(2 * DuplicateCallFilter.WINDOW_SIZE);
  }

  @Test
  void theCallsOfARestartedSenderAreNew() {
    LongStream.range(FIRST_CALL_ID, FIRST_CALL_ID + 2 * DuplicateCallFilter.WINDOW_SIZE)
        .forEach(this::deliverCall);
    LongStream.of(1L << Integer.SIZE, 1).forEach(this::deliverCall);
    // The next process of release 0.4.0 uses the same call ID for another request.
    deliverCall(1, 7);

    assertThat(handledCallIds).endsWith(1L << Integer.SIZE, 1L, 7L);
  }

  @Test
  void aCopyOfARefusedCallOfThePreviousReleaseDoesNotReachTheHandler() {
    int callCount = DuplicateCallFilter.MAX_FINGERPRINT_COUNT;
    LongStream.rangeClosed(1, callCount).forEach(this::deliverCall);
    assertThat(failureCodes).containsOnly(Code.UNAVAILABLE);
    failureCodes.clear();

    LongStream.of(callCount + 1, 1).forEach(this::deliverCall);

    assertThat(handledCallIds).hasSize(callCount + 1);
    assertThat(failureCodes).containsExactly(Code.TIMEOUT, Code.TIMEOUT);
  }

  @ParameterizedTest
  @CsvSource({
    "4, UNAVAILABLE, TIMEOUT",
    "4, WRONG_NODE, TIMEOUT",
    "4, INVALID_INPUT, INVALID_INPUT",
    "5, UNAVAILABLE, UNAVAILABLE"
  })
  void aTemporaryRefusalByThePreviousReleaseIsNotFinal(
      byte peerNewestVersion, Code sentCode, Code expectedCode) throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        NettyTransport client = new NettyTransport(NettyTransport.Options.of(HOST, 0))) {
      CompletableFuture<Empty> result =
          client.call(
              new Peer(2, HOST, listener.getLocalPort()), METHOD, 1L, Duration.ofMinutes(1));
      try (Socket socket = listener.accept()) {
        refuseCall(socket, peerNewestVersion, sentCode);

        StoreException failure = StoreException.from(catchThrowable(result::join));
        assertThat(failure).hasMessageStartingWith("refused");
        assertThat(failure.getCode()).isEqualTo(expectedCode);
      }
    }
  }

  private static void refuseCall(Socket socket, byte newestVersion, Code code) throws IOException {
    byte[] preamble = socket.getInputStream().readNBytes(5);
    preamble[2] = newestVersion;
    socket.getOutputStream().write(preamble);
    MessageFrame call =
        MessageFrame.readHeader(
            Unpooled.wrappedBuffer(socket.getInputStream().readNBytes(MessageFrame.HEADER_BYTES)));
    MessageFrame failure =
        MessageFrame.createFailure(call.callId(), new StoreException(code, "refused"));
    ByteBuf header = Unpooled.buffer();
    failure.writeHeader(header);
    socket.getOutputStream().write(ByteBufUtil.getBytes(header));
    socket.getOutputStream().write(failure.payload().toByteArray());
  }

  private void deliverCall(long callId) {
    deliverCall(callId, callId);
  }

  private void deliverCall(long callId, long request) {
    dispatcher.dispatchRemote(
        new RequestHeader(0, 2, Peer.ANY_NODE, METHOD.getId(), 0),
        callId,
        METHOD.requestCodec().encode(request),
        new Dispatcher.Responder() {
          @Override
          public void sendResponse(ByteChunks payload) {}

          @Override
          public void sendFailure(StoreException failure) {
            failureCodes.add(failure.getCode());
          }
        });
  }
}
