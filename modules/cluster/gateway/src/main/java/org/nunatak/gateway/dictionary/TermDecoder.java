package org.nunatak.gateway.dictionary;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermPartReader;

/** Turns IDs into terms. It keeps every IRI template that it has seen. Thread-safe. */
final class TermDecoder {
  private static final int EXPECTED_TERM_BYTES = 48;

  private final MintedTermReader reader;

  /** Indexed by template index. Replaced, never modified. */
  private volatile byte[] @Nullable [] templates = new byte[0][];

  TermDecoder(MintedTermReader reader) {
    this.reader = reader;
  }

  CompletableFuture<TermBatch> getTerms(long[] ids, int count, int byteLimit) {
    byte[] @Nullable [] knownTemplates = templates;
    long[] mintedIds = new long[count];
    int mintedCount = 0;
    NavigableSet<Long> missingTemplateIds = null;
    for (int index = 0; index < count; index++) {
      long id = ids[index];
      if (TermIds.isMinted(id)) {
        mintedIds[mintedCount++] = id;
      } else if (TermIds.isTemplated(id) && findTemplate(knownTemplates, id) == null) {
        missingTemplateIds = missingTemplateIds == null ? new TreeSet<>() : missingTemplateIds;
        missingTemplateIds.add(IriTemplates.getTemplateId(id));
      }
    }
    if (missingTemplateIds != null) {
      addPrecedingIds(knownTemplates, missingTemplateIds);
      long[] templateIds = missingTemplateIds.stream().mapToLong(Long::longValue).toArray();
      return reader
          .getTerms(templateIds, templateIds.length, TermPartReader.PART_BYTES)
          .thenAccept(terms -> addTemplates(templateIds, terms))
          .thenCompose(_ -> getTerms(ids, count, byteLimit));
    }
    if (mintedCount == 0) {
      return CompletableFuture.completedFuture(mergeTerms(ids, count, TermBatch.EMPTY));
    }
    CompletableFuture<TermBatch> minted = reader.getTerms(mintedIds, mintedCount, byteLimit);
    return mintedCount == count ? minted : minted.thenApply(terms -> mergeTerms(ids, count, terms));
  }

  /** The result ends before the first minted ID that {@code minted} lacks. */
  private TermBatch mergeTerms(long[] ids, int count, TermBatch minted) {
    byte[] @Nullable [] knownTemplates = templates;
    TermBatchBuilder builder =
        new TermBatchBuilder(
            count,
            minted.getStart(minted.getCount()) + EXPECTED_TERM_BYTES * (count - minted.getCount()));
    int mintedIndex = 0;
    for (int index = 0; index < count; index++) {
      long id = ids[index];
      if (TermIds.isTemplated(id)) {
        byte[] template = requireNonNull(findTemplate(knownTemplates, id));
        IriTemplates.addIri(builder, id, template, 0, template.length);
      } else if (TermIds.isMinted(id)) {
        if (mintedIndex == minted.getCount()) {
          break;
        }
        builder.addTerm(minted, mintedIndex++);
      } else if (id == TermIds.UNBOUND) {
        builder.finishTerm();
      } else {
        InlineLiterals.addTerm(builder, id);
      }
    }
    return builder.buildView();
  }

  /** Template indexes are dense, so one message can fetch many that later queries would miss. */
  private static void addPrecedingIds(
      byte[] @Nullable [] knownTemplates, NavigableSet<Long> templateIds) {
    long lastId = templateIds.last();
    int lastIndex = (int) TermIds.getCounter(lastId);
    for (int index = lastIndex - 1;
        index >= 0 && templateIds.size() < ShardedRead.SMALL_BATCH_SIZE;
        index--) {
      if (index >= knownTemplates.length || knownTemplates[index] == null) {
        templateIds.add(
            TermIds.createMintedId(TermBytes.TEMPLATE, index, TermIds.getShard(lastId)));
      }
    }
  }

  /** Adds the templates of a prefix of the sorted IDs {@code templateIds}. */
  private synchronized void addTemplates(long[] templateIds, TermBatch terms) {
    int lastIndex = (int) TermIds.getCounter(templateIds[templateIds.length - 1]);
    byte[] @Nullable [] extended =
        Arrays.copyOf(templates, Math.max(templates.length, lastIndex + 1));
    for (int index = 0; index < terms.getCount(); index++) {
      extended[(int) TermIds.getCounter(templateIds[index])] = terms.copyTerm(index);
    }
    templates = extended;
  }

  private static byte @Nullable [] findTemplate(byte[] @Nullable [] knownTemplates, long id) {
    int index = IriTemplates.getTemplateIndex(id);
    return index < knownTemplates.length ? knownTemplates[index] : null;
  }
}
