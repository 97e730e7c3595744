package org.nunatak.protocol;

import java.util.Base64;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;

/**
 * Stores the {@link ClockSettings} of a {@link LogRecord.SetClock} under cluster version 4, which
 * has no component for them. They replace the record's user, which is otherwise empty, and which
 * release 0.4.0 reports only for commits.
 */
final class EmbeddedClockSettings {
  private static final Codec<ClockSettings> CODEC = Codecs.of(ClockSettings.class);

  private EmbeddedClockSettings() {}

  /** Returns {@code payload} in a form that the cluster version {@code version} can encode. */
  static LogPayload embedSettings(LogPayload payload, int version) {
    if (version < 5
        && payload instanceof LogPayload.AttributedRecord attributed
        && attributed.record() instanceof LogRecord.SetClock(ClockState state)
        && state.settings() != null) {
      String user = Base64.getEncoder().encodeToString(CODEC.encode(state.settings()));
      return createPayload(attributed, state, null, user);
    }
    return payload;
  }

  /** The inverse of {@link #embedSettings}. */
  static LogPayload extractSettings(LogPayload payload) {
    if (payload instanceof LogPayload.AttributedRecord attributed
        && attributed.record() instanceof LogRecord.SetClock(ClockState state)
        && !attributed.attribution().user().equals(Attribution.NO_USER)) {
      ClockSettings settings =
          CODEC.decode(Base64.getDecoder().decode(attributed.attribution().user()));
      return createPayload(attributed, state, settings, Attribution.NO_USER);
    }
    return payload;
  }

  private static LogPayload createPayload(
      LogPayload.AttributedRecord original,
      ClockState state,
      @Nullable ClockSettings settings,
      String user) {
    return new LogPayload.AttributedRecord(
        new LogRecord.SetClock(state.withSettings(settings)),
        original.binding(),
        new Attribution(original.attribution().epochMillis(), user));
  }
}
