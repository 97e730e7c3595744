package org.nunatak.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.TermShards;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.Environment;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.term.TermBatch;

/** Whichever statement manifest an only copy starts with, it has exactly that manifest's terms. */
final class RemovedTermsTest {
  private static final int USED_SHARD_COUNT = 3;
  private static final String MANIFEST_PATH = "store/statements/manifest";
  private static final String REMOVED_TERMS_PATH = "store/lexicon/removed-terms.0";

  private record Checkpoint(byte[] manifest, List<ShardDigest> digests) {}

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode machine = simulation.addNode("replica");
  private final SimulatedDisk disk = machine.getDisk();
  private ReplicaStorage storage = openStorage(false);
  private final Checkpoint older = internAndCheckpoint("older", 500);
  private final Checkpoint newer = internAndCheckpoint("newer", 1_000);

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 5_000})
  void restoresTheTermsOfEachManifest(int forkCandidateCount) {
    assertRestartRestores(older);
    Checkpoint fork = internAndCheckpoint("fork", forkCandidateCount);

    List.of(newer, fork, older, fork, newer).forEach(this::assertRestartRestores);
  }

  @Test
  void keepsTheTermsThatFollowATruncation() {
    assertRestartRestores(older);

    assertRestartRestores(internAndCheckpoint("fork", 1_000));

    assertThat(listRemovedTermFiles()).containsExactly(REMOVED_TERMS_PATH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPowerLossAtAnyOperationLosesNoTerm(boolean interruptsRestore) {
    List<Checkpoint> checkpoints = new ArrayList<>(List.of(older, newer));
    if (interruptsRestore) {
      assertRestartRestores(older);
      checkpoints.add(internAndCheckpoint("fork", 1_000));
    }
    Checkpoint expected = interruptsRestore ? newer : older;
    replaceManifest(expected);
    SimulatedDisk original = disk.copy();
    int operationCount = 0;
    for (boolean isComplete = false; !isComplete; operationCount++) {
      machine.crash();
      disk.restoreFrom(original);
      machine.restart();
      disk.schedulePowerLoss(operationCount);
      Throwable failure = catchThrowable(() -> openStorage(false));
      isComplete = machine.isRunning();
      assertThat(failure == null)
          .as("operationCount=%d: %s", operationCount, failure)
          .isEqualTo(isComplete);

      machine.crash();
      assertStartHasTerms(expected);
      checkpoints.forEach(this::assertRestartRestores);
    }
    assertThat(operationCount).isGreaterThan(10);
  }

  @Test
  void refusesADamagedFileAndAcceptsItOnceItIsIntact() {
    assertRestartRestores(older);
    internAndCheckpoint("fork", 5_000);
    replaceManifest(newer);
    byte[] contents = disk.readFile(REMOVED_TERMS_PATH);
    disk.corruptByte(REMOVED_TERMS_PATH, 30);
    machine.restart();

    assertThatThrownBy(() -> openStorage(false))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("removed-terms.0");

    disk.overwriteFile(REMOVED_TERMS_PATH, contents);
    assertRestartRestores(newer);
  }

  @Test
  void refusesTheTermsOfAnotherGenerationWithoutItsFile() {
    assertRestartRestores(older);
    internAndCheckpoint("fork", 5_000);
    replaceManifest(newer);
    disk.deletePath(REMOVED_TERMS_PATH);

    machine.restart();

    assertThatThrownBy(() -> openStorage(false))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("other terms than the statements use");
  }

  @Test
  void aReplicatedNodeKeepsNoRemovedTerms() {
    replaceManifest(older);
    machine.restart();
    storage = openStorage(true);

    assertThat(computeDigests()).isEqualTo(older.digests());
    assertThat(listRemovedTermFiles()).isEmpty();
  }

  private void assertRestartRestores(Checkpoint checkpoint) {
    replaceManifest(checkpoint);
    assertStartHasTerms(checkpoint);
  }

  private void assertStartHasTerms(Checkpoint expected) {
    machine.restart();
    storage = openStorage(false);
    assertThat(computeDigests()).isEqualTo(expected.digests());
  }

  /** Also stops the node and deletes its write-ahead log. */
  private void replaceManifest(Checkpoint checkpoint) {
    machine.crash();
    disk.overwriteFile(MANIFEST_PATH, checkpoint.manifest());
    Disk walDirectory = disk.openDirectory("store").openDirectory(ReplicaDirectory.WAL);
    walDirectory.listNames().forEach(walDirectory::delete);
    walDirectory.syncDirectory();
  }

  /** Interns those of {@code candidateCount} literals that belong to the used shards. */
  private Checkpoint internAndCheckpoint(String prefix, int candidateCount) {
    TermBatch candidates =
        TermBatch.fromNodes(
            IntStream.range(0, candidateCount)
                .mapToObj(index -> NodeFactory.createLiteralString(prefix + index))
                .toList());
    storage.lexicon.intern(TermShards.filter(candidates, shard -> shard < USED_SHARD_COUNT));
    ReplicaCheckpoint replica = storage.applier.createCheckpoint(storage.wal.roll());
    ClusterMetadata metadata =
        ClusterState.of(replica.metadata())
            .apply(new LogRecord.SetClusterVersion(5), 1)
            .getMetadata();
    SavedCheckpoint saved =
        SavedCheckpoint.of(
            new ReplicaCheckpoint(
                replica.position(),
                replica.hash(),
                metadata,
                replica.gaps(),
                replica.stagedTerms(),
                replica.walFileNumber()),
            storage.lexicon,
            Lineage.EMPTY,
            storage.nodeId,
            storage.lexiconGeneration);
    simulation.await(storage.store.checkpoint(saved.encode(), storage.lexicon.checkpoint()));
    return new Checkpoint(disk.readFile(MANIFEST_PATH), computeDigests());
  }

  private List<ShardDigest> computeDigests() {
    return IntStream.range(0, USED_SHARD_COUNT)
        .mapToObj(shard -> storage.lexicon.computeDigest(shard, Long.MAX_VALUE))
        .toList();
  }

  private List<String> listRemovedTermFiles() {
    return disk.getFileSizes().keySet().stream()
        .filter(path -> path.contains("removed-terms"))
        .toList();
  }

  private ReplicaStorage openStorage(boolean isReplicated) {
    Environment environment = machine.getEnvironment();
    return ReplicaStorage.open(
        environment,
        environment.getDisk().openDirectory("store"),
        1,
        isReplicated,
        1 << 20,
        1 << 20);
  }
}
