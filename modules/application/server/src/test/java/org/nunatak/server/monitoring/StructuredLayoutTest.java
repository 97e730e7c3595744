package org.nunatak.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LoggingEvent;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nunatak.server.http.Json;
import org.slf4j.event.KeyValuePair;

class StructuredLayoutTest {
  private static final String TEXT = "ASK {}\r\nlevel=ERROR \"\u001b[2J";

  @Test
  void writesOneLineOfLogfmt() {
    assertThat(formatEvent(Logging.Format.LOGFMT))
        .hasLineCount(1)
        .contains(
            " level=INFO logger=test message=\"Slow request\" status=200 text=\"ASK {}\\r\\nlevel=ERROR \\\"\\u001B[2J\"");
  }

  @Test
  void writesOneLineOfJson() throws IOException {
    String line = formatEvent(Logging.Format.JSON);

    assertThat(line).hasLineCount(1);
    assertThat(Json.MAPPER.readTree(line).get("text").textValue()).isEqualTo(TEXT);
    assertThat(Json.MAPPER.readTree(line).get("status").intValue()).isEqualTo(200);
  }

  private static String formatEvent(Logging.Format format) {
    var logger = new LoggerContext().getLogger("org.nunatak.test");
    LoggingEvent event =
        new LoggingEvent("", logger, Level.INFO, "Slow request", new IOException(TEXT), null);
    event.setKeyValuePairs(
        List.of(new KeyValuePair("status", 200), new KeyValuePair("text", TEXT)));
    return new StructuredLayout(format).doLayout(event);
  }
}
