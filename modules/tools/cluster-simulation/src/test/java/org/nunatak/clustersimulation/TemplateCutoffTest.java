package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.dictionary.TermResolver;
import org.nunatak.protocol.Futures;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.simulatedruntime.Latency;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Accessions keep one ID each while their templates pass the cutoff, and spare the later ones. */
final class TemplateCutoffTest {
  private static final int NODE_COUNT = 7;
  private static final int ACCESSION_COUNT = 3 * IriTemplates.MIN_CUTOFF_INDEX;

  private SettledCluster settled;
  private Simulation simulation;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void concurrentNodesAgreeOnEveryId(long seed) {
    startCluster(seed, ProgramVersion.CURRENT);
    simulation.getNetwork().setDuplicationProbability(0.05);
    simulation.getNetwork().setStragglers(0.05, Latency.ofMicros(1000, 40_000));
    List<Session> writers = listSessions().subList(0, NODE_COUNT - 2);

    // The batches overlap, and some are too small to be divided.
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (int index = 0; index < writers.size(); index++) {
      results.add(internAccessions(writers.get(index), 100 * index, index % 2 == 0 ? 3000 : 60));
    }
    simulation.await(Futures.collect(results));

    TermBatch accessions = createAccessions(0, ACCESSION_COUNT);
    long[] ids = findIds(listSessions().getLast(), accessions);
    assertThat(Arrays.stream(ids).filter(TermIds::isTemplated).count())
        .isBetween(4096L, 4096L + 64L * (writers.size() + 1));
    TermBatch decoded =
        simulation.await(getResolver(writers.getFirst()).getTerms(ids, ids.length, 1 << 20));
    settled.checkers().uniqueTermIds().checkMappings("the decoder", decoded, ids);
    // This node has not yet read the marker.
    internTerms(listSessions().get(NODE_COUNT - 2), createAccessions(ACCESSION_COUNT - 10, 20));
    long[] laterIds = internTerms(writers.getFirst(), createIris("CHEMBL1234", "CHEMBL12"));
    assertThat(IriTemplates.getTemplateIndex(laterIds[0])).isLessThan(5000);
    assertThat(TermIds.isTemplated(laterIds[0])).isTrue();
    assertThat(TermIds.isMinted(laterIds[1])).isTrue();
    listSessions().forEach(session -> findIds(session, createIris("CHEMBL12", "CHEMBL1234")));
  }

  @Test
  void theIrisOfAnEarlierVersionKeepTheirTemplates() {
    startCluster(1, new ProgramVersion("previous", 5, 5));
    TermBatch oldAccessions = createAccessions(0, ACCESSION_COUNT);
    assertThat(Arrays.stream(internTerms(listSessions().getFirst(), oldAccessions)))
        .allMatch(TermIds::isTemplated);
    for (Member member : settled.context().cluster().listMembers()) {
      member.getMachine().setProgram(ProgramVersion.CURRENT);
      settled.context().cluster().startMember(member);
      settled.recovery().awaitSettled();
    }
    simulation.await(listSessions().getFirst().getNode().getUpgrades().finalizeUpgrade());
    // The other nodes may activate the new version later.
    simulation.runFor(Duration.ofSeconds(1));

    TermBatch newAccessions = createAccessions(ACCESSION_COUNT, 1000);
    long[] newIds = internTerms(listSessions().getLast(), newAccessions);

    assertThat(Arrays.stream(newIds).filter(TermIds::isMinted).count()).isGreaterThan(900);
    for (Session session : listSessions()) {
      findIds(session, newAccessions);
      findIds(session, oldAccessions);
      internTerms(session, oldAccessions);
    }
  }

  private void startCluster(long seed, ProgramVersion program) {
    settled = SettledCluster.startCluster(Scenario.createLarge(seed, NODE_COUNT), program);
    simulation = settled.context().simulation();
  }

  private List<Session> listSessions() {
    return settled.context().cluster().listSessions();
  }

  private static TermResolver getResolver(Session session) {
    return session.getNode().getGateway().getTermResolver();
  }

  private CompletableFuture<Void> internAccessions(Session session, int first, int batchSize) {
    if (first >= ACCESSION_COUNT) {
      return CompletableFuture.completedFuture(null);
    }
    TermBatch terms = createAccessions(first, Math.min(batchSize, ACCESSION_COUNT - first));
    return getResolver(session)
        .internTerms(terms)
        .thenCompose(ids -> {
          settled.checkers().uniqueTermIds().checkMappings(session, terms, ids);
          return internAccessions(session, first + batchSize, batchSize);
        });
  }

  private long[] internTerms(Session session, TermBatch terms) {
    return checkIds(session, terms, getResolver(session).internTerms(terms));
  }

  private long[] findIds(Session session, TermBatch terms) {
    simulation.runFor(Duration.ofMillis(200));
    long position = session.getNode().getGateway().getAppliedPosition();
    return checkIds(session, terms, getResolver(session).findIds(terms, position));
  }

  private long[] checkIds(Session session, TermBatch terms, CompletableFuture<long[]> result) {
    long[] ids = simulation.await(result);
    settled.checkers().uniqueTermIds().checkMappings(session, terms, ids);
    // A violation is thrown by the next event.
    simulation.runFor(Duration.ofMillis(1));
    return ids;
  }

  /** Returns IRIs that have a template each. */
  private static TermBatch createAccessions(int first, int count) {
    return createIris(
        IntStream.range(first, first + count)
            .mapToObj(number -> {
              StringBuilder name = new StringBuilder("Q");
              Integer.toString(number)
                  .chars()
                  .forEach(digit -> name.append((char) (digit - '0' + 'G')));
              return name.append(number % 10).toString();
            })
            .toArray(String[]::new));
  }

  private static TermBatch createIris(String... names) {
    return TermBatch.fromNodes(
        Arrays.stream(names)
            .map(name -> NodeFactory.createURI("http://example.org/" + name))
            .toList());
  }
}
