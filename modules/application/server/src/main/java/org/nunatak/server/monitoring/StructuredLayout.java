package org.nunatak.server.monitoring;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.LayoutBase;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.time.temporal.ChronoUnit;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.KeyValuePair;

/** Formats an event as one line. Values are escaped, so no text of a user can forge a line. */
final class StructuredLayout extends LayoutBase<ILoggingEvent> {
  private static final Pattern UNQUOTED_VALUE = Pattern.compile("[\\w.:/-]+");

  private final Logging.Format format;

  StructuredLayout(Logging.Format format) {
    this.format = format;
  }

  @Override
  public String doLayout(ILoggingEvent event) {
    StringJoiner line =
        format == Logging.Format.JSON
            ? new StringJoiner(",", "{", "}\n")
            : new StringJoiner(" ", "", "\n");
    addField(line, "time", event.getInstant().truncatedTo(ChronoUnit.MILLIS));
    addField(line, "level", event.getLevel());
    addField(line, "logger", event.getLoggerName().replace("org.nunatak.", ""));
    addField(line, "message", event.getFormattedMessage());
    if (event.getKeyValuePairs() != null) {
      for (KeyValuePair pair : event.getKeyValuePairs()) {
        addField(line, pair.key, pair.value);
      }
    }
    if (event.getThrowableProxy() != null) {
      addField(line, "exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
    }
    return line.toString();
  }

  private void addField(StringJoiner line, String name, @Nullable Object value) {
    String text = String.valueOf(value);
    boolean json = format == Logging.Format.JSON;
    boolean unquoted =
        json
            ? value instanceof Long || value instanceof Integer
            : UNQUOTED_VALUE.matcher(text).matches();
    if (!unquoted) {
      text = '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
    }
    line.add(json ? '"' + name + "\":" + text : name + '=' + text);
  }
}
