package org.nunatak.query.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.BytesRefHash;
import org.nunatak.term.TermBytes;
import org.nunatak.term.Words;

/**
 * The words whose trigrams the index omits. A search for a part of a word scans this list instead.
 * A word never leaves it. Not thread-safe, but its snapshots are.
 */
final class FrequentWords {
  /** Bounds the scan to about half a millisecond. */
  private static final int MAX_LIST_BYTES = 1 << 20;

  private static final int COUNTER_COUNT = 1 << 17;
  private static final int MIN_OCCURRENCE_COUNT = 4;

  /** A longer list requires more occurrences, which leaves space for the words of later loads. */
  private static final int WORDS_PER_REQUIRED_OCCURRENCE = 8192;

  /** The first {@code length} bytes of {@code list} are words between spaces. */
  record Snapshot(byte[] list, int length) {
    static final Snapshot EMPTY = new Snapshot(new byte[] {' '}, 1);

    /** Returns up to {@code limit} words that, with their spaces, contain {@code part}. */
    List<BytesRef> findWords(byte[] part, int limit) {
      List<BytesRef> matches = new ArrayList<>();
      for (int end = 0; matches.size() < limit; ) {
        int start = Words.findBytes(list, end, length, part, 0, part.length, () -> {});
        if (start < 0) {
          break;
        }
        end = start + 1;
        while (list[start] != ' ') {
          start--;
        }
        while (list[end] != ' ') {
          end++;
        }
        matches.add(new BytesRef(list, start + 1, end - start - 1));
      }
      return matches;
    }

    byte[] copyList() {
      return Arrays.copyOf(list, length);
    }
  }

  private final BytesRefHash members = new BytesRefHash();
  private final BytesRefBuilder list = new BytesRefBuilder();

  /** A word takes over the counter of its hash, so only recent occurrences add up. */
  private final int[] countedHashes = new int[COUNTER_COUNT];

  private final short[] occurrenceCounts = new short[COUNTER_COUNT];

  FrequentWords(Snapshot initialWords) {
    list.append((byte) ' ');
    addWords(initialWords);
  }

  /**
   * Adds the words of another index, even beyond the size limit, since its segments rely on them.
   */
  void addWords(Snapshot otherWords) {
    WordCursor words = new WordCursor(otherWords.list, 0, otherWords.length);
    while (words.advanceWord()) {
      if (members.find(words.getWord()) < 0) {
        addWord(words.getWord());
      }
    }
  }

  /** Counts one occurrence of {@code word}, and returns its index in the list, or -1. */
  int recordOccurrence(BytesRef word) {
    if (word.length >= Tokens.MAX_WORD_BYTES) {
      return -1;
    }
    int wordIndex = members.find(word);
    if (wordIndex >= 0) {
      return wordIndex;
    }
    int hash = (int) TermBytes.computeHash(word.bytes, word.offset, word.offset + word.length);
    int counter = hash & (COUNTER_COUNT - 1);
    if (countedHashes[counter] != hash) {
      countedHashes[counter] = hash;
      occurrenceCounts[counter] = 0;
    }
    if (list.length() >= MAX_LIST_BYTES
        || ++occurrenceCounts[counter]
            < MIN_OCCURRENCE_COUNT + members.size() / WORDS_PER_REQUIRED_OCCURRENCE) {
      return -1;
    }
    addWord(word);
    return members.size() - 1;
  }

  Snapshot getSnapshot() {
    return new Snapshot(list.bytes(), list.length());
  }

  long getHeapBytes() {
    return members.ramBytesUsed()
        + list.bytes().length
        + COUNTER_COUNT * (Integer.BYTES + Short.BYTES);
  }

  private void addWord(BytesRef word) {
    members.add(word);
    list.append(word);
    list.append((byte) ' ');
  }
}
