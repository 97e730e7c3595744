package org.nunatak.gateway.dictionary;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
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

  private final GatewayContext context;
  private final MintedTermReader reader;
  private final NewTermFinder finder;
  private final TermMinter minter;
  private final HotTermCache hotTerms = new HotTermCache();

  TermEncoder(GatewayContext context, MintedTermReader reader, NewTermFinder finder) {
    this.context = context;
    this.finder = finder;
    this.reader = reader;
    minter = new TermMinter(context);
  }

  public NewTermFinder getNewTermFinder() {
    return finder;
  }

  CompletableFuture<long[]> findIds(TermBatch terms, long snapshot) {
    return encodeTerms(terms, minted -> reader.findIds(minted, snapshot));
  }

  CompletableFuture<long[]> internTerms(TermBatch terms) {
    return encodeTerms(terms, this::internMintedTerms);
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
            minted ->
                CompletableFuture.completedFuture(hotTerms.findIds(minted, reader::findKnownIds)))
        .join();
  }

  private static int[] listUnknownTemplatedIris(TermBatch terms, long[] ids) {
    return IntStream.range(0, ids.length)
        .filter(index -> ids[index] == TermIds.UNBOUND)
        .filter(index ->
            IriTemplates.findNumberStart(terms.data(), terms.getStart(index), terms.getEnd(index))
                >= 0)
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
  private CompletableFuture<long[]> encodeTerms(
      TermBatch terms, Function<TermBatch, CompletableFuture<long[]>> resolveMinted) {
    if (terms.getCount() == 1 || !terms.hasLongTerm()) {
      return encodeBatch(terms, resolveMinted);
    }
    CompletableFuture<long[]> result =
        resolveInto(
            new long[terms.getCount()],
            terms,
            IntStream.range(0, terms.getCount())
                .filter(index -> !terms.isLongTerm(index))
                .toArray(),
            shortTerms -> encodeBatch(shortTerms, resolveMinted));
    for (int index : IntStream.range(0, terms.getCount()).filter(terms::isLongTerm).toArray()) {
      result =
          result.thenComposeAsync(
              ids ->
                  encodeBatch(terms.viewTerm(index), resolveMinted)
                      .thenApply(termIds -> {
                        ids[index] = termIds[0];
                        return ids;
                      }),
              context.environment().getIoExecutor());
    }
    return result;
  }

  /** Passes a copy to {@code resolveMinted}, whose messages may outlive the caller's buffer. */
  private static CompletableFuture<long[]> encodeBatch(
      TermBatch terms, Function<TermBatch, CompletableFuture<long[]>> resolveMinted) {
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
        numberStarts[index] = IriTemplates.findNumberStart(data, start, end);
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
    return resolveMinted
        .apply(minted.buildView())
        .thenCompose(mintedIds -> {
          IntArrayList untemplated = new IntArrayList();
          for (int element = 0; element < mintedIds.length; element++) {
            int index = indexes.getInt(element);
            long id = mintedIds[element];
            if (numberStarts[index] >= 0 && id != TermIds.UNBOUND) {
              id = IriTemplates.createId(id, data, numberStarts[index], terms.getEnd(index));
              if (id == TermIds.UNBOUND) {
                untemplated.add(index);
              }
            }
            ids[index] = id;
          }
          return untemplated.isEmpty()
              ? CompletableFuture.completedFuture(ids)
              : resolveInto(ids, terms, untemplated.toIntArray(), resolveMinted);
        });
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
