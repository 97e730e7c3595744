package org.nunatak.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.io.Console;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.graph.Profile;
import org.nunatak.bench.graph.ReleaseWriter;
import org.nunatak.bench.graph.Shard;
import org.nunatak.bench.workload.AnswerCache;
import org.nunatak.bench.workload.EntitySampler;
import org.nunatak.bench.workload.KeyDistribution;
import org.nunatak.bench.workload.Shape;
import org.nunatak.runtime.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code generate} command. */
@Command(
    name = "generate",
    description = "Writes a synthetic life-science graph, or a nightly delta to it, as N-Triples.",
    mixinStandardHelpOptions = true,
    sortOptions = false)
public final class GenerateCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec specification;

  @Option(
      names = "--triples",
      required = true,
      paramLabel = "N",
      description =
          "Size of the base graph, at least 1000. From 100000, the output is within 1%% of it.")
  private long tripleCount;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Equal seeds give equal output. Default: 1.")
  private long seed = 1;

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      description = "Writes only part I (from 0) of N disjoint parts.")
  private String shard = "0/1";

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Compressed if it ends in .gz. Default: standard output.")
  private @Nullable Path outputFile;

  @Option(
      names = "--output-directory",
      paramLabel = "DIR",
      description = "Writes several files into DIR.")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--files",
      paramLabel = "K",
      description = "Number of files in --output-directory. Default: 20.")
  private int fileCount = 20;

  @Option(
      names = "--night",
      paramLabel = "N",
      description =
          "Writes the delta of night N (from 1): new papers, authors, compounds and activities.")
  private int night;

  @Option(
      names = "--delta-triples",
      paramLabel = "N",
      description = "Size of the delta. Default: 5%% of --triples.")
  private long deltaTripleCount;

  @Option(
      names = "--revision",
      paramLabel = "N",
      description =
          "Omits one in 200 entities, by N from 1 to 200. Two revisions differ in 1%% of their triples.")
  private int revision;

  @Option(names = "--opaque-iris", description = "Writes no IRI that is a prefix plus a number.")
  private boolean opaqueIris;

  @Option(
      names = "--compact",
      description =
          "Writes shorter IRIs and fewer distinct texts, which take less disk space in a store.")
  private boolean compact;

  @Option(
      names = "--answers",
      paramLabel = "FILE",
      description =
          "Instead of triples, adds to FILE the answers of the large joins of 'bench', before and after each night up to --night.")
  private @Nullable Path answerFile;

  @Override
  public Integer call() throws IOException {
    ReleaseWriter writer;
    Shard selectedShard;
    try {
      checkArgument(
          outputFile == null || outputDirectory == null,
          "--output and --output-directory exclude each other");
      checkArgument(!(opaqueIris && compact), "--opaque-iris and --compact exclude each other");
      checkArgument(
          answerFile == null || (outputFile == null && outputDirectory == null),
          "--answers excludes --output and --output-directory");
      checkArgument(answerFile == null || revision == 0, "--answers excludes --revision");
      checkArgument(fileCount > 0, "--files=%s must be positive", fileCount);
      selectedShard = Shard.parse(shard);
      writer =
          new ReleaseWriter(
              createGraph(), 2 * Runtime.getRuntime().availableProcessors(), revision);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(requireNonNull(specification).commandLine(), e.getMessage(), e);
    }
    if (answerFile != null) {
      writeAnswers(answerFile);
    } else if (outputDirectory != null) {
      DurableFiles.createDirectories(outputDirectory);
      for (int index = 0; index < fileCount; index++) {
        Shard part = selectedShard.subdivide(index, fileCount);
        writeFile(
            writer,
            part,
            outputDirectory.resolve("night-%d-part-%03d.nt".formatted(night, part.index())));
      }
    } else if (outputFile != null) {
      writeFile(writer, selectedShard, outputFile);
    } else {
      // System.out would hide write errors, such as a closed pipe.
      writer.writeShard(selectedShard, new FileOutputStream(FileDescriptor.out), count -> {});
    }
    return 0;
  }

  private LifeScienceGraph createGraph() {
    return night == 0 ? createBaseGraph() : addDelta(createBaseGraph(), night);
  }

  private LifeScienceGraph createBaseGraph() {
    return new LifeScienceGraph(seed, tripleCount, Profile.select(opaqueIris, compact));
  }

  private LifeScienceGraph addDelta(LifeScienceGraph graph, int deltaNight) {
    return graph.addDelta(
        deltaNight, deltaTripleCount == 0 ? graph.getDefaultDeltaTripleCount() : deltaTripleCount);
  }

  private void writeAnswers(Path file) throws IOException {
    AnswerCache answers = new AnswerCache(file);
    LifeScienceGraph graph = createBaseGraph();
    EntitySampler sampler = new EntitySampler(graph, KeyDistribution.createZipf(0));
    for (int lastNight = 0; lastNight <= night; lastNight++) {
      graph = lastNight == 0 ? graph : addDelta(graph, lastNight);
      for (Shape shape : Shape.createLargeJoinShapes()) {
        answers.getAnswer(shape.createQuery(graph, sampler, new SplittableRandom(0)), graph);
      }
    }
  }

  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again without a terminal.
  private static void writeFile(ReleaseWriter writer, Shard part, Path file) throws IOException {
    Console console = System.console();
    boolean showsProgress = console != null && console.isTerminal();
    try (OutputStream fileOutput = Files.newOutputStream(file);
        OutputStream output =
            file.toString().endsWith(".gz")
                ? new GZIPOutputStream(fileOutput, 1 << 16)
                : fileOutput) {
      writer.writeShard(
          part,
          output,
          count -> {
            if (showsProgress) {
              System.err.printf("\r%s: %,d triples", file, count);
            }
          });
    }
    DurableFiles.syncFile(file);
    if (showsProgress) {
      System.err.println();
    }
  }
}
