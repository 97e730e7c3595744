package org.nunatak.clustersimulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.NamedSnapshot;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;

/**
 * Clients that name snapshots, and the checker of their promise: until a drop is requested, every
 * node resolves an acknowledged name and can read its snapshot. {@link SnapshotContents} checks the
 * rows.
 */
final class LastingNames {
  private static final int MAX_NAME_COUNT = 12;

  private final RunContext context;
  private final Readers readers;

  /** The acknowledged names for which no drop has been requested. */
  private final List<NamedSnapshot> liveSnapshots = new ArrayList<>();

  private int requestedNameCount;

  LastingNames(RunContext context, Readers readers) {
    this.context = context;
    this.readers = readers;
  }

  List<NamedSnapshot> listLiveSnapshots() {
    return List.copyOf(liveSnapshots);
  }

  /** Drops a name, or names a snapshot that nothing pins, so that collection may be first. */
  CompletableFuture<?> changeNames(Session session) {
    if (context.getRandom().nextInt(2, MAX_NAME_COUNT) < liveSnapshots.size()) {
      NamedSnapshot named = liveSnapshots.remove(context.getRandom().nextInt(liveSnapshots.size()));
      context.history().registerDrop(named);
      return session.call(
          "drop of a name",
          gateway -> gateway.getNamedSnapshots().dropSnapshot(named, Readers.TIMEOUT));
    }
    String name = "name" + ++requestedNameCount;
    return readers
        .requestTimestamp(session)
        .thenCompose(position -> {
          NamedSnapshot named = new NamedSnapshot(name, position, 0);
          return context
              .delay(Choices.drawDuration(context.getRandom(), 3000))
              .thenCompose(_ ->
                  session.call(
                      "creation of a name",
                      gateway ->
                          gateway.getNamedSnapshots().createSnapshot(named, Readers.TIMEOUT)))
              .thenRun(() -> liveSnapshots.add(named));
        });
  }

  CompletableFuture<?> readRandomName(Session session) {
    if (liveSnapshots.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    NamedSnapshot named = Choices.pick(context.getRandom(), liveSnapshots);
    Span span =
        Span.ofAll(Keyspace.of(Choices.pick(context.getRandom(), List.of(IndexOrder.values()))));
    if (named.position() < context.history().getState().getWatermark()) {
      context.recorder().countEvent("named read before the watermark");
    }
    return session
        .call(
            "lookup of a name",
            gateway -> gateway.getNamedSnapshots().findSnapshot(named.name(), Readers.TIMEOUT))
        .thenCompose(found -> {
          checkWhileLive(
              named, found.equals(Optional.of(named)), session + " resolved it to " + found);
          return session.call(
              "named snapshot",
              gateway -> gateway.openSnapshotAt(named.position(), Readers.TIMEOUT));
        })
        .thenCompose(snapshot ->
            readers
                .readSpan(session, snapshot, span)
                .whenComplete((_, _) -> {
                  if (session.isAlive()) {
                    snapshot.close();
                  }
                }))
        .whenComplete((_, failure) ->
            checkWhileLive(
                named,
                failure == null
                    || StoreException.from(failure).getCode()
                        != StoreException.Code.SNAPSHOT_COLLECTED,
                "a read on " + session + " failed with " + failure));
  }

  private void checkWhileLive(NamedSnapshot named, boolean condition, String message) {
    context
        .recorder()
        .check(
            this,
            condition || !liveSnapshots.contains(named),
            "%s is not dropped, but %s",
            named,
            message);
  }
}
