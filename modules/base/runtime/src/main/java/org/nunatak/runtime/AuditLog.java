package org.nunatak.runtime;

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
}
