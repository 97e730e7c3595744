package org.nunatak.admin;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/** Verifies the lexicon on its replicas: that IDs have terms, and that no term has two IDs. */
final class TermCheck {
  private static final int SAMPLE_SIZE = 5;
  private static final int LOOKUP_BYTE_LIMIT = 256 << 10;
  private static final int READ_BYTE_LIMIT = 4 << 20;

  /**
   * Selects terms of a shard.
   *
   * @param allowsTemplatedIris whether template IDs have run out, so that such IRIs are minted
   */
  record Request(long firstIndex, long endIndex, boolean allowsTemplatedIris) {}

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

  private final RangeReader.Operation<long[], long[]> resolveRead;

  TermCheck(AdminReads reads) {
    resolveRead =
        reads.registerLookup(
            RpcMethod.ofBulk("admin.resolveIds", long[].class, long[].class),
            (read, _, ids) -> selectUnknownIds(read.getLexicon(), ids));
  }

  /** Returns a sample of the IDs that have no term. Blocks on lexicon reads. */
  List<Long> findUnresolvedIds(long[] ids, long snapshot) {
    List<Long> unresolvedIds = new ArrayList<>();
    LongOpenHashSet mintedIds = new LongOpenHashSet();
    for (long id : ids) {
      if (TermIds.isMinted(id)) {
        mintedIds.add(id);
      } else if (TermIds.isTemplated(id)) {
        mintedIds.add(IriTemplates.getTemplateId(id));
      } else if (!TermIds.isInline(id)) {
        unresolvedIds.add(id);
      }
    }
    if (!mintedIds.isEmpty()) {
      long[] lookupIds = mintedIds.longStream().sorted().toArray();
      AdminReads.waitFor(
              resolveRead.read(
                  snapshot,
                  List.of(Span.ofAll(Keyspace.LEXICON)),
                  spans -> selectIds(lookupIds, SpanSet.of(spans)),
                  AdminReads.READ_TIMEOUT))
          .forEach(part -> Arrays.stream(part.response()).forEach(unresolvedIds::add));
    }
    return unresolvedIds.stream().limit(SAMPLE_SIZE).toList();
  }

  /** Digests a prefix of the requested terms of the shard in {@code spans}. */
  static Result digestTerms(LocalRead read, List<Span> spans, Request request) {
    int shard = spans.getFirst().getFirstShard();
    TermBatch terms =
        TermReader.readTerms(
            read.getLexicon(), shard, request.firstIndex(), request.endIndex(), READ_BYTE_LIMIT);
    long[] foundIds = read.getLexicon().findIds(terms);
    byte[] data = terms.data();
    long hashSum = 0;
    List<Long> ambiguousIds = new ArrayList<>();
    for (int i = 0; i < terms.getCount(); i++) {
      int start = terms.getStart(i);
      int end = terms.getEnd(i);
      long id = TermIds.createMintedId(data[start], request.firstIndex() + i, shard);
      hashSum += Digest.hashQuad(id, TermBytes.computeHash(data, start, end), 0, 0);
      boolean isAmbiguous =
          foundIds[i] != id
              || InlineLiterals.encode(data, start, end) != TermIds.UNBOUND
              || (!request.allowsTemplatedIris()
                  && IriTemplates.findNumberStart(data, start, end) >= 0);
      if (isAmbiguous && ambiguousIds.size() < SAMPLE_SIZE) {
        ambiguousIds.add(id);
      }
    }
    return new Result(new Digest(terms.getCount(), hashSum), ambiguousIds);
  }

  private static long[] selectIds(long[] ids, SpanSet spans) {
    return Arrays.stream(ids).filter(id -> spans.containsShard(TermIds.getShard(id))).toArray();
  }

  private static long[] selectUnknownIds(Lexicon lexicon, long[] ids) {
    LongArrayList unknownIds = new LongArrayList();
    lexicon.visitTerms(
        ids,
        ids.length,
        LOOKUP_BYTE_LIMIT,
        (id, terms, index) -> {
          if (terms != null && terms.isUnbound(index) && unknownIds.size() < SAMPLE_SIZE) {
            unknownIds.add(id);
          }
        });
    return unknownIds.toLongArray();
  }
}
