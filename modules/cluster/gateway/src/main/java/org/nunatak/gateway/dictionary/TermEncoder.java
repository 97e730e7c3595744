package org.nunatak.gateway.dictionary;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.cache.HotTermCache;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.lexicon.SearchStarts;
import org.nunatak.protocol.Placeholders;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TermShards;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;

/** Gives terms their IDs: inline, from a template, or minted. */
public final class TermEncoder {
  /** Most larger batches have too many unknown terms, and would be looked up twice. */
  private static final int KNOWN_TERM_LIMIT = 1_024;

  /**
   * The source of the IDs of one request.
   *
   * @param resolveMinted gives terms, as the lexicon stores them, their IDs or 0
   * @param decideTemplates may apply the {@link TemplateCutoff} to the templates up to an index
   */
  private record IdSource(
      Function<TermBatch, CompletableFuture<long[]>> resolveMinted,
      LongFunction<CompletableFuture<Void>> decideTemplates) {}

  private final GatewayContext context;
  private final MintedTermReader reader;
  private final NewTermFinder finder;
  private final TermMinter minter;
  private final TemplateCutoff cutoff;
  private final HotTermCache hotTerms = new HotTermCache();

  TermEncoder(GatewayContext context, MintedTermReader reader, NewTermFinder finder) {
    this.context = context;
    this.finder = finder;
    this.reader = reader;
    minter = new TermMinter(context);
    cutoff = new TemplateCutoff(context, reader, this::internMintedTerms);
  }

  public NewTermFinder getNewTermFinder() {
    return finder;
  }

  CompletableFuture<long[]> findIds(TermBatch terms, long snapshot) {
    return encodeTerms(
        terms, new IdSource(minted -> reader.findIds(minted, snapshot), cutoff::decideTemplates));
  }

  CompletableFuture<long[]> internTerms(TermBatch terms) {
    IdSource source = new IdSource(this::internMintedTerms, cutoff::establishCutoff);
    CompletableFuture<Void> templates = cutoff.internFirstTemplates(terms);
    return templates.isDone()
        ? templates.thenCompose(_ -> encodeTerms(terms, source))
        : templates.thenComposeAsync(
            _ -> encodeTerms(terms, source), context.environment().getIoExecutor());
  }

  /** Returns false if the ID of a term is certainly not that of a templated IRI. */
  boolean mayBeTemplated(TermBatch terms, int index) {
    return cutoff.findNumberStart(terms, index) >= 0;
  }

  /** Interns the IRIs with an unknown template, and the other unknown terms if they are many. */
  public CompletableFuture<PartialEncoding> encodeKnownTerms(TermBatch terms) {
    if (isLarge(terms)) {
      return internCompletely(terms);
    }
    long[] ids = findKnownIds(terms);
    int[] indexes = listUnknownTemplatedIris(terms, ids);
    // A template nearly always exists, so those take a lookup and no trip through the log.
    return indexes.length == 0
        ? addPlaceholders(terms, ids)
        : resolveInto(ids, terms, indexes, this::internTerms)
            .thenCompose(_ -> addPlaceholders(terms, ids));
  }

  /** Mints nothing, and returns null if {@link #encodeKnownTerms} would intern any of the terms. */
  public @Nullable EarlyLookup startEarlyLookup(TermBatch terms, long[] adds, long[] retractions) {
    if (isLarge(terms)) {
      return null;
    }
    long[] ids = findKnownIds(terms);
    if (listUnknownTemplatedIris(terms, ids).length > 0) {
      return null;
    }
    PartialEncoding encoding = PartialEncoding.addPlaceholders(terms, ids);
    return fitsSubmission(encoding.unknownTerms())
        ? new EarlyLookup(
            terms,
            encoding,
            finder.findCommitTerms(
                encoding.unknownTerms(),
                Placeholders.resolve(adds, encoding.ids()),
                Placeholders.resolve(retractions, encoding.ids())))
        : null;
  }

  private static boolean isLarge(TermBatch terms) {
    return terms.getCount() > KNOWN_TERM_LIMIT || terms.hasLongTerm();
  }

