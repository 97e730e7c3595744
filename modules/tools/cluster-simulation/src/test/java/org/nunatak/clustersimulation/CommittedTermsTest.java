package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.segment.TermPage;
import org.nunatak.term.TermIds;

/** The terms of rows whose commits hold only IDs, which replicas must fetch by themselves. */
final class CommittedTermsTest {
  private final SettledCluster settled = SettledCluster.startCluster(Scenario.createLarge(1, 12));
  private final Simulation simulation = settled.context().simulation();
  private final List<Session> sessions = settled.context().cluster().listSessions();

  @Test
  void afterAFlushReplicasAttachTheTermsOfAllTheirRowsAtTheFirstRead() {
    for (int count = 0; count < 50; count++) {
      simulation.await(settled.workload().getWriters().runPlainTransaction(sessions.getFirst()));
    }
    for (Session session : sessions) {
      simulation.await(session.getNode().prepareShutdown());
      simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(sessions.stream().mapToInt(this::checkAttachedTerms).sum()).isGreaterThan(100);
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
      assertThat(attachment.ids())
          .containsExactly(
              keys.stream()
                  .flatMapToLong(key ->
                      LongStream.of(
                          TermPage.getStoredId(key.first(), true),
                          TermPage.getStoredId(key.third(), false)))
                  .filter(id -> id != TermIds.UNBOUND)
                  .distinct()
                  .toArray());
      settled
          .checkers()
          .uniqueTermIds()
          .checkMappings(session, attachment.terms(), attachment.ids());
      return attachment.ids().length;
    }
  }
}
