package org.nunatak.protocol;

import java.util.Base64;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;

/**
 * Reads the {@link ClockSettings} of a {@link LogRecord.SetClock} of cluster version 4, which has
 * no component for them. They replace the record's user, which is otherwise empty.
 */
final class EmbeddedClockSettings {
  private static final Codec<ClockSettings> CODEC = Codecs.of(ClockSettings.class);

  private EmbeddedClockSettings() {}

  /** Returns {@code payload} with any embedded settings in their own component. */
  static LogPayload extractSettings(LogPayload payload) {
    if (payload instanceof LogPayload.AttributedRecord attributed
        && attributed.record() instanceof LogRecord.SetClock(ClockState state)
        && !attributed.attribution().user().equals(Attribution.NO_USER)) {
      ClockSettings settings =
          CODEC.decode(Base64.getDecoder().decode(attributed.attribution().user()));
      return new LogPayload.AttributedRecord(
          new LogRecord.SetClock(state.withSettings(settings)),
          attributed.binding(),
          new Attribution(attributed.attribution().epochMillis(), Attribution.NO_USER));
    }
    return payload;
  }
}