  private static boolean fitsSubmission(TermBatch unknownTerms) {
    return TermMinter.isSmall(unknownTerms)
        && unknownTerms.getCount() <= ShardedRead.SMALL_BATCH_SIZE;
  }

  long[] findKnownIds(TermBatch terms) {
    return encodeBatch(
            terms,
            new IdSource(
                minted ->
                    CompletableFuture.completedFuture(
                        hotTerms.findIds(minted, reader::findKnownIds)),
                _ -> CompletableFuture.completedFuture(null)))
        .join();
  }

  private int[] listUnknownTemplatedIris(TermBatch terms, long[] ids) {
    return IntStream.range(0, ids.length)
        .filter(index -> ids[index] == TermIds.UNBOUND)
        .filter(index -> mayBeTemplated(terms, index))
        .toArray();
  }

  private CompletableFuture<PartialEncoding> addPlaceholders(TermBatch terms, long[] ids) {
    PartialEncoding encoding = PartialEncoding.addPlaceholders(terms, ids);
    return fitsSubmission(encoding.unknownTerms())
        ? CompletableFuture.completedFuture(encoding)
        : internCompletely(terms);
  }

  private CompletableFuture<PartialEncoding> internCompletely(TermBatch terms) {
    return internTerms(terms).thenApply(ids -> new PartialEncoding(ids, TermBatch.EMPTY));
  }

  /** Encodes the long terms after the others, and one at a time. */
  private CompletableFuture<long[]> encodeTerms(TermBatch terms, IdSource source) {
    if (terms.getCount() == 1 || !terms.hasLongTerm()) {
      return encodeBatch(terms, source);
    }
    CompletableFuture<long[]> result =
        resolveInto(
            new long[terms.getCount()],
            terms,
            IntStream.range(0, terms.getCount())
                .filter(index -> !terms.isLongTerm(index))
                .toArray(),
            shortTerms -> encodeBatch(shortTerms, source));
    for (int index : IntStream.range(0, terms.getCount()).filter(terms::isLongTerm).toArray()) {
      result =
          result.thenComposeAsync(
              ids ->
                  encodeBatch(terms.viewTerm(index), source)
                      .thenApply(termIds -> {
                        ids[index] = termIds[0];
                        return ids;
                      }),
              context.environment().getIoExecutor());
    }
    return result;
  }

  /** Passes a copy to {@code source}, whose messages may outlive the caller's buffer. */
  private CompletableFuture<long[]> encodeBatch(TermBatch terms, IdSource source) {
    byte[] data = terms.data();
    long[] ids = new long[terms.getCount()];
    int[] numberStarts = new int[ids.length];
    IntArrayList indexes = new IntArrayList(ids.length);
    TermBatchBuilder minted = new TermBatchBuilder(ids.length, terms.getByteCount());
    for (int index = 0; index < ids.length; index++) {
      int start = terms.getStart(index);
      int end = terms.getEnd(index);
      ids[index] = InlineLiterals.encode(data, start, end);
      if (ids[index] == TermIds.UNBOUND) {
        indexes.add(index);
        numberStarts[index] = cutoff.findNumberStart(terms, index);
        if (numberStarts[index] >= 0) {
          IriTemplates.addTemplate(minted, data, start, numberStarts[index], end);
        } else {
          minted.addTerm(data, start, end);
        }
      }
    }
    if (indexes.isEmpty()) {
      return CompletableFuture.completedFuture(ids);
    }
    return source
        .resolveMinted
        .apply(minted.buildView())
        .thenCompose(mintedIds -> {
          long lastTemplateIndex = 0;
          for (int element = 0; element < mintedIds.length; element++) {
            int index = indexes.getInt(element);
            ids[index] = mintedIds[element];
            long templateIndex = TermIds.getCounter(ids[index]);
            if (numberStarts[index] >= 0
                && IriTemplates.hasShortNumber(numberStarts[index], terms.getEnd(index))
                && templateIndex < IriTemplates.MAX_TEMPLATE_COUNT) {
              lastTemplateIndex = Math.max(lastTemplateIndex, templateIndex);
            }
          }
          return source.decideTemplates.apply(lastTemplateIndex);
        })
        .thenCompose(_ -> {
          int[] untemplated = applyTemplates(terms, indexes, numberStarts, ids);
          return untemplated.length == 0
              ? CompletableFuture.completedFuture(ids)
              : resolveInto(ids, terms, untemplated, source.resolveMinted);
        });
  }

