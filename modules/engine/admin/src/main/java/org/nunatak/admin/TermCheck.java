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
  private static final int READ_BYTE_LIMIT = 1 << 20;

  /** Selects terms of a shard. */
  record Request(long firstIndex, long endIndex) {}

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

  TermCheck(AdminReads reads) {
    resolveRead =
        reads.registerLookup(
            RpcMethod.ofBulk("admin.resolveIds", long[].class, IdSamples.class),
            (read, _, ids) -> sampleLocalIds(read.getLexicon(), ids));
  }

  /** Blocks on lexicon reads. */
  IdSamples sampleIds(long[] ids, long snapshot) {
    List<Long> untemplatedIds = new ArrayList<>();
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
          .forEach(part -> {
            unresolvedIds.addAll(part.response().unresolvedIds());
            untemplatedIds.addAll(part.response().untemplatedIds());
          });
    }
    return createSamples(unresolvedIds, untemplatedIds);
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
          foundIds[i] != id || InlineLiterals.encode(data, start, end) != TermIds.UNBOUND;
      if (isAmbiguous && ambiguousIds.size() < SAMPLE_SIZE) {
        ambiguousIds.add(id);
      }
    }
    return new Result(new Digest(terms.getCount(), hashSum), ambiguousIds);
  }

  private static long[] selectIds(long[] ids, SpanSet spans) {
    return Arrays.stream(ids).filter(id -> spans.containsShard(TermIds.getShard(id))).toArray();
  }

  private static IdSamples sampleLocalIds(Lexicon lexicon, long[] ids) {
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
