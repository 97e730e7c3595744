package org.nunatak.gateway.dictionary;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.nunatak.gateway.cache.CompressedTermCache;
import org.nunatak.gateway.cache.TermCache;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

/**
 * Lets terms travel with the rows that hold their IDs. The lexicon is partitioned by hash, so
 * decoding a result there takes a message to nearly every replica group. Instead, each node caches
 * the terms of the rows that it stores or has copied, and attaches them to its replies.
 * Thread-safe.
 */
public final class RowTerms {
  /** Minted IDs and their terms. */
  public record Attachment(long[] ids, TermBatch terms) {
    public static final Attachment EMPTY = new Attachment(new long[0], TermBatch.EMPTY);
  }

  private static final int EXPECTED_TERM_BYTES = 64;
  private static final int MAX_ATTACHMENT_BYTES = 256 << 10;
  private static final int MIN_FETCH_LIMIT = 512;
  private static final int MAX_FETCH_LIMIT = 32_768;

  private final MintedTermReader reader;
  private final CompressedTermCache storedRowTerms;
  private final TermCache receivedTerms;

  RowTerms(MintedTermReader reader, CompressedTermCache storedRowTerms, TermCache receivedTerms) {

    this.reader = reader;
    this.storedRowTerms = storedRowTerms;
    this.receivedTerms = receivedTerms;
  }

  /**
   * Returns the cached terms of the minted {@code ids}, and adds the others to {@code missingIds}.
   */
  public Attachment createAttachment(LongCollection ids, LongCollection missingIds) {
    LongArrayList foundIds = new LongArrayList(ids.size());
    TermBatchBuilder terms = new TermBatchBuilder(ids.size(), EXPECTED_TERM_BYTES * ids.size());
    for (LongIterator iterator = ids.iterator();
        iterator.hasNext() && terms.getSizeInBytes() < MAX_ATTACHMENT_BYTES; ) {
      long id = iterator.nextLong();
      int length = storedRowTerms.copyTerm(id, terms);
      if (length > 0) {
        foundIds.add(id);
        terms.finishTerm();
      } else if (length < 0) {
        missingIds.add(id);
      }
    }
    return new Attachment(foundIds.toLongArray(), terms.build());
  }

  /** Keeps the terms of a reply for the dictionary. */
  public void acceptAttachment(Attachment attachment) {
    receivedTerms.addTerms(attachment.ids, attachment.terms);
  }

  /** Keeps those of the minted {@code ids} that a reply has just brought for later queries. */
  public void retainTerms(LongCollection ids) {
    LongArrayList foundIds = new LongArrayList();
    TermBatchBuilder terms = new TermBatchBuilder(ids.size(), EXPECTED_TERM_BYTES * ids.size());
    ids.forEach((long id) -> {
      if (!storedRowTerms.containsTerm(id) && receivedTerms.copyTerm(id, terms) > 0) {
        foundIds.add(id);
        terms.finishTerm();
      }
    });
    storedRowTerms.addTerms(foundIds.toLongArray(), terms.buildView());
  }

  /** Returns whether this node has every lexicon shard, as a replica or as a copy. */
  public boolean isLexiconLocal() {
    return reader.isLexiconLocal();
  }

  /** Returns how many terms this node's short queries have read from other nodes' lexicons. */
  public long getMissCount() {
    return reader.getMissCount();
  }

  /** Fetches the terms of those minted {@code ids} that attachments would lack. */
  public CompletableFuture<List<Attachment>> fetchTerms(LongCollection ids) {
    List<Attachment> parts = new ArrayList<>();
    long[] missingIds = ids.longStream().filter(id -> !storedRowTerms.containsTerm(id)).toArray();
    return reader
        .fetchCacheableTerms(
            missingIds, (partIds, terms) -> parts.add(new Attachment(partIds, terms)))
        .thenApply(_ -> parts);
  }

  /** Keeps a part of the result of {@link #fetchTerms} for later attachments. */
  public void addFetchedTerms(Attachment part) {
    storedRowTerms.sampleTerms(part.terms);
    storedRowTerms.addTerms(part.ids, part.terms);
  }

  /**
   * Returns about how many IDs a fetch may have, so that its replies are smaller than the cache.
   */
  public int getFetchLimit() {
    return Math.clamp(
        storedRowTerms.getCapacityBytes() / CompressedTermCache.MAX_TERM_BYTES / 2,
        MIN_FETCH_LIMIT,
        MAX_FETCH_LIMIT);
  }

  /** Returns whether {@link #addFetchedTerms} displaces other terms. */
  public boolean isFull() {
    return storedRowTerms.isFull();
  }
}
