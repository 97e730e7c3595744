package org.nunatak.gateway.dictionary;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.TermShards;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermPartReader;

/**
 * Keeps accessions such as {@code QROQHD6}, which have a template each, from using up all template
 * indexes. See journal/template-cutoff.md. Thread-safe.
 *
 * <p>The cutoff is the index of a marker among the templates, so the log orders it. An IRI with a
 * {@link IriTemplates#hasShortNumber short number} is templated only if its template precedes the
 * marker. A node decides that by reading the templates by index, and never from a lookup that has
 * not found the marker, since that may be outdated.
 */
final class TemplateCutoff {
  private static final int FIRST_CLUSTER_VERSION = 6;
  private static final long UNKNOWN = Long.MAX_VALUE;
  private static final int READ_TEMPLATE_COUNT = 4096;

  /**
   * Bounds the templates that each concurrent request can mint between the threshold and marker.
   */
  private static final int MINTED_TEMPLATE_COUNT = 64;

  /** No IRI has this template, because its prefix has a digit. */
  private static final TermBatch MARKER = createMarker();

  private final GatewayContext context;
  private final MintedTermReader reader;
  private final Function<TermBatch, CompletableFuture<long[]>> internFunction;

  /** The hashes of the first {@link #readCount} templates. Immutable once the cutoff is known. */
  private final IntSet templateHashes = new IntOpenHashSet();

  /** The number of first templates among which there is no marker. */
  private volatile long readCount;

  private volatile long cutoff = UNKNOWN;

  // Guarded by this.
  private CompletableFuture<Void> pendingRead = CompletableFuture.completedFuture(null);

  /** {@code internFunction} interns terms as the lexicon stores them. */
  TemplateCutoff(
      GatewayContext context,
      MintedTermReader reader,
      Function<TermBatch, CompletableFuture<long[]>> internFunction) {
    this.context = context;
    this.reader = reader;
    this.internFunction = internFunction;
  }

  private static TermBatch createMarker() {
    byte[] text = "0 cutoff".getBytes(StandardCharsets.US_ASCII);
    TermBatchBuilder builder = new TermBatchBuilder();
    builder.appendByte(TermBytes.TEMPLATE).appendByte(0).appendBytes(text, 0, text.length);
    builder.finishTerm();
    return builder.build();
  }

  /**
   * Like {@link IriTemplates#findNumberStart}, but also returns -1 if this node knows that the
   * term's template does not precede the marker.
   */
  int findNumberStart(TermBatch terms, int index) {
    int start = terms.getStart(index);
    int end = terms.getEnd(index);
    int numberStart = IriTemplates.findNumberStart(terms.data(), start, end);
    if (numberStart < 0 || cutoff == UNKNOWN || !IriTemplates.hasShortNumber(numberStart, end)) {
      return numberStart;
    }
    TermBatchBuilder template = new TermBatchBuilder(1, end - start + 1);
    IriTemplates.addTemplate(template, terms.data(), start, numberStart, end);
    return templateHashes.contains(hashTemplate(template.buildView(), 0)) ? numberStart : -1;
  }

  /** Returns whether {@link #allowsShortNumbers} may be called for {@code templateIndex}. */
  boolean isDecided(long templateIndex) {
    return templateIndex < IriTemplates.MIN_CUTOFF_INDEX
        || templateIndex >= IriTemplates.MAX_TEMPLATE_COUNT
        || templateIndex < readCount
        || cutoff != UNKNOWN;
  }

  boolean allowsShortNumbers(long templateIndex) {
    return templateIndex < cutoff;
  }

  /** Decides the existing template {@code templateIndex}, and all earlier ones. */
  CompletableFuture<Void> decideTemplates(long templateIndex) {
    return isDecided(templateIndex)
        ? CompletableFuture.completedFuture(null)
        : readTemplates(templateIndex + 1);
  }

