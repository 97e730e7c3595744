package org.nunatak.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.TermShards;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.lifecycle.NodeStateFile;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.term.TermBatch;

/** The start of an only copy whose lexicon is damaged, or has other terms than its other files. */
final class LexiconRecoveryTest {
  private static final long NODE_ID = 1;
  private static final int SHARD = TermShards.getShard(createTerms(List.of("a label")), 0);

  /** Labels of one shard. */
  private static final List<String> LABELS =
      IntStream.iterate(0, number -> number + 1)
          .mapToObj("the label %d."::formatted)
          .filter(label -> TermShards.getShard(createTerms(List.of(label)), 0) == SHARD)
          .limit(20)
          .toList();

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode machine = simulation.addNode("replica");
  private final SimulatedDisk disk = machine.getDisk();
  private ReplicaStorage storage = openStorage();
  private ReplicaWriter writer = createWriter();

  @BeforeEach
  void createCluster() {
    NodeInfo node = new NodeInfo(new Peer(NODE_ID, "host", 1), "", "", NodeInfo.State.ACTIVE, null);
    List<Range> ranges =
        Stream.of(Keyspace.values())
            .map(keyspace -> Range.of(Span.ofAll(keyspace), 0, List.of(NODE_ID)))
            .toList();
    applyRecord(
        new LogRecord.Checkpoint(
            new ClusterMetadata(
                1,
                List.of(node),
                List.of(NODE_ID),
                ranges,
                List.of(),
                0,
                5,
                List.of(),
                List.of(),
                0,
                List.of(),
                List.of(),
                0,
                List.of(),
                List.of(),
                null),
            0));
    writeCheckpoint();
  }

  @Test
  void refusesAnotherGenerationThatEndsInTheSameTerm() {
    SimulatedDisk older = disk.copy();
    internLabels(0, 1, 2);
    writeCheckpoint();
    SimulatedDisk newer = disk.copy();
    restartWithStatementsOf(older);
    internLabels(1, 0, 2);
    writeCheckpoint();
    disk.deletePath("store/lexicon/removed-terms.0");

    assertThatThrownBy(() -> restartWithStatementsOf(newer))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("other terms than the statements use");
  }

  @Test
  void replaysTheWriteAheadLogWithoutTheTermsOfAnotherHistory() {
    SimulatedDisk older = disk.copy();
    internLabels(0, 1);
    long[] expectedIds = storage.lexicon.findIds(createTerms(LABELS));
    SimulatedDisk newer = disk.copy();
    restartWithStatementsOf(older);
    internLabels(2, 1, 0);
    writeCheckpoint();

    restartWithStatementsOf(newer);

    assertThat(storage.lexicon.findIds(createTerms(LABELS))).isEqualTo(expectedIds);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void truncatesAShardBehindADamagedBlock(boolean verifiesAllFiles) {
    internLabels(IntStream.range(0, 12).toArray());
    writeCheckpoint();
    long[] ids = storage.lexicon.findIds(createTerms(LABELS));
    SimulatedDisk older = disk.copy();
    internLabels(12, 13);
    writeCheckpoint();
    damageLabel(1);
    NodeStateFile.writeFlag(disk, NodeStateFile.Flag.DAMAGED, verifiesAllFiles);

    restartWithStatementsOf(older);

    assertThat(storage.lexicon.getTermCount(SHARD)).isEqualTo(12);
    assertThat(storage.lexicon.findIds(createTerms(LABELS.subList(4, 20))))
        .isEqualTo(Arrays.copyOfRange(ids, 4, 20));
    assertThatThrownBy(() -> storage.lexicon.getTerms(ids, 2))
        .isInstanceOf(CorruptDataException.class);
    assertThatThrownBy(() -> storage.lexicon.findIds(createTerms(LABELS.subList(1, 2))))
        .isInstanceOf(CorruptDataException.class);
  }

  @Test
  void namesTheRemedyIfTheTruncationNeedsTheDamagedBlock() {
    SimulatedDisk older = disk.copy();
    internLabels(0, 1);
    writeCheckpoint();
    damageLabel(1);

    assertThatThrownBy(() -> restartWithStatementsOf(older))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContainingAll("put them back or restore a backup", "0.terms");
  }

  private void damageLabel(int labelIndex) {
    String path = "store/lexicon/0.terms";
    disk.corruptByte(
        path, Bytes.indexOf(disk.readFile(path), LABELS.get(labelIndex).getBytes(UTF_8)));
  }

  /** Keeps the lexicon, and takes the statements and the write-ahead log from {@code source}. */
  private void restartWithStatementsOf(SimulatedDisk source) {
    machine.crash();
    for (String name : List.of(ReplicaDirectory.STATEMENTS, ReplicaDirectory.WAL)) {
      Disk directory = disk.openDirectory("store").openDirectory(name);
      directory.listNames().forEach(directory::delete);
      directory.syncDirectory();
      source.getFileSizes().keySet().stream()
          .filter(path -> path.startsWith("store/" + name))
          .forEach(path -> disk.overwriteFile(path, source.readFile(path)));
    }
    machine.restart();
    storage = openStorage();
    writer = createWriter();
  }

  private void internLabels(int... labelIndexes) {
    applyRecord(
        new LogRecord.Intern(
            createTerms(Arrays.stream(labelIndexes).mapToObj(LABELS::get).toList())));
  }

  private void applyRecord(LogRecord record) {
    long position = storage.applier.getState().position() + 1;
    LogFetch.Entry entry = new LogFetch.Entry(position, LogRecord.CODEC.encode(record));
    writer.apply(new LogFetch.Batch(List.of(entry), position, position, false));
    simulation.runFor(Duration.ofSeconds(1));
  }

  private void writeCheckpoint() {
    simulation.await(writer.requestCheckpoint());
    simulation.runFor(Duration.ofSeconds(1));
  }

  private static TermBatch createTerms(List<String> labels) {
    return TermBatch.fromNodes(labels.stream().map(NodeFactory::createLiteralString).toList());
  }

  private ReplicaWriter createWriter() {
    Environment environment = machine.getEnvironment();
    return new ReplicaWriter(environment, environment.createEventLoop("apply"), storage, () -> 0);
  }

  private ReplicaStorage openStorage() {
    Environment environment = machine.getEnvironment();
    Disk directory = environment.getDisk().openDirectory("store");
    return ReplicaStorage.open(environment, directory, NODE_ID, false, 1 << 20, 1 << 20);
  }
}
