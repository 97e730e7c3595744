package org.nunatak.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.Codecs;
import org.nunatak.term.TermIds;

class LogPayloadCodecTest {
  private static final TransactionId ID = TransactionId.ofIdempotencyKey("key");

  @Test
  void decodesTheQuadsThatItEncoded() {
    RandomGenerator random = new SplittableRandom(1);
    for (int quadCount = 0; quadCount < 100; quadCount++) {
      long[] ids = {0, 1, -1, Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong()};
      long[] quads =
          random.ints(4L * quadCount, 0, ids.length).mapToLong(index -> ids[index]).toArray();
      LogPayload payload = createPayload(quads, Arrays.copyOf(quads, quadCount / 2 * 4));

      assertThat(LogPayload.CODEC.decode(LogPayload.CODEC.encode(payload)))
          .usingRecursiveComparison()
          .isEqualTo(payload);
    }
  }

  @Test
  void packsQuadsInTheStoredFormat() {
    long id = TermIds.createId(1, 2);
    byte[] bytes =
        LogPayload.CODEC.encode(createPayload(new long[] {id, 1, id, 0, id, 1, 0, 0}, new long[0]));

    StoredPayload.PackedCommit packed =
        (StoredPayload.PackedCommit) Codecs.of(StoredPayload.class).decode(bytes);

    assertThat(packed.adds()).containsExactly(8, 0x81, 1, 0x40, 0x81, 1, 0, 0, 0, 0x81, 1, 0);
  }

  @Test
  void readsClockSettingsInTheLayoutOfVersion4() {
    ClockSettings settings =
        new ClockSettings(
            -5,
            List.of(new ClockSettings.Setting(1, 2, 3, -6, true)),
            List.of(new ClockSettings.MonotonicClock(7, 8, 9)),
            Long.MIN_VALUE);
    LogPayload payload =
        new LogPayload.AttributedRecord(
            new LogRecord.SetClock(ClockState.INITIAL.withSettings(settings)),
            null,
            new Attribution(1, Attribution.NO_USER));

    String user =
        Base64.getEncoder().encodeToString(Codecs.of(ClockSettings.class).encode(settings));
    byte[] bytes =
        LogPayload.CODEC
            .encodeChunks(
                new LogPayload.AttributedRecord(
                    new LogRecord.SetClock(ClockState.INITIAL), null, new Attribution(1, user)),
                4)
            .toByteArray();

    assertThat(LogPayload.CODEC.decode(bytes)).isEqualTo(payload);
  }

  private static LogPayload createPayload(long[] adds, long[] retractions) {
    return new LogPayload.AttributedRecord(
        new LogRecord.Commit(ID, adds, retractions), null, new Attribution(1, "user"));
  }
}
