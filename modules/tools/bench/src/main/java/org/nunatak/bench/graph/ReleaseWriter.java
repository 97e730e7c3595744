package org.nunatak.bench.graph;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterators;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Writes the last release of a graph as N-Triples, in parallel and in a deterministic order. */
public final class ReleaseWriter {
  private static final int CHUNK_TRIPLE_COUNT = 2_000;

  /** The entities are divided among this many revisions, each of which omits its own. */
  public static final int REVISION_COUNT = 200;

  private final LifeScienceGraph graph;
  private final int parallelism;
  private final int revision;

  /** Creates a writer that formats up to {@code parallelism} chunks ahead of its output. */
  public ReleaseWriter(LifeScienceGraph graph, int parallelism) {
    this(graph, parallelism, 0);
  }

  /** Any two revisions from 1 to {@link #REVISION_COUNT} differ in 1% of their triples. */
  public ReleaseWriter(LifeScienceGraph graph, int parallelism, int revision) {
    checkArgument(
        revision >= 0 && revision <= REVISION_COUNT,
        "revision %s must be from 0 to %s",
        revision,
        REVISION_COUNT);
    this.revision = revision;
    this.graph = graph;
    this.parallelism = parallelism;
  }

  /**
   * Writes one shard and returns its triple count.
   *
   * @param progress receives the triple count so far, after each chunk
   */
  public long writeShard(Shard shard, OutputStream output, LongConsumer progress)
      throws IOException {
    Iterator<Consumer<TripleBuffer>> tasks =
        Iterators.concat(
            shard.index() == 0
                ? List.<Consumer<TripleBuffer>>of(this::formatDescription).iterator()
                : Collections.emptyIterator(),
            Iterators.concat(
                Stream.of(Kind.values()).map(kind -> createTasks(kind, shard)).iterator()));
    Deque<CompletableFuture<TripleBuffer>> pending = new ArrayDeque<>();
    Deque<TripleBuffer> idleBuffers =
        Stream.generate(TripleBuffer::new)
            .limit(parallelism)
            .collect(Collectors.toCollection(ArrayDeque::new));
    long tripleCount = 0;
    while (tasks.hasNext() || !pending.isEmpty()) {
      while (tasks.hasNext() && !idleBuffers.isEmpty()) {
        Consumer<TripleBuffer> task = tasks.next();
        TripleBuffer buffer = idleBuffers.remove();
        pending.add(CompletableFuture.runAsync(() -> task.accept(buffer)).thenApply(_ -> buffer));
      }
      TripleBuffer chunk = pending.remove().join();
      tripleCount += chunk.getTripleCount();
      chunk.moveTo(output);
      idleBuffers.add(chunk);
      progress.accept(tripleCount);
    }
    return tripleCount;
  }

  private Iterator<Consumer<TripleBuffer>> createTasks(Kind kind, Shard shard) {
    EntityRange entities = graph.getLastRelease().getEntities(kind);
    long first = entities.first() + entities.count() * shard.index() / shard.count();
    long end = entities.first() + entities.count() * (shard.index() + 1) / shard.count();
    long step = (long) (CHUNK_TRIPLE_COUNT / Schema.getMeanTripleCount(kind));
    return LongStream.iterate(first, start -> start < end, start -> start + step)
        .<Consumer<TripleBuffer>>mapToObj(
            start -> output -> formatEntities(kind, start, Math.min(end, start + step), output))
        .iterator();
  }

  private void formatEntities(Kind kind, long first, long end, TripleBuffer output) {
    List<Property> properties = Schema.getProperties(kind);

    for (long entity = first; entity < end; entity++) {
      if (revision > 0
          && Hashing.reduce(Hashing.mix(kind.classIri.hashCode(), entity), REVISION_COUNT)
              == revision - 1) {
        continue;
      }
      String subject = graph.getIri(kind, entity);
      output.addLink(subject, Vocabulary.TYPE, kind.classIri);
      for (Property property : properties) {
        property.writeTriples(graph, entity, subject, output);
      }
    }
  }

  /** Describes the release, so that the workload driver can reconstruct the graph from a store. */
  private void formatDescription(TripleBuffer output) {
    Release release = graph.getLastRelease();
    String subject =
        Vocabulary.RESOURCE
            + "release/"
            + Identifiers.formatLetters(
                Hashing.mix(graph.getSeed() + release.getNight(), release.getTripleCount()), 'a');

    output.addInteger(subject, Vocabulary.SCHEMA + "night", release.getNight());
    output.addInteger(subject, Vocabulary.SCHEMA + "tripleCount", release.getTripleCount());
    output.addText(subject, Vocabulary.SCHEMA + "seed", Long.toString(graph.getSeed()), "");
    output.addText(
        subject,
        Vocabulary.SCHEMA + "opaqueIris",
        Boolean.toString(graph.getProfile() == Profile.OPAQUE),
        "");
    if (graph.getProfile() == Profile.COMPACT) {
      output.addText(subject, Vocabulary.SCHEMA + "compact", "true", "");
    }
  }
}
