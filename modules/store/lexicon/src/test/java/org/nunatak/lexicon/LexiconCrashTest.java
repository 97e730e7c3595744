package org.nunatak.lexicon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nunatak.lexicon.TestTerms.createBatch;

import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.MappedFile;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.term.MemoryDictionary;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

class LexiconCrashTest {
  private static final int BATCH_SIZE = 300;

  static LongStream getSeeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void recoversEveryCheckpointAndReplaysToTheSameIds(long seed) {
    Simulation simulation = new Simulation(seed);
    SimulatedNode node = simulation.addNode("node");
    Random random = new Random(seed);
    MemoryDictionary expected = new MemoryDictionary();
    AtomicLong durableCount = new AtomicLong();
    long termCount = 0;
    for (int restart = 0; restart < 5; restart++) {
      Lexicon lexicon = openLexicon(node);
      TermBatch durableTerms = createBatch(LongStream.range(0, durableCount.get()));
      assertThat(lexicon.findIds(durableTerms)).isEqualTo(expected.findIds(durableTerms, 0));
      for (int round = random.nextInt(1, 8); round > 0; round--) {
        termCount += BATCH_SIZE;
        if (random.nextInt(3) == 0) {
          // The replay below refills the shard before the next checkpoint.
          lexicon.dropShard(random.nextInt(TermIds.SHARD_COUNT));
        }
        TermBatch terms = createBatch(LongStream.range(0, termCount));
        assertThat(lexicon.intern(terms)).isEqualTo(expected.internTerms(terms));
        long checkpointCount = termCount;
        lexicon.checkpoint().thenRun(() -> durableCount.set(checkpointCount));
        simulation.runFor(Duration.ofNanos(random.nextLong(1L << random.nextInt(15, 28))));
      }
      node.crash();
      node.restart();
    }
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void syncsARenamedManifestBeforeItDeletesMergedSegments(long seed) {
    Simulation simulation = new Simulation(seed);
    SimulatedNode source = simulation.addNode("source");
    SimulatedNode node = simulation.addNode("node");
    Lexicon lexicon = openLexicon(source);
    TermBatch terms = createBatch(LongStream.range(0, BATCH_SIZE));
    long[] expectedIds = lexicon.intern(terms);
    simulation.await(lexicon.checkpoint());
    Disk sourceDisk = source.getEnvironment().getDisk();
    Disk disk = node.getEnvironment().getDisk();
    sourceDisk.listNames().forEach(name -> copyFile(sourceDisk, name, disk, name));
    for (long round = 2; sourceDisk.listNames().containsAll(disk.listNames()); round++) {
      lexicon.intern(createBatch(LongStream.range(0, round * BATCH_SIZE)));
      simulation.await(lexicon.checkpoint());
      simulation.runFor(Duration.ofSeconds(1));
    }
    // These are the files of a merge that is killed just after it has renamed the manifest.
    for (String name : sourceDisk.listNames()) {
      copyFile(sourceDisk, name, disk, name.replace("manifest", "manifest.tmp"));
    }
    disk.rename("manifest.tmp", "manifest");

    openLexicon(node).deleteUnusedFiles();
    node.crash();
    node.restart();

    assertThat(openLexicon(node).findIds(terms)).isEqualTo(expectedIds);
  }

  private static Lexicon openLexicon(SimulatedNode node) {
    return LexiconStore.open(node.getEnvironment(), node.getEnvironment().getDisk(), 1 << 20);
  }

  private static void copyFile(Disk source, String sourceName, Disk target, String targetName) {
    try (MappedFile input = source.mapFile(sourceName);
        DiskFile output = target.openFile(targetName)) {
      output.write(0, ByteBuffer.wrap(input.getMemory().toArray(ValueLayout.JAVA_BYTE)));
      output.sync();
    }
    target.syncDirectory();
  }
}
