package org.nunatak.sequencer.admission;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.Submission;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.leader.LeaderContext;

/**
 * Grants the reservations with one queue key one at a time, in the order of their requests, so that
 * no node evaluates updates that an earlier reservation's commits will invalidate. A node has one
 * request per key, which bounds each queue. Confined to the control loop.
 */
final class ReservationQueues {
  private record Entry(LeaderMethods.ReservationRequest request, CompletableFuture<Long> grant) {}

  private final LeaderContext context;
  private final ReservationTable table;

  /** The inner keys are reservation IDs. The first entry is granted. */
  private final Map<Long, SequencedMap<Long, Entry>> queuesByKey = new HashMap<>();

  private final Map<Long, Long> keysByReservationId = new HashMap<>();
  private long lastChainToken;

  ReservationQueues(LeaderContext context) {
    this.context = context;
    table = new ReservationTable(context.loop(), this::removeReservation);
    // No two grants have the same token, even of different leaders.
    lastChainToken = context.log().getTerm() << Integer.SIZE;
  }

  ReservationTable getTable() {
    return table;
  }

  /** Returns the chain token of the grant. The holder of the key is granted again at once. */
  CompletableFuture<Long> acquireReservation(LeaderMethods.AcquisitionRequest request) {
    long id = request.reservation().reservationId();
    long key = keysByReservationId.computeIfAbsent(id, _ -> request.queueKey());
    SequencedMap<Long, Entry> queue = queuesByKey.computeIfAbsent(key, _ -> new LinkedHashMap<>());
    Entry entry = queue.get(id);
    if (entry == null || entry.grant().isDone()) {
      entry = new Entry(request.reservation(), new CompletableFuture<>());
      queue.put(id, entry);
      grantFirstEntry(queue);
    }
    return entry.grant();
  }

  /** Refuses the chain of a later leader, who may have ordered {@code submission}. */
  void checkChainToken(Submission submission) {
    Submission.ChainLink link = submission.getChainLink();
    if (link != null && link.token() > lastChainToken) {
      throw new StoreException(
          StoreException.Code.WRONG_NODE, "a later leader has granted the chain");
    }
  }

  /** Removes a reservation from its queue, if it is in one, and grants the next. */
  void removeReservation(long reservationId) {
    Long key = keysByReservationId.remove(reservationId);
    if (key == null) {
      return;
    }
    SequencedMap<Long, Entry> queue = requireNonNull(queuesByKey.get(key));
    Entry entry = requireNonNull(queue.remove(reservationId));
    if (queue.isEmpty()) {
      queuesByKey.remove(key);
    } else {
      grantFirstEntry(queue);
    }
    entry.grant().complete(LeaderMethods.Acquisition.NO_CHAIN);
  }

  private void grantFirstEntry(SequencedMap<Long, Entry> queue) {
    Entry entry = queue.firstEntry().getValue();
    if (entry.grant().isDone()) {
      return;
    }
    long id = entry.request().reservationId();
    table.updateReservation(entry.request(), context.appender()::getLastPosition);
    long token = ++lastChainToken;
    if (table.startChain(id, token)) {
      entry.grant().complete(token);
    } else {
      removeReservation(id);
    }
  }

  void close(StoreException failure) {
    List<Entry> entries =
        queuesByKey.values().stream().flatMap(queue -> queue.values().stream()).toList();
    queuesByKey.clear();
    keysByReservationId.clear();
    entries.forEach(entry -> entry.grant().completeExceptionally(failure));
    table.close(failure);
  }
}
