package org.nunatak.protocol;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;

/**
 * When something was done, and by whom. It is only reported: no decision depends on it.
 *
 * @param user the name of the principal, or {@link #NO_USER}
 */
public record Attribution(long epochMillis, String user) {
  /** The user of what the cluster does by itself. */
  public static final String NO_USER = "";

  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  /** Returns the time in UTC as an {@code xsd:dateTime} of fixed length. */
  public String formatTime() {
    return TIME_FORMAT.format(Instant.ofEpochMilli(epochMillis));
  }
}
