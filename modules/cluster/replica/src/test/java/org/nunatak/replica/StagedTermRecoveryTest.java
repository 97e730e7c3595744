package org.nunatak.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.lexicon.SearchStarts;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.term.TermBatch;

/** Staged terms survive a checkpoint outside its manifest, and discarded ones do not return. */
final class StagedTermRecoveryTest {
  private static final int TERM_BYTES = 2 << 20;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode machine = simulation.addNode("replica");
  private ReplicaStorage storage = openStorage(1);
  private final EventLoop loop = machine.getEnvironment().createEventLoop("apply");
  private final ReplicaWriter writer =
      new ReplicaWriter(machine.getEnvironment(), loop, storage, () -> 0);

  @Test
  void keepsStagedTermsOutOfTheManifest() {
    ReplicaMethods.StagedTerms staged = stageTerm(1);
    simulation.await(writer.requestCheckpoint());
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(recoverStagedTerms())
        .singleElement()
        .satisfies(
            recovered -> assertThat(recovered.terms().isEqual(0, staged.terms(), 0)).isTrue());
    assertThat(requireNonNull(storage.store.getRecoveredMetadata()).length)
        .isLessThan(TERM_BYTES / 10);
  }

  @Test
  void doesNotRecoverDiscardedTerms() {
    storage.applier.getStagedBatches().discardBatch(stageTerm(1).id(), storage.wal);
    TransactionId keptId = stageTerm(2).id();

    assertThat(recoverStagedTerms()).map(ReplicaMethods.StagedTerms::id).containsExactly(keptId);
  }

  @ParameterizedTest
  @CsvSource({"false, write-ahead log", "true, statement store"})
  void refusesTheFilesOfAnotherNode(boolean hasCheckpoint, String fileDescription) {
    stageTerm(1);
    if (hasCheckpoint) {
      simulation.await(writer.requestCheckpoint());
    }
    machine.crash();
    machine.restart();

    assertThatThrownBy(() -> openStorage(2))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageEndingWith(fileDescription + " belongs to node 1, expected 2");
    assertThat(recoverStagedTerms()).hasSize(1);
  }

  private ReplicaMethods.StagedTerms stageTerm(int seed) {
    Random random = new Random(seed);
    byte[] data = new byte[TERM_BYTES];
    random.nextBytes(data);
    ReplicaMethods.StagedTerms staged =
        new ReplicaMethods.StagedTerms(
            TransactionId.createRandom(random),
            0,
            List.of(Span.ofShard(0)),
            new TermBatch(data, new int[] {0, TERM_BYTES}));
    simulation.await(writer.stageTerms(staged, SearchStarts.NONE));
    return staged;
  }

  private List<ReplicaMethods.StagedTerms> recoverStagedTerms() {
    machine.crash();
    machine.restart();
    storage = openStorage(1);
    return storage.applier.getStagedBatches().listStagedTerms();
  }

  private ReplicaStorage openStorage(long nodeId) {
    Environment environment = machine.getEnvironment();
    return ReplicaStorage.open(
        environment, environment.getDisk().openDirectory("store"), nodeId, false, 1 << 20, 1 << 20);
  }
}
