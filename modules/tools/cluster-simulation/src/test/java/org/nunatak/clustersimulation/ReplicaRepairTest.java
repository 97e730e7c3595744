package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.node.Node;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.TermShards;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.lifecycle.NodeLifecycle;
import org.nunatak.runtime.lifecycle.NodeStateFile;
import org.nunatak.runtime.lifecycle.NodeStateFile.Flag;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Damages the files of a replica, which must repair them under the same node ID. */
final class ReplicaRepairTest {
  private static final Duration SCRUB_INTERVAL = Duration.ofSeconds(1);
  private static final List<String> FILE_SUFFIXES =
      List.of("statements/manifest", ".segment", "lexicon/manifest", ".terms", ".wal");

  enum Damage {
    DELETE,
    TRUNCATE,
    FLIP,
    FLIP_AND_HALT,
    ROLL_BACK,
    DELETE_DIRECTORY
  }

  private RunContext context;
  private Simulation simulation;
  private Workload workload;
  private Recovery recovery;

  @ParameterizedTest
  @EnumSource
  void repairsEachKindOfFileAtTheStart(Damage damage) {
    Member victim = startCluster(3, 3).get(1);
    long nodeId = victim.getNodeId();
    List<Throwable> haltCauses = new ArrayList<>();
    context.cluster().setHaltListener((_, cause) -> haltCauses.add(cause));
    for (String suffix : FILE_SUFFIXES) {
      writeUntilAllFilesExist(victim);
      SimulatedDisk olderDisk = victim.getMachine().getDisk().copy();
      writeData(victim);
      victim.getMachine().crash();
      damageFile(victim, suffix, damage, olderDisk);
      context.cluster().startMember(victim);
      scrubAndCheck(victim);
      assertThat(haltCauses).isEmpty();
      assertThat(victim.getNodeId()).as(suffix).isEqualTo(nodeId);
      assertThat(victim.getMachine().getDisk().getFileSizes().keySet())
          .noneMatch(path -> path.contains("damaged"));
    }
  }

  @Test
  void aNodeWithTheManifestOfAnotherCopiesAllItsRanges() {
    List<Member> members = startCluster(6, 3);
    Member writer = members.get(1);
    writeUntilAllFilesExist(writer);
    members.forEach(member -> simulation.await(member.getSession().getNode().prepareShutdown()));
    Range range =
        writer
            .getSession()
            .getNode()
            .getGateway()
            .getClusterState()
            .getRangeMap()
            .findRange(Keyspace.POS, Key.MIN);
    Map<Boolean, List<Member>> membersByOwnership =
        members.stream()
            .collect(Collectors.partitioningBy(member -> range.isStoredOn(member.getNodeId())));
    Member owner = membersByOwnership.get(true).getLast();
    Member other = membersByOwnership.get(false).getFirst();
    owner.getMachine().crash();
    owner.markCorrupt();

    owner
        .getMachine()
        .getDisk()
        .overwriteFile(
            findLargestFile(owner, "statements/manifest"),
            other.getMachine().getDisk().readFile(findLargestFile(other, "statements/manifest")));
    context.cluster().startMember(owner);

    simulation.runUntil(
        () ->
            owner.getMachine().getDisk().getFileSizes().keySet().stream()
                .anyMatch(path -> path.contains("statements.damaged")),
        Duration.ofSeconds(1));
    assertThat(owner.getMachine().getDisk().getFileSizes().keySet())
        .anyMatch(path -> path.contains("statements.damaged"));
    recovery.checkRecovery();
  }

