package org.nunatak.clustersimulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.term.TermBatch;

/** A single node starts with a damaged log, unless that could lose a commit. */
final class SoleLogRepairTest {
  private final RunContext context = RunContext.create(Scenario.createLarge(1, 1), _ -> {});
  private final Simulation simulation = context.simulation();
  private final SimulatedCluster cluster = context.cluster();
  private final List<Throwable> failures = new ArrayList<>();
  private final List<Long> expectedIds = new ArrayList<>();

  @BeforeEach
  void internTerms() {
    cluster.setHaltListener((_, cause) -> failures.add(cause));
    cluster.start();
    simulation.runFor(Duration.ofSeconds(5));
    for (int number = 0; number < 20; number++) {
      expectedIds.add(internTerm(number));
      if (number == 9) {
        simulation.runFor(Duration.ofSeconds(1));
        simulation.await(cluster.pickSession().getNode().prepareShutdown());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "8, true"})
  void keepsEveryEntryAndCanGrow(int damagedNumber, boolean losesWriteAheadLog) {
    simulation.runFor(Duration.ofSeconds(2));

    restartWithDamage(damagedNumber, losesWriteAheadLog);

    assertKeepsAllTerms();
    getMember().getMachine().kill();
    restartMember();
    cluster.addMember();
    cluster.addMember();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(simulation.await(cluster.requestStatus()).filter(cluster::isSettled)).isPresent();
    assertKeepsAllTerms();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 15, 19})
  void namesTheRemedyIfTheReplicaLacksTheDamagedEntry(int damagedNumber) {
    restartWithDamage(damagedNumber, true);

    assertThat(failures).hasSize(1);
    assertThat(failures.getFirst()).hasStackTraceContaining("'nunatak recover'");
  }

  private void assertKeepsAllTerms() {
    assertThat(failures).isEmpty();
    long[] ids = expectedIds.stream().mapToLong(Long::longValue).toArray();
    TermBatch terms = createTerms(0, ids.length);
    assertThat(
            requireNonNull(getMember().getSession())
                .getNode()
                .getGateway()
                .getLocalLexicon()
                .findIds(terms))
        .isEqualTo(ids);
    expectedIds.add(internTerm(ids.length));
    assertThat(expectedIds).doesNotHaveDuplicates();
    simulation.runFor(Duration.ofSeconds(1));
  }

  private void restartWithDamage(int termNumber, boolean losesWriteAheadLog) {
    getMember().getMachine().kill();
    SimulatedDisk disk = getMember().getMachine().getDisk();
    String path = getMember().getStorePath() + "/log/segment-0";
    disk.corruptByte(
        path, Bytes.indexOf(disk.readFile(path), ("as number " + termNumber).getBytes(UTF_8)));
    if (losesWriteAheadLog) {
      disk.deletePath(getMember().getStorePath() + "/wal");
    }
    restartMember();
  }

  private void restartMember() {
    cluster.startMember(getMember());
    simulation.runFor(Duration.ofSeconds(5));
  }

  private Member getMember() {
    return cluster.listMembers().getFirst();
  }

  private long internTerm(int number) {
    TermBatch terms = createTerms(number, 1);
    return simulation
        .await(
            cluster
                .pickSession()
                .call("intern", gateway -> gateway.getTermResolver().internTerms(terms)))[0];
  }

  private static TermBatch createTerms(int firstNumber, int termCount) {
    return CommitTraffic.createTerms("interned", firstNumber, termCount);
  }
}
