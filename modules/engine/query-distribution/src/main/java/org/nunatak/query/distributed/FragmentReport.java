package org.nunatak.query.distributed;

import java.util.Map;
import org.nunatak.query.execution.Step;
import org.nunatak.query.stage.Fragment;

/**
 * A fragment that has run on the cluster, and a report for each stage that this node has started.
 */
public record FragmentReport(Fragment fragment, Map<Step, StageReport> reportsByExchange) {
  long countProcessedRows() {
    return reportsByExchange.values().stream().mapToLong(StageReport::countProcessedRows).sum();
  }
}
