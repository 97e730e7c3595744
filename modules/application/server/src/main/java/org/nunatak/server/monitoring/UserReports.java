package org.nunatak.server.monitoring;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.nunatak.runtime.admission.Users;
import org.nunatak.server.http.Principal;
import org.nunatak.server.monitoring.StatusReport.UserReport;

/** Reports who uses what. Only administrators see other users. */
public final class UserReports {
  /** Clients without credentials can have any number of addresses. */
  private static final int LISTED_USER_LIMIT = 50;

  private static final Comparator<UserReport> LARGEST_FIRST =
      Comparator.comparingDouble(UserReport::cores)
          .thenComparingLong(UserReport::memoryBytes)
          .reversed();

  private UserReports() {}

  /** Returns the users that hold the most of this node. */
  static List<UserReport> listUsers(Users users) {
    return users.listUsers().stream()
        .filter(user -> !Users.isInternal(user.getName()))
        .map(user ->
            new UserReport(
                user.getName(),
                user.getRequestCount(),
                user.getLongQueryCount(),
                user.getMemoryBytes(),
                user.getBusyCoreCount()))
        .filter(user -> user.memoryBytes() > 0 || user.longQueries() > 0)
        .sorted(LARGEST_FIRST)
        .limit(LISTED_USER_LIMIT)
        .toList();
  }

  /** Sums the reports of several nodes by user. */
  static List<UserReport> mergeReports(Stream<UserReport> reports, Principal reader) {
    return reports
        .filter(user -> reader.canManageRequestsOf(user.name()))
        .collect(Collectors.toMap(UserReport::name, user -> user, UserReport::addReport))
        .values()
        .stream()
        .sorted(LARGEST_FIRST)
        .toList();
  }

  /** Writes gauges by user. They are in no shared registry, because they depend on the reader. */
  public static void writeMetrics(Users users, Principal reader, OutputStream output)
      throws IOException {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    for (UserReport user : mergeReports(listUsers(users).stream(), reader)) {
      Stream.of(
              Gauge.builder("nunatak.user.requests", user::requests)
                  .description("Requests of the user in progress"),
              Gauge.builder("nunatak.user.long.queries", user::longQueries)
                  .description("Long queries and stages of the user in progress"),
              Gauge.builder("nunatak.user.memory.bytes", user::memoryBytes)
                  .description("Memory that the user's requests and stages have reserved"),
              Gauge.builder("nunatak.user.cores", user::cores)
                  .description("Cores that the user's long queries and stages keep busy"))
          .forEach(gauge -> gauge.tag("user", user.name()).register(registry));
    }
    registry.scrape(output);
    registry.close();
  }
}
