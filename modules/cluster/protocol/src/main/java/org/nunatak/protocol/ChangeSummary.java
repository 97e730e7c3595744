package org.nunatak.protocol;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;

/**
 * An upper bound on what consecutive log entries change in the whole cluster. Each batch of the log
 * has one, so every node can tell whether a read at one snapshot is also valid at a later one.
 *
 * <p>A key is a 32-bit hash of a subject or an object with a predicate, of a graph, or of a minted
 * term. The low 8 bits of the former depend only on the predicate and the others only on the node,
 * so the keys of one node are adjacent. The hashes are part of the protocol.
 *
 * @param predicates those of all changed statements, or null for any
 * @param keys the sorted keys of all changed statements and minted terms, or null for any
 */
public record ChangeSummary(long @Nullable [] predicates, int @Nullable [] keys) {
  public static final ChangeSummary NONE = new ChangeSummary(new long[0], new int[0]);
  public static final ChangeSummary UNKNOWN = new ChangeSummary(null, null);

  private static final int MAX_PREDICATE_COUNT = 256;

  /** About 60 commits of a curation tool, which are 30 ms of the log at 2,000 commits/s. */
  private static final int MAX_KEY_COUNT = 4096;

  private static final int MAX_HASHED_TERM_BYTES = 64 << 10;
  private static final int PREDICATE_MASK = 0xFF;

  /** The key of entries that mint terms without listing them. */
  private static final int ANY_TERM_KEY = 0;

  private static final int SUBJECT = 0;
  private static final int PREDICATE = 1;
  private static final int OBJECT = 2;
  private static final int GRAPH = 3;

  /** Returns a summary of all changes of {@code records}. */
  public static ChangeSummary summarizeRecords(List<LogRecord> records) {
    Builder builder = new Builder();
    for (LogRecord record : records) {
      switch (record) {
        case LogRecord.Commit commit -> {
          builder.addQuads(commit.adds());
          builder.addQuads(commit.retractions());
        }
        case LogRecord.Intern intern -> builder.addTerms(intern.terms());
        case LogRecord.InternStaged _ -> builder.addKey(ANY_TERM_KEY);
        case LogRecord.Publish _ -> {
          return UNKNOWN;
        }
        default -> {}
      }
    }
    return builder.buildSummary();
  }

  /**
   * Returns false if no changed statement matches {@code pattern}, which is as in a {@link
   * PatternSet}.
   */
  boolean mayChangePattern(long[] pattern) {
    long predicate = pattern[PREDICATE];
    if (predicates != null
        && (predicate == PatternSet.WILDCARD
            ? predicates.length == 0
            : !Longs.contains(predicates, predicate))) {
      return false;
    }
    return mayChangeNode(SUBJECT, pattern[SUBJECT], predicate)
        && mayChangeNode(OBJECT, pattern[OBJECT], predicate)
        && mayChangeNode(GRAPH, pattern[GRAPH], PatternSet.WILDCARD);
  }

  /** Returns false if the absent term at {@code index} has not received an ID. */
  boolean mayMintTerm(TermBatch terms, int index) {
    if (mayHaveKey(ANY_TERM_KEY, 0) || mayHaveKey(hashTerm(terms, index), 0)) {
      return true;
    }
    int start = terms.getStart(index);
    int end = terms.getEnd(index);
    int numberStart = IriTemplates.findNumberStart(terms.data(), start, end);
    if (numberStart < 0) {
      return false;
    }
    TermBatchBuilder template = new TermBatchBuilder(1, end - start);
    IriTemplates.addTemplate(template, terms.data(), start, numberStart, end);
    return mayHaveKey(hashTerm(template.buildView(), 0), 0);
  }

  private boolean mayChangeNode(int column, long node, long predicate) {
    if (node == PatternSet.WILDCARD) {
      return true;
    }
    return predicate == PatternSet.WILDCARD
        ? mayHaveKey(hashNode(column, node), PREDICATE_MASK)
        : mayHaveKey(hashNode(column, node) | hashPredicate(predicate), 0);
  }

  /** Tests for a key that differs from {@code key} at most in the low {@code ignoredBits}. */
  private boolean mayHaveKey(int key, int ignoredBits) {
    if (keys == null) {
      return true;
    }
    int index = Arrays.binarySearch(keys, key);
    return index >= 0 || (~index < keys.length && keys[~index] <= (key | ignoredBits));
  }

  private static int hashNode(int column, long node) {
    return (int) HashCommon.murmurHash3(HashCommon.murmurHash3(node) + column) & ~PREDICATE_MASK;
  }

  private static int hashPredicate(long predicate) {
    return (int) HashCommon.murmurHash3(predicate) & PREDICATE_MASK;
  }

  private static int hashTerm(TermBatch terms, int index) {
    return (int) TermBytes.computeHash(terms.data(), terms.getStart(index), terms.getEnd(index));
  }

  /** Each collection becomes null beyond its limit. */
  private static final class Builder {
    private @Nullable LongSet predicates = new LongOpenHashSet();

    /** Includes duplicates: the final sort removes them at less cost than a hash set. */
    private @Nullable IntArrayList keys = new IntArrayList();

    void addQuads(long[] quads) {
      for (int offset = 0; offset < quads.length; offset += IndexOrder.COLUMN_COUNT) {
        long predicate = quads[offset + PREDICATE];
        addPredicate(predicate);
        if (keys != null) {
          addKey(hashNode(SUBJECT, quads[offset + SUBJECT]) | hashPredicate(predicate));
          addKey(hashNode(OBJECT, quads[offset + OBJECT]) | hashPredicate(predicate));
          long graph = quads[offset + GRAPH];
          if (offset == 0 || graph != quads[offset - IndexOrder.COLUMN_COUNT + GRAPH]) {
            addKey(hashNode(GRAPH, graph));
          }
        }
      }
    }

    void addTerms(TermBatch terms) {
      if (terms.getCount() > MAX_KEY_COUNT / 2 || terms.getByteCount() > MAX_HASHED_TERM_BYTES) {
        addKey(ANY_TERM_KEY);
        return;
      }
      for (int index = 0; keys != null && index < terms.getCount(); index++) {
        addKey(hashTerm(terms, index));
      }
    }

    private void addPredicate(long predicate) {
      if (predicates != null
          && predicates.add(predicate)
          && predicates.size() > MAX_PREDICATE_COUNT) {
        predicates = null;
      }
    }

    void addKey(int key) {
      if (keys != null) {
        keys.add(key);
        if (keys.size() == 2 * MAX_KEY_COUNT) {
          compactKeys();
        }
      }
    }

    /** Sorts the keys, removes duplicates and applies {@link #MAX_KEY_COUNT}. */
    private void compactKeys() {
      if (keys == null) {
        return;
      }
      int[] elements = keys.elements();
      Arrays.sort(elements, 0, keys.size());
      int distinctCount = 0;
      for (int index = 0; index < keys.size(); index++) {
        if (distinctCount == 0 || elements[index] != elements[distinctCount - 1]) {
          elements[distinctCount++] = elements[index];
        }
      }
      keys.size(distinctCount);
      if (distinctCount > MAX_KEY_COUNT) {
        keys = null;
      }
    }

    ChangeSummary buildSummary() {
      compactKeys();
      return new ChangeSummary(
          predicates == null ? null : predicates.toLongArray(),
          keys == null ? null : keys.toIntArray());
    }
  }
}