  /**
   * Replaces the IDs of templates in {@code ids} by those of their IRIs, or by 0. Returns the
   * indexes of the IRIs that can only be minted whole.
   */
  private int[] applyTemplates(
      TermBatch terms, IntArrayList indexes, int[] numberStarts, long[] ids) {
    IntArrayList untemplated = new IntArrayList(0);
    for (int element = 0; element < indexes.size(); element++) {
      int index = indexes.getInt(element);
      if (numberStarts[index] < 0) {
        continue;
      }
      long templateId = ids[index];
      long templateIndex = TermIds.getCounter(templateId);
      int end = terms.getEnd(index);
      boolean isShort = IriTemplates.hasShortNumber(numberStarts[index], end);
      ids[index] = TermIds.UNBOUND;
      if (templateId == TermIds.UNBOUND) {
        // After the cutoff, such an IRI is minted without its template.
        if (isShort) {
          untemplated.add(index);
        }
      } else if (!isShort || cutoff.isDecided(templateIndex)) {
        if (!isShort || cutoff.allowsShortNumbers(templateIndex)) {
          ids[index] = IriTemplates.createId(templateId, terms.data(), numberStarts[index], end);
        }
        if (ids[index] == TermIds.UNBOUND) {
          untemplated.add(index);
        }
      }
    }
    return untemplated.toIntArray();
  }

  CompletableFuture<long[]> internMintedTerms(TermBatch terms) {
    PartialEncoding distinct = PartialEncoding.addPlaceholders(terms, new long[terms.getCount()]);
    return internDistinctTerms(distinct.unknownTerms(), RangeReader.ANY_SNAPSHOT, SearchStarts.NONE)
        .thenApply(ids -> Placeholders.resolve(distinct.ids(), ids));
  }

  /**
   * Looks {@code terms} up at {@code position} or later, and mints the absent ones. The next lookup
   * finds them all, unless the leader changed or a fingerprint collided.
   */
  private CompletableFuture<long[]> internDistinctTerms(
      TermBatch terms, long position, SearchStarts knownStarts) {
    // Long work must not run on the network thread or the apply loop that completes a wait.
    Executor executor =
        terms.getCount() > ShardedRead.SMALL_BATCH_SIZE || terms.hasLongTerm()
            ? context.environment().getBulkReadExecutor()
            : Runnable::run;
    Supplier<SearchStarts> shardEnds = context.replica().getLexicon().recordShardEnds();
    return finder
        .findNewTerms(terms, position, knownStarts)
        .thenCompose(found -> {
          Submission.NewTerms newTerms = found.newTerms();
          if (newTerms == null) {
            return CompletableFuture.completedFuture(found.ids());
          }
          SearchStarts starts =
              shardEnds.get().combineWith(knownStarts).combineWith(found.replicaStarts());
          return CompletableFuture.completedFuture(newTerms)
              .thenComposeAsync(_ -> minter.mintTerms(newTerms, starts), executor)
              .thenCompose(mintPosition ->
                  context
                      .waitForAppliedOrTimeout(mintPosition)
                      .thenComposeAsync(
                          _ -> internDistinctTerms(newTerms.terms(), mintPosition, starts),
                          executor))
              .thenApply(ids -> Placeholders.resolve(found.ids(), ids));
        });
  }

  /** Resolves the terms at {@code indexes} and stores their IDs in {@code ids}. */
  private static CompletableFuture<long[]> resolveInto(
      long[] ids,
      TermBatch terms,
      int[] indexes,
      Function<TermBatch, CompletableFuture<long[]>> resolve) {
    return resolve
        .apply(TermShards.select(terms, indexes))
        .thenApply(resolvedIds -> {
          for (int element = 0; element < indexes.length; element++) {
            ids[indexes[element]] = resolvedIds[element];
          }
          return ids;
        });
  }
}
