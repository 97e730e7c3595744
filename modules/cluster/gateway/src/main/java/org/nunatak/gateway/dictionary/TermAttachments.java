package org.nunatak.gateway.dictionary;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.nunatak.gateway.cache.TermCache;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.Keyspace;
import org.nunatak.replica.LocalRead;
import org.nunatak.replica.Replica;
import org.nunatak.storage.compaction.TermBackfill;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.StoredTermReader;
import org.nunatak.storage.segment.SegmentFormat;
import org.nunatak.storage.segment.TermPage;
import org.nunatak.storage.segment.TermSectionEncoder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;

/**
 * Lets terms travel with the rows that hold their IDs. The lexicon is partitioned by hash, so
 * decoding a result there takes a message to nearly every replica group. Instead, SPO segments
 * store the terms of their rows, and replicas attach them to their replies. See
 * journal/stored-terms.md. Thread-safe.
 */
public final class TermAttachments implements TermBackfill.Source {
  private static final int MAX_ATTACHMENT_BYTES = 256 << 10;
  private static final int MAX_LATE_TERM_BYTES = 1 << 20;

  /** The terms of a backfill take at most this part of the heap, and twice that as they arrive. */
  private static final int BACKFILL_HEAP_DIVISOR = 64;

  private static final int MAX_BACKFILL_BYTES = 4 * TermSectionEncoder.MAX_SECTION_BYTES;

  private final GatewayContext context;
  private final MintedTermReader reader;
  private final Replica replica;

  /** The terms of the rows that recent commits have added to this node. */
  private final TermCache recentTerms;

  private final TermCache receivedTerms;
  private final LongAdder attachedTermCount = new LongAdder();
  private final LongAdder missingTermCount = new LongAdder();

  TermAttachments(
      GatewayContext context,
      MintedTermReader reader,
      TermCache recentTerms,
      TermCache receivedTerms) {
    this.reader = reader;
    this.context = context;
    replica = context.replica();
    this.recentTerms = recentTerms;
    this.receivedTerms = receivedTerms;
    replica.setTermListener(intern -> recentTerms.addTerms(intern.predictedIds(), intern.terms()));
    replica
        .getStoreMaintenance()
        .setTermProviders((ids, _) -> provideFlushedTerms(ids), (ids, _) -> copyRecentTerms(ids));
    long heapBytes = context.environment().getMemory().getHeapBytes();
    replica
        .getStoreMaintenance()
        .setBackfillSource(
            this, (int) Math.min(MAX_BACKFILL_BYTES, heapBytes / BACKFILL_HEAP_DIVISOR));
  }

  /** Where every node has the whole lexicon, no reply needs terms. */
  @Override
  public boolean needsStoredTerms() {
    ClusterMetadata metadata = context.getState().getMetadata();
    return context.transport().getClusterVersion().getActiveVersion()
            >= SegmentFormat.COMPACT_CLUSTER_VERSION
        && metadata.nodes().size() > metadata.replicationFactor();
  }

  /** Keeps the terms of a reply for the dictionary. */
  public void acceptAttachment(TermAttachment attachment) {
    receivedTerms.addTerms(attachment.ids(), attachment.terms());
  }

  /** Returns whether this node has every lexicon shard, as a replica or as a copy. */
  public boolean isLexiconLocal() {
    return reader.isLexiconLocal();
  }

  /**
   * Fetches a term for each of the distinct minted {@code ids} from the lexicon, for a new segment.
   * Those that are too long to store, or beyond about {@code byteLimit} bytes, are unbound.
   */
  @Override
  public CompletableFuture<TermBatch> fetchTerms(long[] ids, int byteLimit) {
    return reader.fetchStorableTerms(ids, byteLimit);
  }

  /** Returns the number of terms that this node has attached to its replies. */
  public long getAttachedTermCount() {
    return attachedTermCount.sum();
  }

  /** Returns the number of terms that its replies lacked, because its rows do not store them. */
  public long getMissingTermCount() {
    return missingTermCount.sum();
  }

  public Builder startAttachment(LocalRead read) {
    return new Builder(read.getView().openTermReader());
  }

  /** Starts to fetch the terms that the flush lacks, for reads and the next compaction. */
  private TermBatch provideFlushedTerms(long[] ids) {
    TermBatch terms = copyRecentTerms(ids);
    long[] missingIds =
        IntStream.range(0, ids.length).filter(terms::isUnbound).mapToLong(i -> ids[i]).toArray();
    if (missingIds.length > 0 && !replica.getServedSpans().containsAll(Keyspace.LEXICON)) {
      var _ =
          fetchTerms(missingIds, MAX_LATE_TERM_BYTES)
              .thenAccept(fetched -> recentTerms.addTerms(missingIds, fetched));
    }
    return terms;
  }

  private TermBatch copyRecentTerms(long[] ids) {
    TermBatchBuilder terms = new TermBatchBuilder();
    for (long id : ids) {
      recentTerms.copyTerm(id, terms);
      terms.finishTerm();
    }
    return terms.buildView();
  }

  /** Collects the terms of one reply, and omits those that the node lacks. Not thread-safe. */
  public final class Builder {
    private final StoredTermReader storedTerms;
    private final LongOpenHashSet requestedIds = new LongOpenHashSet();
    private final LongArrayList ids = new LongArrayList();
    private final TermBatchBuilder terms = new TermBatchBuilder();

    private Builder(StoredTermReader storedTerms) {
      this.storedTerms = storedTerms;
    }

    /** Adds the term of the subject or the object of the SPO row {@code key}. */
    public void addTerm(Key key, boolean isSubject) {
      long id = TermPage.getStoredId(isSubject ? key.first() : key.third(), isSubject);
      if (id == TermIds.UNBOUND
          || terms.getSizeInBytes() >= MAX_ATTACHMENT_BYTES
          || !requestedIds.add(id)) {
        return;
      }
      if (storedTerms.copyTerm(key, isSubject, terms)) {
        ids.add(id);
      } else if (recentTerms.copyTerm(id, terms) > 0) {
        terms.finishTerm();
        ids.add(id);
      }
    }

    public TermAttachment buildAttachment() {
      attachedTermCount.add(ids.size());
      missingTermCount.add(requestedIds.size() - ids.size());
      return ids.isEmpty()
          ? TermAttachment.EMPTY
          : new TermAttachment(ids.toLongArray(), terms.build());
    }
  }
}