  /** Like {@link #decideTemplates}, and mints the marker if it is due. */
  CompletableFuture<Void> establishCutoff(long templateIndex) {
    if (!mayMintMarker()
        || templateIndex < IriTemplates.MIN_CUTOFF_INDEX
        || templateIndex >= IriTemplates.MAX_TEMPLATE_COUNT) {
      return decideTemplates(templateIndex);
    }
    return internFunction.apply(MARKER).thenCompose(ids -> readTemplates(getIndex(ids[0]) + 1));
  }

  /**
   * Interns the templates of the short numbers among {@code terms} in small parts, until the marker
   * is due. Otherwise the large batches of a parallel load could use up the indexes before it.
   */
  CompletableFuture<Void> internFirstTemplates(TermBatch terms) {
    return terms.getCount() > MINTED_TEMPLATE_COUNT && mayMintMarker()
        ? internParts(collectShortNumberTemplates(terms), 0)
        : CompletableFuture.completedFuture(null);
  }

  private boolean mayMintMarker() {
    return cutoff == UNKNOWN
        && context.transport().getClusterVersion().getActiveVersion() >= FIRST_CLUSTER_VERSION;
  }

  private static TermBatch collectShortNumberTemplates(TermBatch terms) {
    TermBatchBuilder templates = new TermBatchBuilder(0, 0);
    Set<ByteBuffer> prefixes = new HashSet<>();
    byte[] data = terms.data();
    for (int index = 0; index < terms.getCount(); index++) {
      int start = terms.getStart(index);
      int end = terms.getEnd(index);
      int numberStart = IriTemplates.findNumberStart(data, start, end);
      if (numberStart >= 0
          && IriTemplates.hasShortNumber(numberStart, end)
          && prefixes.add(ByteBuffer.wrap(data, start, numberStart - start))) {
        IriTemplates.addTemplate(templates, data, start, numberStart, end);
      }
    }
    return templates.buildView();
  }

  /** Leaves the last part to the caller, which interns it together with its other terms. */
  private CompletableFuture<Void> internParts(TermBatch templates, int firstIndex) {
    int endIndex = firstIndex + MINTED_TEMPLATE_COUNT;
    if (endIndex >= templates.getCount()) {
      return CompletableFuture.completedFuture(null);
    }
    return internFunction
        .apply(TermShards.select(templates, IntStream.range(firstIndex, endIndex).toArray()))
        .thenCompose(ids -> {
          long lastIndex = getIndex(Arrays.stream(ids).max().orElseThrow());
          return lastIndex < IriTemplates.MIN_CUTOFF_INDEX
              ? internParts(templates, endIndex)
              : establishCutoff(lastIndex);
        });
  }

  /** Reads the templates up to the marker, or else the first {@code count}, which must exist. */
  private CompletableFuture<Void> readTemplates(long count) {
    CompletableFuture<Void> read;
    synchronized (this) {
      if (cutoff != UNKNOWN || readCount >= count) {
        return CompletableFuture.completedFuture(null);
      }
      if (pendingRead.isDone()) {
        long[] ids =
            LongStream.range(readCount, Math.min(count, readCount + READ_TEMPLATE_COUNT))
                .map(index -> TermIds.createMintedId(TermBytes.TEMPLATE, index, 0))
                .toArray();
        pendingRead =
            reader
                .getTerms(ids, ids.length, TermPartReader.PART_BYTES)
                .thenAccept(this::addTemplates);
      }
      read = pendingRead;
    }
    return read.thenCompose(_ -> readTemplates(count));
  }

  private synchronized void addTemplates(TermBatch templates) {
    for (int index = 0; index < templates.getCount(); index++) {
      if (Arrays.equals(templates.copyTerm(index), MARKER.copyTerm(0))) {
        cutoff = readCount + index;
        return;
      }
      templateHashes.add(hashTemplate(templates, index));
    }
    readCount += templates.getCount();
  }

  private static long getIndex(long templateId) {
    return TermIds.getCounter(templateId);
  }

  private static int hashTemplate(TermBatch templates, int index) {
    return (int)
        TermBytes.computeHash(templates.data(), templates.getStart(index), templates.getEnd(index));
  }
}
