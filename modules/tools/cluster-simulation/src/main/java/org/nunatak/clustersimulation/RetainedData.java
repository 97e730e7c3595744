package org.nunatak.clustersimulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.Submission;
import org.nunatak.runtime.DamagedReplicaException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.StoreView;
import org.nunatak.storage.read.TransferChunk;
import org.nunatak.term.TermIds;

/**
 * Promise 1, after the acknowledgement: the disks together always hold every acknowledged statement
 * that no later change has replaced, in each index order and with its terms. This looks at the
 * synced bytes of all intact disks, and ignores what the nodes claim about their gaps.
 */
final class RetainedData implements TappedTransport.ResponseListener {
  private record Acknowledged(Change change, LogRecord.Outcome record, long timestamp) {}

  private final RunContext context;
  private final NavigableMap<Long, Acknowledged> changesByTimestamp = new TreeMap<>();

  RetainedData(RunContext context) {
    this.context = context;
  }

  @Override
  public void onResponse(TappedTransport leader, Object request, Object response) {
    if (request instanceof Submission submission
        && response instanceof Submission.Committed(long timestamp, var _)) {
      Change change = context.history().findChange(submission.record());
      if (change != null) {
        changesByTimestamp.putIfAbsent(
            timestamp, new Acknowledged(change, submission.record(), timestamp));
      }
    }
  }

  /** Checks the disks after each {@code interval} of {@code duration}. Blocks the simulation. */
  void runWithChecks(Duration duration, Duration interval) {
    for (Duration remaining = duration;
        remaining.isPositive();
        remaining = remaining.minus(interval)) {
      context.simulation().runFor(remaining.compareTo(interval) < 0 ? remaining : interval);
      checkDisks();
    }
  }

  void checkDisks() {
    List<RecoveredReplica> disks = new ArrayList<>();
    try {
      for (Member member : context.cluster().listMembers()) {
        if (member.getNodeId() != 0 && !member.isCorrupt()) {
          disks.add(
              RecoveredReplica.recoverReplica(
                  member,
                  context.scenario(),
                  changesByTimestamp.isEmpty() ? 0 : changesByTimestamp.lastKey()));
        }
      }
      // A disk may lack a statement because of any change up to this position.
      long lastPosition =
          disks.stream()
              .map(RecoveredReplica::read)
              .mapToLong(
                  read -> Math.max(read.getTimestamp(), read.getView().getCollectedTimestamp()))
              .max()
              .orElse(0);
      changesByTimestamp.values().forEach(change -> checkChange(change, disks, lastPosition));
      disks.forEach(this::checkForeignStatements);
    } finally {
      disks.forEach(RecoveredReplica::close);
    }
    context.recorder().countEvent("checks of all disks");
  }

  /** No retraction reaches such a statement, so it would return if its range did. */
  private void checkForeignStatements(RecoveredReplica disk) {
    SpanSet stored = disk.replica().getClusterState().getRangeMap().getStoredSpans(disk.nodeId());
    for (Span span : SpanSet.ALL.subtract(stored).getSpans()) {
      if (!span.isLexicon() && !disk.hasHadInjectedDamage()) {
        TransferChunk versions =
            disk.read()
                .getView()
                .exportRemainingVersions(
                    span.keyspace().getOrder(), span.interval(), 0, Long.MAX_VALUE, 1);
        context
            .recorder()
            .check(
                this,
                versions.parts().isEmpty(),
                "node %d has statements in %s, which is outside its ranges",
                disk.nodeId(),
                span);
      }
    }
  }

  private void checkChange(
      Acknowledged acknowledged, List<RecoveredReplica> disks, long lastPosition) {
    Change change = acknowledged.change();
    long timestamp = acknowledged.timestamp();
    List<Key> missingQuads =
        change.adds().stream()
            .filter(quad -> !change.keepsQuad(quad) && !isQuadStored(quad, timestamp, disks))
            .toList();
    if (missingQuads.isEmpty() || disks.stream().anyMatch(disk -> canReplay(disk, acknowledged))) {
      return;
    }
    ReferenceModel history = context.history();
    long position = Math.max(lastPosition, timestamp);
    history.runAt(
        position,
        () ->
            missingQuads.forEach(quad ->
                context
                    .recorder()
                    .check(
                        this,
                        history.findLastChange(quad, position) > timestamp,
                        "no disk has %s, or one of its terms, of %s, which was acknowledged at %d",
                        quad,
                        change,
                        timestamp)));
  }

  private static boolean isQuadStored(Key quad, long timestamp, List<RecoveredReplica> disks) {
    for (long id : Quads.flatten(List.of(quad))) {
      if (TermIds.isMinted(id) && disks.stream().noneMatch(disk -> hasTerm(disk, id))) {
        return false;
      }
    }
    return Quads.getKeysByOrder(quad).entrySet().stream()
        .allMatch(entry ->
            disks.stream()
                .anyMatch(disk -> hasKey(disk, entry.getKey(), entry.getValue(), timestamp)));
  }

  private static boolean hasTerm(RecoveredReplica disk, long id) {
    return disk.read().getLexicon().getTermCount(TermIds.getShard(id)) > TermIds.getCounter(id);
  }

  /** A full copy keeps an older add of a key that is still present in place of a collected one. */
  private static boolean hasKey(RecoveredReplica disk, IndexOrder order, Key key, long timestamp) {
    StoreView view = disk.read().getView();
    long lastChange;
    try {
      lastChange = view.getLastChange(order, key, Long.MAX_VALUE);
    } catch (DamagedReplicaException failure) {
      // After a repair, the synced manifest names the damaged file until the next checkpoint.
      if (disk.hasHadInjectedDamage()) {
        return false;
      }
      throw failure;
    }
    return lastChange >= timestamp || (lastChange > 0 && view.getCollectedTimestamp() >= timestamp);
  }

  /** Returns whether the change is in the node's log, or is a load that it has yet to publish. */
  private static boolean canReplay(RecoveredReplica disk, Acknowledged acknowledged) {
    long timestamp = acknowledged.timestamp();
    return acknowledged.record() instanceof LogRecord.Publish publish
        ? disk.read().getTimestamp() < timestamp
            && disk.directory().openDirectory("statements").exists(publish.loadId() + ".load")
        : disk.isInLocalLog(timestamp, acknowledged.record().id(), timestamp);
  }
}
