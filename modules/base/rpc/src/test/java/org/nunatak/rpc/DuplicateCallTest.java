package org.nunatak.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.ByteChunks;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.StoreException.Code;

final class DuplicateCallTest {
  private static final RpcMethod<Long, Empty> METHOD =
      RpcMethod.of("test", Long.class, Empty.class).withDeduplication();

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
    deliverCall(1L << Integer.SIZE);

    assertThat(handledCallIds).endsWith(1L << Integer.SIZE);
  }

  private void deliverCall(long callId) {

    dispatcher.dispatchRemote(
        new RequestHeader(0, 2, Peer.ANY_NODE, METHOD.getId(), 0),
        callId,
        METHOD.requestCodec().encode(callId),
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
