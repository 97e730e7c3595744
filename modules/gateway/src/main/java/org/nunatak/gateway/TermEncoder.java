package org.nunatak.gateway;

import static com.google.common.base.Preconditions.checkState;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.nunatak.cluster.Placeholders;
import org.nunatak.cluster.TermShards;
import org.nunatak.lexicon.SearchStarts;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;

/** Gives terms their IDs: inline, from a template, or minted. */
final class TermEncoder {
  /** Most larger batches have too many unknown terms, and would be looked up twice. */
  private static final int KNOWN_TERM_LIMIT = 1_024;

  /**
   * Terms of which some have no known ID.
   *
   * @param ids for each term, its ID or its placeholder in {@code unknownTerms}
   * @param unknownTerms a small batch of distinct terms that are neither inline nor templated
   */
  record PartialEncoding(long[] ids, TermBatch unknownTerms) {}

  private final GatewayContext context;
  private final MintedTermReader reader;
  private final TermMinter minter;
  private final HotTermCache hotTerms = new HotTermCache();

  TermEncoder(GatewayContext context, MintedTermReader reader) {
    this.context = context;
    this.reader = reader;
    minter = new TermMinter(context);
  }

  CompletableFuture<long[]> findIds(TermBatch terms, long snapshot) {
    return encodeTerms(terms, minted -> reader.findIds(minted, snapshot));
  }

  CompletableFuture<long[]> internTerms(TermBatch terms) {
    return encodeTerms(terms, this::internMintedTerms);
  }

  /** Interns {@code terms} only if the unknown ones are too many, or need a template. */
  CompletableFuture<PartialEncoding> encodeKnownTerms(TermBatch terms) {
    if (terms.getCount() > KNOWN_TERM_LIMIT) {
      return internCompletely(terms);
    }
    return encodeTerms(
            terms,
            minted ->
                CompletableFuture.completedFuture(hotTerms.findIds(minted, reader::findKnownIds)))
        .thenCompose(ids -> addPlaceholders(terms, ids));
  }

  private CompletableFuture<PartialEncoding> addPlaceholders(TermBatch terms, long[] ids) {
    Map<ByteBuffer, Long> placeholdersByTerm = new HashMap<>();
    IntArrayList unknownIndexes = new IntArrayList();
    for (int index = 0; index < ids.length; index++) {
      if (ids[index] != TermIds.UNBOUND) {
        continue;
      }
      int start = terms.getStart(index);
      int end = terms.getEnd(index);
      if (IriTemplates.findNumberStart(terms.data(), start, end) >= 0) {
        return internCompletely(terms);
      }
      ids[index] =
          placeholdersByTerm.computeIfAbsent(
              ByteBuffer.wrap(terms.data(), start, end - start),
              _ -> Placeholders.create(unknownIndexes.size()));
      if (placeholdersByTerm.size() > unknownIndexes.size()) {
        unknownIndexes.add(index);
      }
    }
    TermBatch unknownTerms = TermShards.select(terms, unknownIndexes.toIntArray());
    return TermMinter.isSmall(unknownTerms)
            && unknownTerms.getCount() <= ShardedRead.SMALL_BATCH_SIZE
        ? CompletableFuture.completedFuture(new PartialEncoding(ids, unknownTerms))
        : internCompletely(terms);
  }

  private CompletableFuture<PartialEncoding> internCompletely(TermBatch terms) {
    return internTerms(terms).thenApply(ids -> new PartialEncoding(ids, TermBatch.EMPTY));
  }

  private static CompletableFuture<long[]> encodeTerms(
      TermBatch terms, Function<TermBatch, CompletableFuture<long[]>> resolveMinted) {
    byte[] data = terms.data();
    long[] ids = new long[terms.getCount()];
    int[] numberStarts = new int[ids.length];
    IntArrayList indexes = new IntArrayList(ids.length);
    TermBatchBuilder minted = new TermBatchBuilder(ids.length, terms.getStart(ids.length));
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

  private CompletableFuture<long[]> internMintedTerms(TermBatch terms) {
    Supplier<SearchStarts> shardEnds = context.replica().getLexicon().recordShardEnds();
    return reader
        .findIds(terms, RangeReader.ANY_SNAPSHOT)
        .thenCompose(ids -> {
          int[] missing =
              IntStream.range(0, ids.length)
                  .filter(index -> ids[index] == TermIds.UNBOUND)
                  .toArray();
          if (missing.length == 0) {
            return CompletableFuture.completedFuture(ids);
          }
          SearchStarts starts = shardEnds.get();
          return resolveInto(
              ids,
              terms,
              missing,
              newTerms ->
                  minter
                      .mintTerms(newTerms, starts)
                      .thenCompose(position -> findMintedIds(newTerms, position, starts)));
        });
  }

  private CompletableFuture<long[]> findMintedIds(
      TermBatch terms, long position, SearchStarts starts) {
    // A long lookup must not run on the apply loop, which completes the wait.
    Executor executor =
        terms.getCount() > ShardedRead.SMALL_BATCH_SIZE
            ? context.environment().getIoExecutor()
            : Runnable::run;
    return context
        .waitBrieflyForApplied(position)
        .thenComposeAsync(_ -> reader.findIds(terms, position, starts), executor)
        .thenApply(ids -> {
          checkState(
              Arrays.stream(ids).allMatch(id -> id != TermIds.UNBOUND),
              "a term that was minted by position %s has no ID",
              position);
          return ids;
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
