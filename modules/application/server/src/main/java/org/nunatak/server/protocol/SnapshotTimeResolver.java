package org.nunatak.server.protocol;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.OptionalLong;
import java.util.Set;
import org.nunatak.gateway.snapshot.CommitHistory;
import org.nunatak.gateway.snapshot.NamedSnapshotService;
import org.nunatak.gateway.snapshot.TimelineService;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.NamedSnapshot;
import org.nunatak.runtime.Deadline;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.Parameters;

/** Lets a request identify a snapshot by a wall-clock time or by its name. */
public record SnapshotTimeResolver(
    CommitHistory history, TimelineService timelines, NamedSnapshotService namedSnapshots) {
  private static final Set<String> CURRENT_BY_DEFAULT = Set.of("snapshot", "to");
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Returns the snapshot that has {@code name}, or throws a 404. Blocks. */
  public NamedSnapshot findNamedSnapshot(String name, Deadline deadline) {
    return Futures.await(namedSnapshots.findSnapshot(name, TIMEOUT), deadline)
        .orElseThrow(() ->
            new HttpException(
                404, "no snapshot is named '%s'".formatted(Ascii.truncate(name, 80, "..."))));
  }

  /**
   * Replaces a time or a name in the parameter {@code name} by the timestamp of its snapshot. On a
   * standby, it also sets an absent {@code snapshot} or {@code to}. Blocks.
   */
  public void resolveParameter(Parameters parameters, String name, Deadline deadline) {
    String value = parameters.get(name);
    if (timelines.getSite().mayBeStandby() && tryResolveOnStandby(parameters, name, deadline)) {
      return;
    }
    if (value == null || Longs.tryParse(value) != null) {
      return;
    }
    long position =
        NamedSnapshot.isValidName(value)
            ? findNamedSnapshot(value, deadline).position()
            : Futures.await(history.findSnapshot(parseTime(name, value)), deadline);
    parameters.setValue(name, Long.toString(timelines.toTimestamp(position)));
  }

  /** Returns false if the parameter needs no resolution, or the cluster has been promoted. */
  private boolean tryResolveOnStandby(Parameters parameters, String name, Deadline deadline) {
    String value = parameters.get(name);
    if (value == null ? !CURRENT_BY_DEFAULT.contains(name) : Longs.tryParse(value) != null) {
      return false;
    }
    // The timestamp of a name precedes it in the log, so this node has that after the next call.
    NamedSnapshot named =
        value != null && NamedSnapshot.isValidName(value)
            ? findNamedSnapshot(value, deadline)
            : null;
    OptionalLong current =
        Futures.await(timelines.getSite().findCurrentTimestamp(TIMEOUT), deadline);
    if (current.isEmpty()) {
      return false;
    }
    if (value != null && named == null) {
      throw Parameters.createInvalidValueException(
          name, value, "a timestamp or a name, since a standby takes no time");
    }
    parameters.setValue(
        name,
        Long.toString(
            named == null ? current.getAsLong() : timelines.toTimestamp(named.position())));
    return true;
  }

  /**
   * Returns the epoch milliseconds of {@code value}, which is that of the parameter {@code name}.
   */
  public static long parseTime(String name, String value) {
    try {
      // The plus sign of an offset arrives as a space unless the client has percent-encoded it.
      return OffsetDateTime.parse(value.replace(' ', '+')).toInstant().toEpochMilli();
    } catch (DateTimeException | ArithmeticException _) {
      throw Parameters.createInvalidValueException(
          name,
          value,
          "a non-negative integer, a snapshot name, or a time with its zone such as 2027-01-31T09:30:00Z");
    }
  }
}