  @Test
  void repairsAColdBlockWhileAnotherNodeIsEmpty() {
    List<Member> members = startCluster(3, 3);
    Member victim = members.get(1);
    Session session = victim.getSession();
    members.get(2).getMachine().crash();
    members.get(2).getMachine().getDisk().wipe();
    for (String suffix : List.of(".segment", ".terms")) {
      victim.getMachine().getDisk().corruptByte(findLargestFile(victim, suffix), 20);
    }
    session.getNode().setScrubInterval(SCRUB_INTERVAL);
    simulation.runFor(SCRUB_INTERVAL.multipliedBy(2));
    context.cluster().startMember(members.get(2));

    scrubAndCheck(victim);
    assertThat(victim.getSession()).isSameAs(session);
    assertThat(session.getNode().getDamageStatistics().repairCount()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "3, 1"})
  void aNodeWithTheOnlyCopyRefusesToStartAndKeepsItsFiles(int nodeCount, int replicationFactor) {
    Member member = startCluster(nodeCount, replicationFactor).getFirst();
    writeData(member);
    List<Throwable> haltCauses = new ArrayList<>();
    context.cluster().setHaltListener((_, cause) -> haltCauses.add(cause));
    member.getMachine().crash();
    SimulatedDisk disk = member.getMachine().getDisk();
    SimulatedDisk intactDisk = disk.copy();
    for (String suffix : Iterables.concat(FILE_SUFFIXES.subList(0, 4), List.of("identity"))) {
      disk.restoreFrom(intactDisk);
      member.markCorrupt();
      disk.deletePath(
          suffix.equals(".segment")
              ? findLargestListedSegment(member)
              : findLargestFile(member, suffix));
      // The refusal adds a flag to the name of the state file.
      List<String> expectedPaths =
          disk.getFileSizes().keySet().stream()
              .map(path -> path.replace("node-state", "node-state+damaged"))
              .toList();
      context.cluster().startMember(member);
      simulation.runFor(Duration.ofSeconds(2));

      assertThat(haltCauses).as(suffix).hasSize(1);
      assertThat(haltCauses.removeLast()).rootCause().isInstanceOf(CorruptDataException.class);
      assertThat(disk.getFileSizes().keySet()).as(suffix).containsAll(expectedPaths);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 3, false", "1, 3, true", "3, 1, false", "3, 1, true"})
  void aNodeWithTheOnlyCopyOfALoadStopsUntilItsFileIsBack(
      int nodeCount, int replicationFactor, boolean isInWriteAheadLog) {
    List<Member> members = startCluster(nodeCount, replicationFactor);
    // A recent checkpoint delays the next one, which would cover the load.
    members.forEach(member -> simulation.await(member.getSession().getNode().prepareShutdown()));
    simulation.await(workload.getLoaders().runLoad(members.getFirst().getSession(), 0, true));
    simulation.runFor(Duration.ofMillis(isInWriteAheadLog ? 300 : 0));
    Member member =
        members.stream()
            .filter(candidate ->
                candidate.getMachine().getDisk().getFileSizes().keySet().stream()
                    .anyMatch(path -> path.endsWith(".load")))
            .findFirst()
            .orElseThrow();
    List<Throwable> haltCauses = new ArrayList<>();
    context.cluster().setHaltListener((_, cause) -> haltCauses.add(cause));
    member.getMachine().crash();
    member.markCorrupt();
    List<String> names = List.of(findLargestFile(member, ".load").split("/"));
    renameFile(member.getMachine().getDisk(), names, names.get(2), "moved");

    for (int startCount = 1; startCount <= 2; startCount++) {
      context.cluster().startMember(member);
      simulation.runFor(Duration.ofSeconds(5));
      assertThat(haltCauses).hasSize(startCount);
      assertThat(Throwables.getRootCause(haltCauses.getLast())).hasMessageContaining(names.get(2));
    }

    renameFile(member.getMachine().getDisk(), names, "moved", names.get(2));
    context.cluster().startMember(member);
    recovery.checkRecovery();
  }

  @ParameterizedTest
  @ValueSource(strings = {".segment", ".terms"})
  void losesNothingIfFilesThatAllNodesLackedAtTheirStartArePutBack(String suffix) {
    List<Member> members = startCluster(3, 3);
    members.forEach(member -> member.getMachine().crash());
    List<Runnable> restorations =
        damageAllFiles(members, suffix, (disk, path) -> disk.truncateFile(path, 1));
    members.forEach(context.cluster()::startMember);
    simulation.runFor(Duration.ofMinutes(2));

    restartWithIntactFiles(members, restorations);
  }

  @Test
  void losesNothingIfASegmentOfTheLastLoadThatAllNodesLackedIsPutBack() {
    List<Member> members = startCluster(3, 3);
    restartWithIntactFiles(members, startWithoutLoadFile(members, ".segment", Duration.ZERO));
  }

  @ParameterizedTest
  @ValueSource(strings = {".segment", ".load"})
  void losesNothingIfAFileOfALoadInTheWriteAheadLogIsPutBack(String suffix) {
    List<Member> members = startCluster(3, 3);
    restartWithIntactFiles(members, startWithoutLoadFile(members, suffix, Duration.ofMillis(300)));
  }

  @Test
  void losesNothingIfTheSealOfTheLastLoadThatAllNodesLackedIsPutBack() {
    List<Member> members = startCluster(3, 3);
    restartWithIntactFiles(members, startWithoutLoadFile(members, ".load", Duration.ZERO));
  }

  @Test
  void nodesRepairEachOtherIfAllFindADamagedSegmentBetweenTheSealAndThePublication() {
    List<Member> members = startCluster(3, 3);
    Runnable publication = sealLoad(members.getFirst().getSession());
    for (int index = 0; index < members.size(); index++) {
      Member member = members.get(index);
      SimulatedDisk disk = member.getMachine().getDisk();
      List<String> paths = listSealedPaths(member);
      // A seal lists its files by index order, so no two nodes lose the same keys.
      member.markCorrupt();
      disk.corruptByte(paths.get(index * (paths.size() - 1) / 2), 20);
      member.getSession().getNode().setScrubInterval(SCRUB_INTERVAL);
    }
    simulation.runFor(SCRUB_INTERVAL.multipliedBy(2));

    publication.run();

    members.forEach(this::scrubAndCheck);
  }

  @Test
  void keepsTheSegmentsOfAMissingSealWhileItsLoadIsOpen() {
    List<Member> members = startCluster(3, 3);
    Runnable publication = sealLoad(members.getFirst().getSession());
    Member victim = members.getLast();
    SimulatedDisk disk = victim.getMachine().getDisk();
    List<String> sealedPaths = listSealedPaths(victim);
    victim.getMachine().crash();
    victim.markCorrupt();
    disk.deletePath(findLargestFile(victim, ".load"));
    context.cluster().startMember(victim);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(victim.getSession().getNode().isReady()).isTrue();
    assertThat(disk.getFileSizes().keySet()).containsAll(sealedPaths);

    publication.run();

    scrubAndCheck(victim);
    assertThat(disk.getFileSizes().keySet()).doesNotContainAnyElementsOf(sealedPaths);
  }

  /** Runs a load up to the submission of its publication, and returns what completes it. */
  private Runnable sealLoad(Session session) {
    Loaders loaders = workload.getLoaders();
    Change change = simulation.await(workload.getWriters().createChange(session, 100, 0));
    Loaders.Load load = simulation.await(loaders.beginLoad(session, change));
    List<BulkCommits.Receipt> receipts = new ArrayList<>();
    // Overlapping segments are merged into files that only the seal refers to.
    for (int count = 0; count < 2; count++) {
      receipts.addAll(simulation.await(loaders.stageChange(session, load.loadId(), change)));
    }
    CompletableFuture<Void> submission = new CompletableFuture<>();
    session.getTransport().setSubmissionDelay(() -> submission);
    context.history().registerLoad(load.loadId(), change);
    CompletableFuture<Long> outcome =
        session.call("publish", _ -> load.commit().publishLoad(receipts, null, null, "loader"));
    simulation.runFor(Duration.ofSeconds(1));
    return () -> {
      submission.complete(null);
      simulation.await(outcome);
    };
  }

  /** Returns the paths of the segments that the only seal of {@code member} names, in its order. */
  private static List<String> listSealedPaths(Member member) {
    SimulatedDisk disk = member.getMachine().getDisk();
    String seal =
        new String(disk.readFile(findLargestFile(member, ".load")), StandardCharsets.ISO_8859_1);
    ToIntFunction<String> findOffset =
        path -> seal.indexOf(path.replaceFirst(".*/statements/", ""));
    return disk.getFileSizes().keySet().stream()
        .filter(path -> findOffset.applyAsInt(path) >= 0)
        .sorted(Comparator.comparingInt(findOffset))
        .toList();
  }

  /** Crashes all nodes after a load, and returns what puts back the one file that each lacks. */
  private List<Runnable> startWithoutLoadFile(
      List<Member> members, String suffix, Duration crashDelay) {
    members.forEach(member -> simulation.await(member.getSession().getNode().prepareShutdown()));
    Map<Member, Set<String>> earlierPaths =
        Maps.toMap(members, member -> member.getMachine().getDisk().getFileSizes().keySet());
    simulation.await(workload.getLoaders().runLoad(members.getFirst().getSession(), 0, true));
    simulation.runFor(crashDelay);
    List<Runnable> restorations = new ArrayList<>();
    for (Member member : members) {
      member.getMachine().crash();
      member.markCorrupt();
      SimulatedDisk disk = member.getMachine().getDisk();
      List<String> paths =
          Sets.difference(disk.getFileSizes().keySet(), earlierPaths.get(member)).stream()
              .filter(path -> path.endsWith(suffix))
              .toList();
      String path = paths.get(paths.size() / 2);
      List<String> names = List.of(path.split("/"));
      restorations.add(() -> renameFile(disk, names, "moved", names.getLast()));
      renameFile(disk, names, names.getLast(), "moved");
    }
    members.forEach(context.cluster()::startMember);
    simulation.runFor(Duration.ofMinutes(2));
    return restorations;
  }

  private static void renameFile(
      SimulatedDisk disk, List<String> pathNames, String oldName, String newName) {
    Disk directory = disk.openDirectory(pathNames.get(0)).openDirectory(pathNames.get(1));
    directory.rename(oldName, newName);
    directory.syncDirectory();
  }

  @Test
  void losesNothingIfABlockThatStoppedTheLogIsPutBackBeforeAPeerAnswers() {
    List<Member> members = startCluster(3, 3);
    Session session = members.getFirst().getSession();
    Member victim = members.getLast();
    session.getTransport().setSubmissionDelay(() -> context.delay(Duration.ofSeconds(5)));
    CompletableFuture<long[]> stagedIds = internLiterals(session, "staged");
    simulation.runFor(Duration.ofMillis(200));
    simulation.await(victim.getSession().getNode().prepareShutdown());
    // The staged terms are looked up among these later ones when they are minted.
    simulation.await(internLiterals(victim.getSession(), "later"));
    simulation.await(victim.getSession().getNode().prepareShutdown());
    victim.getMachine().crash();
    victim.markCorrupt();
    SimulatedDisk disk = victim.getMachine().getDisk();
    String path = findLargestFile(victim, ".terms");
    byte[] contents = disk.readFile(path);
    // The slot table of the last shard, which a start does not read, precedes the footer.
    IntStream.range(contents.length - 20_000, contents.length - 12_000)
        .forEach(offset -> disk.corruptByte(path, offset));
    context.cluster().startMember(victim);
    simulation.runUntil(() -> victim.getSession() != null, Duration.ofSeconds(1));
    victim.getSession().getTransport().setCallDelay("replica.", CompletableFuture::new);
    simulation.await(stagedIds);
    simulation.runFor(Duration.ofMinutes(2));
    assertThat(victim.getSession().getNode().getDamageStatistics().repairCount()).isPositive();

    victim.getMachine().crash();
    disk.overwriteFile(path, contents);

    try (RecoveredReplica replica = RecoveredReplica.recoverReplica(victim, context.scenario())) {
      assertThat(replica.read().getServedSpans().isComplete()).isTrue();
    }
  }

  @Test
  void copiesLostStagedTermsFromAPeer() {
    Member victim = startCluster(3, 3).get(1);
    stageTermsAndLoseThem(victim);

    context.cluster().startMember(victim);

    scrubAndCheck(victim);
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "3, 1"})
  void aNodeWithTheOnlyCopyOfStagedTermsStopsUntilTheyAreBack(
      int nodeCount, int replicationFactor) {
    Member member = startCluster(nodeCount, replicationFactor).getFirst();
    SimulatedDisk intactDisk = stageTermsAndLoseThem(member);
    List<Throwable> haltCauses = new ArrayList<>();
    context.cluster().setHaltListener((_, cause) -> haltCauses.add(cause));

    for (int startCount = 1; startCount <= 2; startCount++) {
      context.cluster().startMember(member);
      simulation.runFor(Duration.ofSeconds(5));
      assertThat(haltCauses).hasSize(startCount);
      assertThat(Throwables.getRootCause(haltCauses.getLast()))
          .hasMessageContaining("terms that a load has staged");
    }

    if (nodeCount > 1) {
      member.getMachine().getDisk().restoreFrom(intactDisk);
    } else {
      // The only log stays: the failed starts have committed entries, which its copy lacks.
      Disk store = member.getMachine().getDisk().openDirectory(member.getStorePath());
      for (String name : List.of("statements", "lexicon", "wal")) {
        replaceFiles(
            intactDisk.openDirectory(member.getStorePath()).openDirectory(name),
            store.openDirectory(name));
      }
    }
    context.cluster().startMember(member);
    recovery.checkRecovery();
  }

  @ParameterizedTest
  @ValueSource(strings = {".segment", ".terms"})
  void aNodeKeepsRunningWhileItsNewFilesAreDamagedUnderLoad(String suffix) {
    List<Member> members = startCluster(3, 3);
    Member victim = members.get(1);
    Session session = victim.getSession();
    victim.markCorrupt();
    List<Throwable> haltCauses = new ArrayList<>();
    context.cluster().setHaltListener((_, cause) -> haltCauses.add(cause));
    SimulatedDisk disk = victim.getMachine().getDisk();
    Set<String> damagedPaths = new HashSet<>();
    for (int round = 0; round < 30; round++) {
      var _ = workload.getLoaders().runLoad(members.getFirst().getSession(), 0, true);
      for (int step = 0; step < 40; step++) {
        var _ = workload.getWriters().runPlainTransaction(members.getFirst().getSession());
        simulation.runFor(Duration.ofMillis(25));
        if (step == round) {
          disk.getFileSizes().keySet().stream()
              .filter(path -> path.endsWith(suffix) && damagedPaths.add(path))
              .forEach(path -> disk.corruptByte(path, 20));
        }
      }
      assertThat(haltCauses).isEmpty();
    }
    scrubAndCheck(victim);
    assertThat(victim.getSession()).isSameAs(session);
  }

  @Test
  void aSoleNodeKeepsRunningWithColdDamageAndReportsIt() {
    Member member = startCluster(1, 3).getFirst();
    String path = findLargestFile(member, ".terms");
    member.getMachine().getDisk().corruptByte(path, 20);
    Node node = member.getSession().getNode();
    node.setScrubInterval(SCRUB_INTERVAL);
    simulation.runFor(SCRUB_INTERVAL.multipliedBy(2));

    assertThat(node.getDamageStatistics().hasUnrepairedDamage()).isTrue();
    assertThat(node.isReady()).isTrue();
    assertThat(member.getMachine().getDisk().getFileSizes()).containsKey(path);
  }

  @Test
  void aNodeWithTheOnlyCopyKeepsItsFilesWhileANewNodeCopiesThem() {
    Member member = startCluster(1, 3).getFirst();
    Member added = context.cluster().addMember();
    simulation.runUntil(() -> added.getSession() != null, Duration.ofSeconds(10));
    added
        .getSession()
        .getTransport()
        .setCallDelay(TappedTransport.COPY_PREFIX, CompletableFuture::new);
    simulation.runFor(Duration.ofSeconds(5));
    List<Throwable> haltCauses = new ArrayList<>();
    context.cluster().setHaltListener((_, cause) -> haltCauses.add(cause));
    member.getMachine().crash();
    member.markCorrupt();
    SimulatedDisk disk = member.getMachine().getDisk();
    SimulatedDisk intactDisk = disk.copy();
    // A start does not need the output of a compaction that no checkpoint has recorded.
    String manifest =
        new String(
            disk.readFile(findLargestFile(member, "statements/manifest")),
            StandardCharsets.ISO_8859_1);
    disk.deletePath(
        disk.getFileSizes().entrySet().stream()
            .filter(file -> manifest.contains(file.getKey().replaceFirst(".*/statements/", "")))
            .max(Map.Entry.comparingByValue())
            .orElseThrow()
            .getKey());

    context.cluster().startMember(member);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(haltCauses).hasSize(1);
    assertThat(disk.getFileSizes().keySet()).noneMatch(path -> path.contains(".damaged"));
    disk.restoreFrom(intactDisk);
    context.cluster().startMember(member);
    context.cluster().startMember(added);
    recovery.checkRecovery();
    assertThat(NodeStateFile.readFlags(disk)).doesNotContain(Flag.UNREPLICATED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"statements", "lexicon"})
  void repairsADeletedDirectoryWhileItRuns(String name) {
    Member member = startCluster(3, 3).get(1);
    Session session = member.getSession();
    member.markCorrupt();
    member.getMachine().getDisk().deletePath(member.getStorePath() + "/" + name);
    writeData(member);

    assertThat(member.getSession()).isSameAs(session);
    assertThat(session.getNode().getDamageStatistics().repairCount()).isPositive();
    member.markRepaired();
    member.getMachine().crash();
    context.cluster().startMember(member);
    scrubAndCheck(member);
  }

  @Test
  void aNodeWithTheOnlyCopyDoesNotCreateADeletedDirectoryAgain() {
    Member member = startCluster(1, 3).getFirst();
    List<Throwable> haltCauses = new ArrayList<>();
    context.cluster().setHaltListener((_, cause) -> haltCauses.add(cause));
    member.markCorrupt();
    SimulatedDisk disk = member.getMachine().getDisk();
    disk.deletePath(member.getStorePath() + "/statements");
    var _ = member.getSession().getNode().prepareShutdown();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(haltCauses).hasSize(1);
    assertThat(disk.openDirectory(member.getStorePath()).exists("statements")).isFalse();
  }

  @Test
  void theScrubWritesADamagedLexiconManifestAgain() {
    Member member = startCluster(1, 3).getFirst();
    simulation.await(member.getSession().getNode().prepareShutdown());
    simulation.runFor(Duration.ofSeconds(1));
    member.getMachine().getDisk().corruptByte(findLargestFile(member, "lexicon/manifest"), 14);
    member.getSession().getNode().setScrubInterval(SCRUB_INTERVAL);
    simulation.runFor(SCRUB_INTERVAL.multipliedBy(2));

    context.cluster().startMember(member);

    recovery.checkRecovery();
  }

  private List<Member> startCluster(int nodeCount, int replicationFactor) {
    ClusterSettings defaults = ClusterSettings.DEFAULTS;
    ClusterSettings settings =
        new ClusterSettings(
            replicationFactor,
            defaults.retention(),
            defaults.maximumQueryAge(),
            defaults.logByteLimit(),
            defaults.repairDelay(),
            defaults.loadTimeout(),
            defaults.rangeByteLimit(),
            true);
    SettledCluster settled =
        SettledCluster.startCluster(Scenario.createLarge(1, nodeCount, settings));
    context = settled.context();
    simulation = context.simulation();
    workload = settled.workload();
    recovery = settled.recovery();
    List<Member> members = context.cluster().listMembers();
    writeData(members.get(nodeCount / 2));
    return members;
  }

  /**
   * Leaves commits and a load in a checkpoint of {@code member}, and commits in its write-ahead
   * log.
   */
  private void writeData(Member member) {
    Session session = member.getSession();
    runTransactions(session);
    simulation.await(workload.getLoaders().runLoad(session, 0, true));
    simulation.runFor(Duration.ofSeconds(1));
    simulation.await(session.getNode().prepareShutdown());
    simulation.runFor(Duration.ofSeconds(20));
    writeUntilAllFilesExist(member);
  }

  /** A checkpoint at any moment may delete the last file of the write-ahead log. */
  private void writeUntilAllFilesExist(Member member) {
    SimulatedDisk disk = member.getMachine().getDisk();
    int attemptCount = 0;
    do {
      assertThat(++attemptCount).as("attempts to have all of %s", FILE_SUFFIXES).isLessThan(100);
      runTransactions(member.getSession());
      simulation.runFor(Duration.ofMillis(200));
    } while (!FILE_SUFFIXES.stream()
        .allMatch(suffix ->
            disk.getFileSizes().keySet().stream().anyMatch(path -> path.endsWith(suffix))));
  }

  /**
   * Interns a staged batch, stops {@code member}, and resets its write-ahead log to the time before
   * the batch. Returns a copy of the intact disk.
   */
  private SimulatedDisk stageTermsAndLoseThem(Member member) {
    // A recent checkpoint delays the next one, which would cover the batch.
    simulation.await(member.getSession().getNode().prepareShutdown());
    SimulatedDisk disk = member.getMachine().getDisk();
    Disk olderLog = disk.copy().openDirectory(member.getStorePath()).openDirectory("wal");
    simulation.await(workload.getTermGenerator().internLargeBatch(member.getSession()));
    member.getMachine().crash();
    member.markCorrupt();
    SimulatedDisk intactDisk = disk.copy();
    replaceFiles(olderLog, disk.openDirectory(member.getStorePath()).openDirectory("wal"));
    return intactDisk;
  }

  /** Interns enough terms of the last shard for some false positives of the lexicon's filters. */
  private static CompletableFuture<long[]> internLiterals(Session session, String prefix) {
    TermBatch terms =
        TermBatch.fromNodes(
            IntStream.range(0, 1_000_000)
                .mapToObj(index -> NodeFactory.createLiteralString(prefix + index))
                .toList());
    return session.call(
        "intern",
        gateway ->
            gateway
                .getTermResolver()
                .internTerms(TermShards.filter(terms, shard -> shard == TermIds.SHARD_COUNT - 1)));
  }

  /** Returns the actions that put the intact files back. */
  private static List<Runnable> damageAllFiles(
      List<Member> members, String suffix, BiConsumer<SimulatedDisk, String> damage) {
    List<Runnable> restorations = new ArrayList<>();
    for (Member member : members) {
      member.markCorrupt();
      SimulatedDisk disk = member.getMachine().getDisk();
      for (String path : disk.getFileSizes().keySet()) {
        if (path.endsWith(suffix)) {
          byte[] contents = disk.readFile(path);
          restorations.add(() -> disk.overwriteFile(path, contents));
          damage.accept(disk, path);
        }
      }
    }
    return restorations;
  }

  private void restartWithIntactFiles(List<Member> members, List<Runnable> restorations) {
    members.forEach(member -> simulation.await(member.getSession().getNode().prepareShutdown()));
    members.forEach(member -> member.getMachine().crash());
    restorations.forEach(Runnable::run);
    members.forEach(context.cluster()::startMember);
    recovery.checkRecovery();
  }

  private void runTransactions(Session session) {
    for (int count = 0; count < 20; count++) {
      simulation.await(workload.getWriters().runPlainTransaction(session));
    }
  }

  private void scrubAndCheck(Member member) {
    recovery.awaitSettled();
    Node node = member.getSession().getNode();
    node.setScrubInterval(SCRUB_INTERVAL);
    simulation.runFor(SCRUB_INTERVAL.multipliedBy(3));
    recovery.checkRecovery();
    assertThat(member.getSession().getNode().getDamageStatistics().hasUnrepairedDamage()).isFalse();
    assertThat(context.cluster().listSessions().stream().map(this::listTermCounts).distinct())
        .hasSize(1);
  }

  private List<Long> listTermCounts(Session session) {
    try (var snapshot = simulation.await(workload.getReaders().openSnapshot(session))) {
      simulation.runFor(Duration.ofMillis(100));
      return IntStream.range(0, TermIds.SHARD_COUNT)
          .mapToObj(snapshot.getLocalRead().getLexicon()::getTermCount)
          .toList();
    }
  }

  private static void damageFile(
      Member member, String suffix, Damage damage, SimulatedDisk olderDisk) {
    member.markCorrupt();
    SimulatedDisk disk = member.getMachine().getDisk();
    String path = findLargestFile(member, suffix);
    List<String> names = List.of(path.split("/"));
    Disk store = disk.openDirectory(names.get(0));
    Disk directory = store.openDirectory(names.get(1));
    String name = names.get(2);
    switch (damage) {
      case DELETE -> directory.delete(name);
      case DELETE_DIRECTORY -> store.delete(names.get(1));
      case FLIP -> disk.corruptByte(path, 30);
      case FLIP_AND_HALT -> {
        disk.corruptByte(path, 30);
        new NodeLifecycle(disk).fenceNode(new CorruptDataException(path));
      }
      case TRUNCATE -> {
        try (DiskFile file = directory.openFile(name)) {
          file.truncate(file.getSize() / 3);
        }
      }
      case ROLL_BACK -> {
        Disk olderDirectory = olderDisk.openDirectory(names.get(0)).openDirectory(names.get(1));
        String extension = name.substring(name.lastIndexOf('.') + 1);
        String olderName =
            olderDirectory.listNames().stream()
                .filter(other -> other.endsWith(extension))
                .findFirst()
                .orElseThrow();
        directory.delete(name);
        copyFile(olderDirectory, olderName, directory, name);
      }
    }
  }

  private static void replaceFiles(Disk sourceDirectory, Disk targetDirectory) {
    targetDirectory.listNames().forEach(targetDirectory::delete);
    sourceDirectory
        .listNames()
        .forEach(name -> copyFile(sourceDirectory, name, targetDirectory, name));
  }

  private static void copyFile(
      Disk sourceDirectory, String sourceName, Disk targetDirectory, String targetName) {
    try (DiskFile source = sourceDirectory.openFile(sourceName);
        DiskFile target = targetDirectory.openFile(targetName)) {
      ByteBuffer contents = ByteBuffer.allocate((int) source.getSize());
      source.read(0, contents);
      target.write(0, contents.flip());
    }
  }

  /** A segment that the manifest does not list is garbage, whose loss is no damage. */
  private static String findLargestListedSegment(Member member) {
    SimulatedDisk disk = member.getMachine().getDisk();
    Disk directory = disk.openDirectory(member.getStorePath()).openDirectory("statements");
    byte[] bytes = new byte[Math.toIntExact(directory.getFileSize("manifest"))];
    try (DiskFile file = directory.openFileForReading("manifest")) {
      file.read(0, ByteBuffer.wrap(bytes));
    }
    String manifest = new String(bytes, StandardCharsets.ISO_8859_1);
    return directory.listNames().stream()
        .filter(name -> name.endsWith(".segment") && manifest.contains(name))
        .max(Comparator.comparingLong(directory::getFileSize))
        .map(name -> member.getStorePath() + "/statements/" + name)
        .orElseThrow();
  }

  private static String findLargestFile(Member member, String suffix) {
    return member.getMachine().getDisk().getFileSizes().entrySet().stream()
        .filter(file -> file.getKey().endsWith(suffix))
        .max(Map.Entry.comparingByValue())
        .orElseThrow()
        .getKey();
  }
}
