package org.nunatak.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateMonitorTest {
  @Test
  void warnsInTheLastThirtyDaysAndAfterwards(@TempDir Path directory) throws Exception {
    ClusterCredentials credentials = new ClusterCredentials(directory.resolve("secrets"));
    credentials.createCredentials(List.of());

    assertThat(listWarnings(credentials, 790)).isEmpty();
    assertThat(listWarnings(credentials, 800))
        .singleElement()
        .asString()
        .contains("node certificate expires");
    assertThat(listWarnings(credentials, 830))
        .singleElement()
        .asString()
        .contains("node certificate expired");
  }

  private static List<String> listWarnings(ClusterCredentials credentials, int elapsedDays)
      throws IOException {
    return new CertificateMonitor(credentials.getNodeCredentials(), null)
        .listWarnings(Instant.now().plus(Duration.ofDays(elapsedDays)));
  }
}
