package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nunatak.runtime.AuditLog;
import org.nunatak.runtime.StoreException;
import org.slf4j.LoggerFactory;

/** The audit log has each action that has, or may have, taken effect. */
class AuditLogTest {
  private static final String FIELDS = "[action=\"role-set\", user=\"ada\"]";

  private final Logger logger = (Logger) LoggerFactory.getLogger("org.nunatak.audit");
  private final Level initialLevel = logger.getLevel();
  private final ListAppender<ILoggingEvent> appender = new ListAppender<>();

  @BeforeEach
  void attachAppender() {
    appender.start();
    logger.setLevel(Level.INFO);
    logger.addAppender(appender);
  }

  @AfterEach
  void detachAppender() {
    logger.detachAppender(appender);
    logger.setLevel(initialLevel);
  }

  @Test
  void logsASuccessfulActionAsCompleted() {
    runAction(() -> {});

    assertThat(listLines()).containsExactly("Completed " + FIELDS);
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMEOUT", "UNAVAILABLE", "CONFLICT", "FORBIDDEN", "INVALID_INPUT"})
  void logsAFailedActionOnlyIfItsOutcomeIsUnknown(StoreException.Code code) {
    StoreException failure = new StoreException(code, "failed");

    assertThatThrownBy(() ->
            runAction(() -> {
              throw failure;
            }))
        .isSameAs(failure);

    assertThat(listLines())
        .isEqualTo(
            code == StoreException.Code.TIMEOUT ? List.of("Unconfirmed " + FIELDS) : List.of());
  }

  private static void runAction(Runnable action) {
    AuditLog.runAction(action, AuditLog.startEvent("role-set", "ada"));
  }

  private List<String> listLines() {
    return appender.list.stream()
        .map(event -> event.getMessage() + " " + event.getKeyValuePairs())
        .toList();
  }
}
