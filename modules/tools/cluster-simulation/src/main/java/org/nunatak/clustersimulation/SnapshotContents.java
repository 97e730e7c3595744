package org.nunatak.clustersimulation;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/**
 * Promise 2 and invariant 2: a read at T returns exactly the statements that the log determines at
 * T, in every order and from every replica, and its parts cover the requested keys exactly once.
 */
final class SnapshotContents {
  private final ReferenceModel history;
  private final Recorder recorder;

  SnapshotContents(RunContext context) {
    history = context.history();
    recorder = context.recorder();
  }

  void checkParts(Session session, long snapshot, Span span, List<RangeReader.Part<long[]>> parts) {
    List<Span> covered =
        parts.stream().flatMap(part -> part.spans().stream()).sorted(Span.START_ORDER).toList();
    List<Key> starts =
        Stream.concat(covered.stream().map(Span::getStart), Stream.of(span.getEnd())).toList();
    List<Key> ends =
        Stream.concat(Stream.of(span.getStart()), covered.stream().map(Span::getEnd)).toList();
    recorder.check(
        this, starts.equals(ends), "a read of %s on %s covered %s", span, session, covered);
    parts.forEach(
        part -> checkKeys("a routed read on " + session, snapshot, part.spans(), part.response()));
  }

  void checkKeys(String source, long snapshot, List<Span> spans, long[] columns) {
    history.runAt(
        snapshot,
        () -> {
          List<Key> expected =
              spans.stream().flatMap(span -> history.listKeys(span, snapshot).stream()).toList();
          List<Key> actual = Quads.toKeys(columns);
          recorder.countEvent("reads checked");
          if (!actual.equals(expected)) {
            IndexOrder order = spans.getFirst().keyspace().getOrder();
            recorder.reportViolation(
                this,
                "%s of %s at snapshot %d returned %d rows instead of %d; missing %s; unexpected %s"
                    .formatted(
                        source,
                        order,
                        snapshot,
                        actual.size(),
                        expected.size(),
                        describeDifference(order, expected, actual),
                        describeDifference(order, actual, expected)),
                null);
          }
        });
  }

  /** Checks that a read was refused as collected only below a watermark in the log. */
  void checkCollected(long snapshot) {
    long watermark = history.getState().getWatermark();
    recorder.check(
        this,
        snapshot < watermark,
        "snapshot %d was refused, but the watermark is %d",
        snapshot,
        watermark);
  }

  private List<String> describeDifference(IndexOrder order, List<Key> keys, List<Key> otherKeys) {
    return Sets.difference(new TreeSet<>(keys), new TreeSet<>(otherKeys)).stream()
        .limit(3)
        .map(key -> history.describeKey(order, key))
        .toList();
  }
}
