package org.nunatak.term;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** A dictionary on the heap, and the reference for how a term gets its ID. It has no snapshots. */
public final class MemoryDictionary implements TermDictionary {
  private final Map<ByteBuffer, Long> idsByTerm = new HashMap<>();
  private final Map<Long, byte[]> termsById = new HashMap<>();
  private final long[] counters = new long[TermIds.SHARD_COUNT];

  @Override
  public long[] findIds(TermBatch terms, long snapshot) {
    return resolveTerms(terms, false);
  }

  @Override
  public long[] internTerms(TermBatch terms) {
    return resolveTerms(terms, true);
  }

  @Override
  public synchronized TermBatch getTerms(long[] ids, int count, int byteLimit) {
    TermBatchBuilder builder = new TermBatchBuilder();
    for (int index = 0; index < count; index++) {
      long id = ids[index];
      if (id == TermIds.UNBOUND) {
        builder.finishTerm();
      } else if (TermIds.isInline(id)) {
        InlineLiterals.addTerm(builder, id);
      } else if (TermIds.isTemplated(id)) {
        byte[] template = requireNonNull(termsById.get(IriTemplates.getTemplateId(id)));
        IriTemplates.addIri(builder, id, template, 0, template.length);
      } else {
        byte[] term = requireNonNull(termsById.get(id));
        if (term.length > byteLimit - builder.getSizeInBytes()) {
          break;
        }
        builder.addTerm(term, 0, term.length);
      }
    }
    return builder.build();
  }

  private synchronized long[] resolveTerms(TermBatch terms, boolean mint) {
    long[] ids = new long[terms.getCount()];
    Arrays.setAll(ids, index -> resolveTerm(terms.copyTerm(index), mint));
    return ids;
  }

  private long resolveTerm(byte[] term, boolean mint) {
    long id = InlineLiterals.encode(term, 0, term.length);
    int numberStart = IriTemplates.findNumberStart(term, 0, term.length);
    if (numberStart >= 0) {
      TermBatchBuilder template = new TermBatchBuilder();
      IriTemplates.addTemplate(template, term, 0, numberStart, term.length);
      long templateId = resolveMintedTerm(template.build().data(), mint);
      if (templateId == TermIds.UNBOUND) {
        return TermIds.UNBOUND;
      }
      id = IriTemplates.createId(templateId, term, numberStart, term.length);
    }
    return id != TermIds.UNBOUND ? id : resolveMintedTerm(term, mint);
  }

  private long resolveMintedTerm(byte[] term, boolean mint) {
    long id = idsByTerm.getOrDefault(ByteBuffer.wrap(term), TermIds.UNBOUND);
    if (id == TermIds.UNBOUND && mint) {
      int shard = TermBytes.getShard(term, 0, term.length);
      id = TermIds.createMintedId(term[0], counters[shard]++, shard);
      idsByTerm.put(ByteBuffer.wrap(term), id);
      termsById.put(id, term);
    }
    return id;
  }
}
