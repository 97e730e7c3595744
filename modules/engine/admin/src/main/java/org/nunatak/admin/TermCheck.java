package org.nunatak.admin;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.WorkAccount;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/** Verifies the lexicon on its replicas: that IDs have terms, and that no term has two IDs. */
final class TermCheck {
  private static final int SAMPLE_SIZE = 5;
  private static final int LOOKUP_BYTE_LIMIT = 256 << 10;
  private static final int BATCH_BYTE_LIMIT = 1 << 20;

  // The approximate CPU time of verifying a term, and of resolving an ID.
  private static final long NANOS_PER_TERM = 700;
  private static final long NANOS_PER_ID = 200;

  /**
   * Selects terms of a shard.
   *
   * @param extraBatchCount the batches that the read covers after the first
   */
  record Request(long firstIndex, long endIndex, @Since(6) int extraBatchCount) {}

  /**
   * Samples of the IDs in statements.
   *
   * @param unresolvedIds those that have no term
   * @param untemplatedIds those of minted IRIs that have a template unless template IDs have run
   *     out
   */
  record IdSamples(List<Long> unresolvedIds, List<Long> untemplatedIds) {}

  /**
   * The terms from the requested index on.
   *
   * @param ambiguousIds a sample of the IDs whose term maps to another ID
   */
  record Result(Digest digest, List<Long> ambiguousIds) {
    @Override
    public String toString() {
      return digest.toString();
    }
  }

  private final RangeReader.Operation<long[], IdSamples> resolveRead;
  private final WorkAccount account;
  private final Semaphore scanPermits = new Semaphore(AdminReads.TERM_SCAN_COUNT, /* fair= */ true);

  TermCheck(AdminReads reads, WorkAccount account) {
    this.account = account;
    resolveRead =
        reads.registerLookup(
            RpcMethod.ofBulk("admin.resolveIds", long[].class, IdSamples.class),
            (read, _, ids) -> sampleLocalIds(read.getLexicon(), ids));
  }

  /** Resolves the ascending {@code ids}. Blocks on lexicon reads. */
  IdSamples sampleIds(long[] ids, long snapshot) {
    List<Long> untemplatedIds = new ArrayList<>();
    List<Long> unresolvedIds = new ArrayList<>();
    LongArrayList[] idsByShard = new LongArrayList[TermIds.SHARD_COUNT];
    Arrays.setAll(idsByShard, _ -> new LongArrayList());
    long previousId = TermIds.UNBOUND;
    for (long id : ids) {
      long mintedId = TermIds.isTemplated(id) ? IriTemplates.getTemplateId(id) : id;
      if (!TermIds.isMinted(mintedId)) {
        if (!TermIds.isInline(id)) {
          unresolvedIds.add(id);
        }
      } else if (mintedId != previousId) {
        idsByShard[TermIds.getShard(mintedId)].add(mintedId);
        previousId = mintedId;
      }
    }
    List<Span> shardSpans =
        IntStream.range(0, idsByShard.length)
            .filter(shard -> !idsByShard[shard].isEmpty())
            .mapToObj(Span::ofShard)
            .toList();
    if (!shardSpans.isEmpty()) {
      AdminReads.waitFor(
              resolveRead.read(
                  snapshot,
                  shardSpans,
                  spans -> selectIds(idsByShard, spans),
                  AdminReads.READ_TIMEOUT))
          .forEach(part -> {
            unresolvedIds.addAll(part.response().unresolvedIds());
            untemplatedIds.addAll(part.response().untemplatedIds());
          });
    }
    return createSamples(unresolvedIds, untemplatedIds);
  }

  /** Digests a prefix of the requested terms of the shard in {@code spans}. */
  Result digestTerms(LocalRead read, List<Span> spans, Request request) {
    int shard = spans.getFirst().getFirstShard();
    Digest digest = Digest.EMPTY;
    List<Long> ambiguousIds = new ArrayList<>();
    long index = request.firstIndex();
    scanPermits.acquireUninterruptibly();
    try {
      for (int batch = 0;
          batch <= request.extraBatchCount() && index < request.endIndex();
          batch++) {
        TermBatch terms =
            TermReader.readTerms(
                read.getLexicon(), shard, index, request.endIndex(), BATCH_BYTE_LIMIT);
        digest = digest.add(digestBatch(read.getLexicon(), terms, shard, index, ambiguousIds));
        index += terms.getCount();
      }
    } finally {
      scanPermits.release();
    }
    account.acquireNanos(digest.count() * NANOS_PER_TERM);
    return new Result(digest, ambiguousIds);
  }

  private static Digest digestBatch(
      Lexicon lexicon, TermBatch terms, int shard, long firstIndex, List<Long> ambiguousIds) {
    long[] foundIds = lexicon.findIds(terms);
    byte[] data = terms.data();
    long hashSum = 0;
    for (int i = 0; i < terms.getCount(); i++) {
      int start = terms.getStart(i);
      int end = terms.getEnd(i);
      long id = TermIds.createMintedId(data[start], firstIndex + i, shard);
      hashSum += Digest.hashQuad(id, TermBytes.computeHash(data, start, end), 0, 0);
      boolean isAmbiguous =
          foundIds[i] != id || InlineLiterals.encode(data, start, end) != TermIds.UNBOUND;
      if (isAmbiguous && ambiguousIds.size() < SAMPLE_SIZE) {
        ambiguousIds.add(id);
      }
    }
    return new Digest(terms.getCount(), hashSum);
  }

  private static long[] selectIds(LongArrayList[] idsByShard, List<Span> spans) {
    LongArrayList ids = new LongArrayList();
    spans.stream().flatMapToInt(Span::getShards).forEach(shard -> ids.addAll(idsByShard[shard]));
    return ids.toLongArray();
  }

  private IdSamples sampleLocalIds(Lexicon lexicon, long[] ids) {
    // The scans of this node wait for this charge, since those of all nodes wait for the lookup.
    var _ = account.chargeNanos(ids.length * NANOS_PER_ID);
    LongArrayList unresolvedIds = new LongArrayList();
    LongArrayList untemplatedIds = new LongArrayList();
    lexicon.visitTerms(
        ids,
        ids.length,
        LOOKUP_BYTE_LIMIT,
        (id, terms, index) -> {
          if (terms != null && terms.isUnbound(index)) {
            unresolvedIds.add(id);
          } else if (terms != null
              && IriTemplates.findNumberStart(
                      terms.data(), terms.getStart(index), terms.getEnd(index))
                  >= 0) {
            untemplatedIds.add(id);
          }
        });
    return createSamples(unresolvedIds, untemplatedIds);
  }

  private static IdSamples createSamples(List<Long> unresolvedIds, List<Long> untemplatedIds) {
    return new IdSamples(
        unresolvedIds.stream().limit(SAMPLE_SIZE).toList(),
        untemplatedIds.stream().limit(SAMPLE_SIZE).toList());
  }
}
