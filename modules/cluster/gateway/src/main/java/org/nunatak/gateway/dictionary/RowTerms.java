package org.nunatak.gateway.dictionary;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.nunatak.gateway.cache.TermCache;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

/**
 * Lets terms travel with the rows that hold their IDs. The lexicon is partitioned by hash, so
 * decoding a result there takes a message to nearly every replica group. Instead, each node keeps
 * the terms of the rows that it stores, and attaches them to its replies. Thread-safe.
 */
public final class RowTerms {
  /** Minted IDs and their terms. */
  public record Attachment(long[] ids, TermBatch terms) {
    public static final Attachment EMPTY = new Attachment(new long[0], TermBatch.EMPTY);
  }

  /** A longer term is always read from the lexicon. */
  static final int MAX_TERM_BYTES = 4096;

  private static final int RECENT_FETCH_BYTES = 256 << 10;

  private final MintedTermReader reader;
  private final TermCache recentTerms;
  private final TermCache receivedTerms;

  RowTerms(MintedTermReader reader, TermCache recentTerms, TermCache receivedTerms) {
    this.reader = reader;
    this.recentTerms = recentTerms;
    this.receivedTerms = receivedTerms;
  }

  /** Keeps the terms of a reply for the dictionary. */
  public void acceptAttachment(Attachment attachment) {
    receivedTerms.addTerms(attachment.ids, attachment.terms);
  }

  /** Returns whether this node has every lexicon shard, as a replica or as a copy. */
  public boolean isLexiconLocal() {
    return reader.isLexiconLocal();
  }

  /**
   * Fetches about {@code byteLimit} bytes at most of the terms of distinct minted {@code ids}, and
   * prefers the first ones. A term that is too long to be attached is empty.
   */
  public CompletableFuture<List<Attachment>> fetchTerms(long[] ids, int byteLimit) {
    LongArrayList recentIds = new LongArrayList();
    LongArrayList missingIds = new LongArrayList(ids.length);
    TermBatchBuilder recent = new TermBatchBuilder();
    for (long id : ids) {
      if (recent.getSizeInBytes() < byteLimit && recentTerms.copyTerm(id, recent) > 0) {
        recent.finishTerm();
        recentIds.add(id);
      } else {
        missingIds.add(id);
      }
    }
    List<Attachment> parts = new ArrayList<>();
    parts.add(new Attachment(recentIds.toLongArray(), recent.buildView()));
    return reader
        .fetchRowTerms(
            missingIds.toLongArray(),
            byteLimit,
            (partIds, terms) -> parts.add(new Attachment(partIds, terms)))
        .thenApply(_ -> parts);
  }

  /** Starts to fetch terms that commits have added to this node's rows. A failure is ignored. */
  public void loadRecentTerms(long[] ids) {
    var _ = reader.fetchRowTerms(ids, RECENT_FETCH_BYTES, recentTerms::addTerms);
  }

  /**
   * Like {@link TermCache#copyTerm}, for the terms of recent commits and {@link #loadRecentTerms}.
   */
  public int copyRecentTerm(long id, TermBatchBuilder target) {
    return recentTerms.copyTerm(id, target);
  }
}
