package org.nunatak.server.monitoring;

import static ch.qos.logback.classic.Level.convertAnSLF4JLevel;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Sends logs to standard error. Until a server configures them, only warnings and errors appear.
 */
public final class Logging extends ContextAwareBase implements Configurator {
  /** The syntax of a log line. */
  public enum Format {
    LOGFMT,
    JSON
  }

  private static final ThreadLocal<@Nullable Boolean> IS_MUTED = new InheritableThreadLocal<>();

  /** Sets the format, and the level of Nunatak's own loggers. Libraries stay at warnings. */
  public static void configureLogging(Format format, Level level) {
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    installAppender(context, format);
    context.getLogger("org.nunatak").setLevel(convertAnSLF4JLevel(level));
  }

  /** Discards the log events of the calling thread, and of all threads that descend from it. */
  public static void muteCurrentThread() {
    IS_MUTED.set(true);
  }

  @Override
  public ExecutionStatus configure(LoggerContext context) {
    installAppender(context, Format.LOGFMT);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  private static void installAppender(LoggerContext context, Format format) {
    LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
    encoder.setContext(context);
    encoder.setCharset(StandardCharsets.UTF_8);
    encoder.setLayout(new StructuredLayout(format));
    encoder.start();
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(context);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.addFilter(
        new Filter<>() {
          @Override
          public FilterReply decide(ILoggingEvent event) {
            return IS_MUTED.get() == null ? FilterReply.NEUTRAL : FilterReply.DENY;
          }
        });
    appender.start();
    var root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
    root.setLevel(convertAnSLF4JLevel(Level.WARN));
  }
}
