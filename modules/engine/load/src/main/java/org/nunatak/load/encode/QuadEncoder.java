package org.nunatak.load.encode;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.load.parse.StoredTermReference;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;

/**
 * Converts the quads of a parser to term IDs. Inline literals, IRIs of known templates and recent
 * terms need no request; the other terms of a batch are interned once each. Not thread-safe.
 */
public final class QuadEncoder {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;
  private static final long DEFAULT_CACHE_BYTES = 4 << 20;

  private final Function<TermBatch, long[]> internFunction;
  private final long cacheByteLimit;
  private TermTable terms = new TermTable();

  /** Maps an IRI prefix and the shape of the number after it to the ID of their template. */
  private final TermTable templates = new TermTable();

  /** The entries of {@link #terms} from this one on have no ID yet. */
  private int resolvedCount;

  public QuadEncoder(TermDictionary dictionary) {
    this(dictionary::internTerms, DEFAULT_CACHE_BYTES);
  }

  /** {@code internFunction} is {@link TermDictionary#internTerms} or an equivalent. */
  public QuadEncoder(Function<TermBatch, long[]> internFunction, long cacheByteLimit) {
    this.internFunction = internFunction;
    this.cacheByteLimit = cacheByteLimit;
  }

  /** Returns the ID of each term of {@code batch}; an empty term, the default graph, gets 0. */
  public long[] encodeQuads(TermBatch batch) {
    return encodeQuads(batch, null);
  }

  /** Like the other form, with the {@code blankNodes} of {@link #encodeKnownTerms}. */
  public long[] encodeQuads(TermBatch batch, @Nullable ProvisionalNodes blankNodes) {
    long[] ids = encodeKnownTerms(batch, blankNodes);
    resolveNewTerms(List.of(ids));
    return ids;
  }

  /**
   * Returns IDs in which new terms are negative placeholders for {@link #resolveNewTerms}. Blank
   * nodes, except as graph names, get their IDs from {@code blankNodes} while that accepts them.
   */
  public long[] encodeKnownTerms(TermBatch batch, @Nullable ProvisionalNodes blankNodes) {
    byte[] data = batch.data();
    int[] offsets = batch.offsets();
    long[] ids = new long[batch.getCount()];
    for (int index = 0; index < ids.length; index++) {
      int start = offsets[index];
      int end = offsets[index + 1];
      if (start == end) {
        continue;
      }
      if (blankNodes != null
          && data[start] == TermBytes.BLANK
          && index % WIDTH != WIDTH - 1
          && blankNodes.acceptsNodes()) {
        ids[index] = blankNodes.addNode(data, start, end);
      } else {
        boolean repeatsPreviousQuad =
            index >= WIDTH
                && Arrays.equals(
                    data, offsets[index - WIDTH], offsets[index - WIDTH + 1], data, start, end);
        ids[index] = repeatsPreviousQuad ? ids[index - WIDTH] : encodeTerm(batch, index);
      }
    }
    return ids;
  }

  /** Returns whether there are {@code termCount} new terms, or as many as the cache can take. */
  public boolean hasNewTerms(int termCount) {
    return terms.getEntryCount() - resolvedCount >= termCount
        || terms.getByteCount() > cacheByteLimit;
  }

  /**
   * Interns the new terms and replaces the placeholders in {@code idArrays}; others become invalid.
   */
  public void resolveNewTerms(List<long[]> idArrays) {
    if (resolvedCount < terms.getEntryCount()) {
      internNewTerms();
      for (long[] ids : idArrays) {
        for (int index = 0; index < ids.length; index++) {
          if (ids[index] < 0) {
            ids[index] = terms.getId((int) ~ids[index]);
          }
        }
      }
    }
    if (terms.getByteCount() > 2 * cacheByteLimit) {
      // A large term has inflated the table's arrays.
      terms = new TermTable();
    } else if (terms.getByteCount() > cacheByteLimit) {
      terms.clear();
    }
    resolvedCount = terms.getEntryCount();
    if (templates.getByteCount() > cacheByteLimit / 4) {
      templates.clear();
    }
  }

  /** Returns the ID, or the complement of the entry that will hold it. */
  private long encodeTerm(TermBatch batch, int index) {
    if (batch.isLongTerm(index)) {
      return internFunction.apply(batch.viewTerm(index))[0];
    }
    byte[] data = batch.data();
    int start = batch.getStart(index);
    if (data[start] == StoredTermReference.TYPE_BYTE) {
      return StoredTermReference.readId(data, start);
    }
    int end = batch.getEnd(index);
    long id =
        data[start] == TermBytes.IRI
            ? findTemplatedId(data, start, end)
            : InlineLiterals.encode(data, start, end);
    if (id != TermIds.UNBOUND) {
      return id;
    }
    int hash = (int) TermBytes.computeHash(data, start, end);
    int entry = terms.findEntry(data, start, end, hash);
    if (entry < 0) {
      entry = terms.addEntry(data, start, end, hash, ~terms.getEntryCount());
    }
    return terms.getId(entry);
  }

  private long findTemplatedId(byte[] data, int start, int end) {
    int numberStart = findNumberStart(data, end);
    if (numberStart == end) {
      return TermIds.UNBOUND;
    }
    int entry =
        templates.findEntry(data, start, numberStart, hashTemplate(data, start, numberStart, end));
    return entry < 0
        ? TermIds.UNBOUND
        : IriTemplates.createId(templates.getId(entry), data, numberStart, end);
  }

  private void internNewTerms() {
    TermBatch newTerms = terms.copyKeys(resolvedCount);
    long[] ids = internFunction.apply(newTerms);
    for (int index = 0; index < ids.length; index++) {
      terms.setId(resolvedCount + index, ids[index]);
      if (TermIds.isTemplated(ids[index])) {
        addTemplate(newTerms.data(), newTerms.getStart(index), newTerms.getEnd(index), ids[index]);
      }
    }
    resolvedCount += ids.length;
  }

  private void addTemplate(byte[] data, int start, int end, long iriId) {
    int numberStart = findNumberStart(data, end);
    int hash = hashTemplate(data, start, numberStart, end);
    if (templates.findEntry(data, start, numberStart, hash) < 0) {
      templates.addEntry(data, start, numberStart, hash, IriTemplates.getTemplateId(iriId));
    }
  }

  /** Stops at the type byte at the latest. */
  private static int findNumberStart(byte[] data, int end) {
    int index = end;
    while (data[index - 1] >= '0' && data[index - 1] <= '9') {
      index--;
    }
    return index;
  }

  /** For one prefix, the hash differs whenever the digit count or the zero padding does. */
  private static int hashTemplate(byte[] data, int start, int numberStart, int end) {
    int shape =
        2 * (end - numberStart) + (IriTemplates.getWidth(data, numberStart, end) > 0 ? 1 : 0);
    return (int) TermBytes.computeHash(data, start, numberStart) + shape * 0x9E3779B1;
  }
}
