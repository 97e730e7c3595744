package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
final class ServerCommandTest {
  @RegisterExtension final ProgramExtension program = new ProgramExtension();

  @ParameterizedTest
  @CsvSource({"0s, Listening", "60s, Warming"})
  void logsAStopByASignal(String warmUpDuration, String awaitedMessage) throws Exception {
    String log =
        program.runSuccessfully(
            """
            bin/nunatak server --data-dir data --port $PORT --memory 512m --warm-up %s 2> log &
            until grep -qs %s log; do kill -0 $!; sleep 0.1; done
            sleep 0.2
            kill $!
            wait $! || true
            cat log
            """
                .formatted(warmUpDuration, awaitedMessage));

    assertThat(log).contains("message=Stopping reason=\"the process received SIGTERM");
  }
}
