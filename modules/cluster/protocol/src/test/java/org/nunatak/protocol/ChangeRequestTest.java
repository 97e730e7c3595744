package org.nunatak.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.StoreException;

final class ChangeRequestTest {
  private static final Codec<ChangeRequest<Long>> CODEC =
      LeaderMethods.REMOVE_JOB.rpcMethod().requestCodec();

  /** The encodings of 64 and 8192 start with the first byte of a header's prefix. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 64, 8192, Long.MAX_VALUE})
  void aRequestWithoutAHeaderIsRefusedTemporarily(long jobId) {

    ChangeRequest<Long> identified =
        new ChangeRequest<>(
            new ChangeRequest.Header(new TransactionId(1, 2, false), 3, 4, null), jobId);

    assertThatThrownBy(() -> CODEC.decode(Codecs.of(Long.class).encode(jobId)))
        .extracting(failure -> StoreException.from(failure).getCode())
        .isEqualTo(StoreException.Code.UNAVAILABLE);
    assertThat(CODEC.decode(CODEC.encode(identified))).isEqualTo(identified);
  }
}
