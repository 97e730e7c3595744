package org.nunatak.clustersimulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.node.SoleMemberFile;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.term.TermBatch;

/** A single node starts with a damaged log, unless that could lose a commit. */
final class SoleLogRepairTest {
  private static final ProgramVersion PREVIOUS_PROGRAM = new ProgramVersion("previous", 5, 5);

  private final RunContext context = RunContext.create(Scenario.createLarge(1, 1), _ -> {});
  private final Simulation simulation = context.simulation();
  private final SimulatedCluster cluster = context.cluster();
  private final List<Throwable> failures = new ArrayList<>();
  private final List<Long> expectedIds = new ArrayList<>();

  private void startCluster(int clusterVersion) {
    cluster.setHaltListener((_, cause) -> failures.add(cause));
    cluster.setProgram(clusterVersion == 5 ? PREVIOUS_PROGRAM : ProgramVersion.CURRENT);
    cluster.start();
    simulation.runFor(Duration.ofSeconds(5));
    cluster.setProgram(ProgramVersion.CURRENT);
    getMember().getMachine().setProgram(ProgramVersion.CURRENT);
    for (int number = 0; number < 20; number++) {
      expectedIds.add(internTerm(number));
      if (number == 9) {
        simulation.runFor(Duration.ofSeconds(1));
        simulation.await(cluster.pickSession().getNode().prepareShutdown());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"5, 2, false", "5, 2, true", "5, 8, true", "6, 2, false", "6, 2, true", "6, 8, true"})
  void keepsEveryEntryAndCanGrow(
      int clusterVersion, int damagedNumber, boolean losesWriteAheadLog) {
    startCluster(clusterVersion);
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
  @CsvSource({"5, 10", "5, 15", "5, 19", "6, 10", "6, 15", "6, 19"})
  void namesTheRemedyIfTheReplicaLacksTheDamagedEntry(int clusterVersion, int damagedNumber) {
    startCluster(clusterVersion);
    restartWithDamage(damagedNumber, true);

    assertThat(failures).hasSize(1);
    assertThat(failures.getFirst()).hasStackTraceContaining("'nunatak recover'");
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void namesTheConfirmationIfTheDirectoryMayBeACopy(int clusterVersion) {
    startCluster(clusterVersion);
    simulation.runFor(Duration.ofSeconds(2));
    Disk disk = getMember().getMachine().getDisk();
    disk.listNames().stream().filter(name -> name.startsWith("sole-member")).forEach(disk::delete);
    disk.syncDirectory();

    restartWithDamage(2, false);

    assertThat(failures).hasSize(1);
    assertThat(failures.removeFirst()).hasStackTraceContaining("confirm-copy");
    SoleMemberFile.writeConfirmation(disk);
    restartMember();
    assertKeepsAllTerms();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void refusesARetractionThatALostReplacementMayCollideWith(int clusterVersion) {
    startCluster(clusterVersion);
    long[] quad = {1, 2, 3, 0};
    long baseSnapshot = commitTransaction(new Transaction(null, 0, quad, new long[0]));
    simulation.runFor(Duration.ofSeconds(2));

    restartWithDamage(2, false);

    assertThatThrownBy(
            () -> commitTransaction(new Transaction(null, baseSnapshot, new long[0], quad)))
        .extracting(failure -> StoreException.from(failure).getCode())
        .isEqualTo(StoreException.Code.SNAPSHOT_COLLECTED);
    long laterSnapshot =
        commitTransaction(new Transaction(null, 0, new long[] {4, 5, 6, 0}, new long[0]));
    assertThat(commitTransaction(new Transaction(null, laterSnapshot, new long[0], quad)))
        .isGreaterThan(laterSnapshot);
  }

  private long commitTransaction(Transaction transaction) {
    return simulation.await(
        cluster
            .pickSession()
            .call("commit", gateway -> gateway.commit(transaction, Readers.TIMEOUT)));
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
