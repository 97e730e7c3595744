package org.nunatak.server.protocol;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.OffsetDateTime;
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
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Returns the snapshot that has {@code name}, or throws a 404. Blocks. */
  public NamedSnapshot findNamedSnapshot(String name, Deadline deadline) {
    return Futures.await(namedSnapshots.findSnapshot(name, TIMEOUT), deadline)
        .orElseThrow(() ->
            new HttpException(
                404, "no snapshot is named '%s'".formatted(Ascii.truncate(name, 80, "..."))));
  }

  /**
   * Replaces a time or a name in the parameter {@code name} by the timestamp of its snapshot.
   * Blocks.
   */
  public void resolveParameter(Parameters parameters, String name, Deadline deadline) {
    String value = parameters.get(name);
    if (value == null || Longs.tryParse(value) != null) {
      return;
    }
    long position =
        NamedSnapshot.isValidName(value)
            ? findNamedSnapshot(value, deadline).position()
            : Futures.await(history.findSnapshot(parseTime(name, value)), deadline);
    parameters.setValue(name, Long.toString(timelines.toTimestamp(position)));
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
