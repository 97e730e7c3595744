package org.nunatak.admin;

import java.util.List;
import org.nunatak.gateway.change.ChangeReport;

/**
 * The commit that has returned statements to an earlier state, or the snapshot of its dry run, and
 * the changes. See {@link ChangeReport}.
 */
public record UndoReport(
    long timestamp,
    long addedCount,
    long retractedCount,
    long graphCount,
    List<ChangeReport.GraphReport> graphs) {
  public UndoReport(long timestamp, ChangeReport changes) {
    this(timestamp, changes.added(), changes.retracted(), changes.graphCount(), changes.graphs());
  }

  public ChangeReport toChangeReport() {
    return new ChangeReport(addedCount, retractedCount, graphCount, graphs);
  }
}
