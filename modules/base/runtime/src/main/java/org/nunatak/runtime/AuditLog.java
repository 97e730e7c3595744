package org.nunatak.runtime;

import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;

/** The log of who has loaded or dropped data, or has administered the cluster. */
public final class AuditLog {
  private static final Logger LOGGER = LoggerFactory.getLogger("org.nunatak.audit");

  private AuditLog() {}

  /** Starts the event of a completed action. The caller adds its counts and logs it. */
  public static LoggingEventBuilder startEvent(String action, String user) {
    return LOGGER
        .atInfo()
        .setMessage("Completed")
        .addKeyValue("action", action)
        .addKeyValue("user", user);
  }

  /** Runs {@code action}, and logs {@code events} unless it has certainly had no effect. */
  public static void runAction(Runnable action, LoggingEventBuilder... events) {
    try {
      action.run();
    } catch (RuntimeException failure) {
      logUnknownOutcome(failure, events);
      throw failure;
    }
    Stream.of(events).forEach(LoggingEventBuilder::log);
  }

  /** Logs {@code events} if their action may take effect in spite of {@code failure}. */
  public static void logUnknownOutcome(RuntimeException failure, LoggingEventBuilder... events) {
    if (StoreException.from(failure).getCode() == StoreException.Code.TIMEOUT) {
      Stream.of(events).forEach(event -> event.setMessage("Unconfirmed").log());
    }
  }
}
