package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nunatak.gateway.dictionary.TermAttachment;
import org.nunatak.gateway.dictionary.TermAttachments;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.simulatedruntime.Latency;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.segment.TermPage;
import org.nunatak.term.TermIds;

/** The terms of rows whose commits hold only IDs, which replicas must fetch by themselves. */
final class CommittedTermsTest {
  private SettledCluster settled;
  private Simulation simulation;
  private boolean areCachesEmpty;

  @Test
  void afterAFlushReplicasAttachTheTermsOfAllTheirRowsAtTheFirstRead() {
    commitAndFlush(ProgramVersion.CURRENT);

    assertThat(listSessions().stream().mapToInt(this::checkAttachedTerms).sum()).isGreaterThan(100);
  }

  /** The restarts empty all caches, so only a backfill can supply the terms. */
  @Test
  void afterAnUpgradeReplicasStoreTheTermsOfAllTheirOldRows() {
    commitAndFlush(new ProgramVersion("previous", 5, 5));
    for (Member member : settled.context().cluster().listMembers()) {
      member.getMachine().setProgram(ProgramVersion.CURRENT);
      settled.context().cluster().startMember(member);
      settled.recovery().awaitSettled();
    }
    areCachesEmpty = true;
    simulation.getNetwork().setDuplicationProbability(0.05);
    simulation.getNetwork().setStragglers(0.05, Latency.ofMicros(1000, 40_000));

    simulation.await(listSessions().getFirst().getNode().getUpgrades().finalizeUpgrade());
    simulation.runFor(Duration.ofSeconds(40));

    assertThat(listSessions().stream().mapToInt(this::checkAttachedTerms).sum()).isGreaterThan(100);
  }

  private void commitAndFlush(ProgramVersion program) {
    settled = SettledCluster.startCluster(Scenario.createLarge(1, 12), program);
    simulation = settled.context().simulation();
    for (int count = 0; count < 50; count++) {
      simulation.await(
          settled.workload().getWriters().runPlainTransaction(listSessions().getFirst()));
    }
    for (Session session : listSessions()) {
      simulation.await(session.getNode().prepareShutdown());
      simulation.runFor(Duration.ofSeconds(1));
    }
  }

  private List<Session> listSessions() {
    return settled.context().cluster().listSessions();
  }

  /** Returns the number of terms. A node that has the whole lexicon stores none. */
  private int checkAttachedTerms(Session session) {
    try (Snapshot snapshot =
        simulation.await(session.getNode().getGateway().openSnapshot(Readers.TIMEOUT))) {
      LocalRead read = snapshot.getLocalRead();
      List<Span> spans = read.getServedSpans().intersect(Span.ofAll(Keyspace.SPO));
      if (spans.isEmpty() || read.getServedSpans().containsAll(Keyspace.LEXICON)) {
        return 0;
      }
      List<Key> keys = Quads.toKeys(Session.scanSpans(read, spans));
      TermAttachments.Builder builder =
          session
              .getNode()
              .getGateway()
              .getTermResolver()
              .getTermAttachments()
              .startAttachment(read);
      for (Key key : keys) {
        builder.addTerm(key, /* isSubject= */ true);
        builder.addTerm(key, /* isSubject= */ false);
      }
      TermAttachment attachment = builder.buildAttachment();
      long[] expectedIds =
          keys.stream()
              .flatMapToLong(key ->
                  LongStream.of(
                      TermPage.getStoredId(key.first(), true),
                      TermPage.getStoredId(key.third(), false)))
              .filter(id -> id != TermIds.UNBOUND)
              .distinct()
              .filter(id -> !isOmittable(id, keys) || Longs.contains(attachment.ids(), id))
              .toArray();
      assertThat(attachment.ids()).containsExactly(expectedIds);
      settled
          .checkers()
          .uniqueTermIds()
          .checkMappings(session, attachment.terms(), attachment.ids());
      // A violation is thrown by the next event.
      simulation.runFor(Duration.ofMillis(1));
      return attachment.ids().length;
    }
  }

  /** Segments omit long literals that recur. */
  private boolean isOmittable(long id, List<Key> keys) {
    return areCachesEmpty && keys.stream().filter(key -> key.third() == id).count() > 1;
  }
}
