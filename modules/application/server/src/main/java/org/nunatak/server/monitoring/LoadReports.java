package org.nunatak.server.monitoring;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.nunatak.load.service.LoadStatus;
import org.nunatak.protocol.OpenLoad;
import org.nunatak.server.http.Principal;
import org.nunatak.server.monitoring.StatusReport.LoadReport;

/** Turns the sessions of all nodes into one report per load. */
final class LoadReports {
  private LoadReports() {}

  static LoadReport createReport(LoadStatus session) {
    return new LoadReport(
        session.loadId(),
        Long.toHexString(session.loaderId()),
        session.phase(),
        session.statementCount(),
        session.elapsedMillis(),
        session.user(),
        session.loadId() == 0 ? Long.toString(session.loaderId()) : "");
  }

  static List<LoadReport> mergeReports(
      List<OpenLoad> openLoads, Stream<LoadReport> sessions, Principal reader) {
    Map<String, LoadReport> loads = new TreeMap<>();
    sessions.forEach(load ->
        loads.merge(
            load.id() == 0 ? "loader " + load.loader() + " " + load.user() : "load " + load.id(),
            load,
            LoadReports::mergeSessions));
    for (OpenLoad load : openLoads) {
      if (load.hold() != null) {
        loads.put(
            "load " + load.loadId(),
            new LoadReport(load.loadId(), "", "held", 0, 0, load.hold().user(), ""));
      }
      loads.putIfAbsent(
          "load " + load.loadId(),
          new LoadReport(load.loadId(), "", load.isStaging() ? "staging" : "open", 0, 0, "", ""));
    }
    return loads.values().stream().map(load -> redactReport(load, reader)).toList();
  }

  private static LoadReport mergeSessions(LoadReport first, LoadReport second) {
    return new LoadReport(
        first.id(),
        first.loader(),
        // A loader carries on without a node that it cannot reach.
        first.phase().equals(LoadStatus.DISCONNECTED) ? second.phase() : first.phase(),
        first.statementCount() + second.statementCount(),
        Math.max(first.elapsedMillis(), second.elapsedMillis()),
        first.user(),
        first.cancelId());
  }

  private static LoadReport redactReport(LoadReport load, Principal reader) {
    return reader.canManageRequestsOf(load.user())
        ? load
        : new LoadReport(
            load.id(),
            load.loader(),
            load.phase(),
            load.statementCount(),
            load.elapsedMillis(),
            "",
            "");
  }
}
