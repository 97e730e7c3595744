package org.nunatak.protocol;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.StoreException;

/**
 * When something was done, by whom, and why. It is only reported: no decision depends on it.
 *
 * @param user the name of the principal, or {@link #NO_USER}
 * @param message that of a commit, or empty
 */
public record Attribution(long epochMillis, String user, @Since(6) String message) {
  public static final int MESSAGE_BYTE_LIMIT = 2000;

  /** The user of what the cluster does by itself. */
  public static final String NO_USER = "";

  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  public Attribution(long epochMillis, String user) {
    this(epochMillis, user, "");
  }

  /**
   * Throws {@code INVALID_INPUT} unless a cluster with {@code clusterVersion} can store {@code
   * message}.
   */
  public static void checkMessage(String message, int clusterVersion) {
    if (message.isEmpty()) {
      return;
    }
    int byteCount = message.getBytes(StandardCharsets.UTF_8).length;
    if (byteCount > MESSAGE_BYTE_LIMIT) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "the commit message has %d bytes, expected at most %d"
              .formatted(byteCount, MESSAGE_BYTE_LIMIT));
    }
    if (message
        .chars()
        .anyMatch(value -> Character.isISOControl(value) && value != '\n' && value != '\t')) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "the commit message has a control character other than a line feed or a tab");
    }
    if (clusterVersion < 6) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "a commit message needs cluster version 6; finalize the upgrade first");
    }
  }

  /** Returns the time in UTC as an {@code xsd:dateTime} of fixed length. */
  public String formatTime() {
    return TIME_FORMAT.format(Instant.ofEpochMilli(epochMillis));
  }
}
