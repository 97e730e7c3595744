package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.read.ForwardedReads;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.Key;

/** Faults that are aimed at reads which one replica forwards to another. */
final class ForwardedReadTest {
  private static final Span SPAN = Span.ofAll(Keyspace.SPO);

  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 5, ClusterSettings.DEFAULTS));
  private final RunContext context = settled.context();
  private final List<Optional<ForwardedLookups.Response>> replies = new ArrayList<>();
  private final ForwardedReads.Mailbox<ForwardedLookups.Response> mailbox =
      (_, response) -> replies.add(Optional.ofNullable(response));

  @Test
  void everyHopReadsTheSnapshotOfTheFirstReader() {
    Session reader = findFollower(false);
    commitStatements(reader);
    long snapshot = reader.getNode().getGateway().getKnownTimestamp();
    commitStatements(reader);
    List<ForwardedLookups.Response> responses =
        reader
            .getForwardedLookups()
            .startChain(
                context,
                settled.checkers(),
                snapshot,
                List.of(SPAN, Span.ofAll(Keyspace.POS), Span.ofAll(Keyspace.OSP)));
    context.simulation().runFor(Duration.ofSeconds(1));
    assertThat(responses)
        .filteredOn(response -> response.keys().length > 0)
        .map(response -> response.spans().getFirst().keyspace())
        .contains(Keyspace.SPO, Keyspace.POS, Keyspace.OSP);
  }

  @Test
  void nodeWithoutTheRangeRefuses() {
    sendRead(findFollower(true), findFollower(false), context.history().getPosition());
    assertRefused();
  }

  @Test
  void replicaBehindTheSnapshotRefuses() {
    sendRead(findFollower(false), findFollower(true), context.history().getPosition() + 100);
    assertRefused();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void replicaRefusesAReaderThatKnowsLostCommits(int positionOffset) {
    Session reader = findFollower(false);
    context.simulation().runFor(Duration.ofSeconds(1));
    // The position of the next leadership's empty entry, or of its first record.
    long snapshot = reader.getNode().getGateway().getAppliedPosition() + positionOffset;
    reader.getNode().getGateway().getLeaderTracker().observeSnapshot(snapshot + 100);
    sendRead(reader, findFollower(true), snapshot);
    context.simulation().runFor(Duration.ofMillis(5));
    context
        .cluster()
        .findMember(settled.status().leaderId())
        .getSession()
        .getNode()
        .prepareShutdown();
    assertRefused();
  }

  private void commitStatements(Session client) {
    Writers writers = settled.workload().getWriters();
    context
        .simulation()
        .await(
            writers
                .createChange(client, 100, 0)
                .thenCompose(change -> writers.commitChange(client, change, Readers.TIMEOUT)));
  }

  private void sendRead(Session reader, Session replica, long snapshot) {
    ForwardedReads<ForwardedLookups.Request, ForwardedLookups.Response> reads =
        reader.getForwardedLookups().getReads();
    reads.sendRead(
        replica.getMember().getMachine().createPeer(replica.getMember().getNodeId()),
        reads.openMailbox(snapshot, mailbox),
        SPAN,
        new ForwardedLookups.Request(List.of(SPAN), List.of()));
  }

  private void assertRefused() {
    context.simulation().runFor(Duration.ofSeconds(1));
    assertThat(replies).containsExactly(Optional.empty());
  }

  private Session findFollower(boolean storesSpan) {
    Range range = context.history().getState().getRangeMap().findRange(Keyspace.SPO, Key.MIN);
    return context.cluster().listSessions().stream()
        .filter(session -> session.getMember().getNodeId() != settled.status().leaderId())
        .filter(session -> range.isStoredOn(session.getMember().getNodeId()) == storesSpan)
        .findFirst()
        .orElseThrow();
  }
}
