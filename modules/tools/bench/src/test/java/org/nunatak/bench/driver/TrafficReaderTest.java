package org.nunatak.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TrafficReaderTest {
  private static String formatMetrics(int factor) {
    return """
    nunatak_rpc_requests_total{method="log.probe"} %d.0
    nunatak_rpc_requests_total{method="read.ping"} 7.0
    nunatak_query_read_rounds_total{method="query.read"} %d.0
    nunatak_query_rounds_bucket{le="0.5"} %d
    nunatak_query_rounds_bucket{le="+Inf"} %d
    """
        .formatted(300 * factor, 50 * factor, 75 * factor, 100 * factor);
  }

  @Test
  void dividesTheIncreasesOfAllNodes() {
    Report.Traffic traffic =
        TrafficReader.computeTraffic(
            List.of(formatMetrics(1), formatMetrics(4)),
            List.of(formatMetrics(2), formatMetrics(5)),
            10);

    assertThat(traffic.requestsPerSecond()).isEqualTo(Map.of("log.probe", 60.0));
    assertThat(traffic.roundsPerQuery()).isEqualTo(Map.of("query.read", 0.5));
    assertThat(traffic.fractionsByMaximumRounds()).isEqualTo(Map.of(0, 0.75));
  }
}
