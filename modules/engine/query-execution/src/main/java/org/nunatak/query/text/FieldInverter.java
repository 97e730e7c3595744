package org.nunatak.query.text;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;

/**
 * Groups the occurrences of one field's tokens by token, with a counting sort. Lucene's own
 * inverter has several dependent cache misses per occurrence (journal/text-index-build.md). Not
 * thread-safe.
 */
final class FieldInverter {
  private static final int NEXT_DOCUMENT = 0;
  private static final int PAGE_LENGTH = 1 << 14;

  private final BytesRefHash tokens = new BytesRefHash();
  private final Int2IntOpenHashMap tokenIdsByCode = new Int2IntOpenHashMap();
  private final IntArrayList tokenIdsByFrequentWord = new IntArrayList();

  /** {@link CharNumbers}: 1 + the token's ID for each occurrence, or NEXT_DOCUMENT. */
  private char[] page = new char[PAGE_LENGTH];

  private int pageLength;
  private final List<CharBuffer> fullPages = new ArrayList<>();
  private int currentDocument;

  /**
   * For each token, the document of its last occurrence, and then the length or the position of its
   * postings. Adjacent values share a cache line.
   */
  private int[] tokenStates = new int[0];

  /** Makes later occurrences belong to {@code document}, which must not decrease. */
  void advanceToDocument(int document) {
    for (; currentDocument < document; currentDocument++) {
      addEntry(NEXT_DOCUMENT);
    }
  }

  void addToken(BytesRef token) {
    addOccurrence(internToken(token));
  }

  /** Adds the word at {@code wordIndex} of {@link FrequentWords}, without hashing it again. */
  void addFrequentWord(int wordIndex, BytesRef word) {
    while (tokenIdsByFrequentWord.size() <= wordIndex) {
      tokenIdsByFrequentWord.add(-1);
    }
    if (tokenIdsByFrequentWord.getInt(wordIndex) < 0) {
      tokenIdsByFrequentWord.set(wordIndex, internToken(word));
    }
    addOccurrence(tokenIdsByFrequentWord.getInt(wordIndex));
  }

  /** Adds the token that {@link Tokens#encodeCode} returns for {@code code}. */
  void addCode(int code) {
    int tokenId = tokenIdsByCode.getOrDefault(code, -1);
    if (tokenId < 0) {
      tokenId = internToken(Tokens.encodeCode(code));
      tokenIdsByCode.put(code, tokenId);
    }
    addOccurrence(tokenId);
  }

  /** Ends the use of this inverter. */
  InvertedField invertTokens(Runnable stepListener) {
    int[] offsets = new int[tokens.size() + 1];
    for (int tokenId = 0; tokenId < tokens.size(); tokenId++) {
      offsets[tokenId + 1] = offsets[tokenId] + tokenStates[2 * tokenId + 1];
      tokenStates[2 * tokenId] = 0;
      tokenStates[2 * tokenId + 1] = offsets[tokenId];
    }
    char[] postings = new char[offsets[tokens.size()]];
    fullPages.add(CharBuffer.wrap(page, 0, pageLength));
    int document = 0;
    for (CharBuffer entries : fullPages) {
      char[] chars = entries.array();
      for (int offset = 0; offset < entries.limit(); ) {
        int entry = CharNumbers.readNumber(chars, offset);
        offset += CharNumbers.getLength(entry);
        if (entry == NEXT_DOCUMENT) {
          document++;
        } else {
          int tokenId = entry - 1;
          tokenStates[2 * tokenId + 1] =
              CharNumbers.writeNumber(
                  advanceToken(tokenId, document), postings, tokenStates[2 * tokenId + 1]);
        }
      }
      stepListener.run();
    }
    fullPages.clear();
    return new InvertedField(tokens, offsets, postings);
  }

  private int internToken(BytesRef token) {
    int tokenId = tokens.add(token);
    tokenStates = ArrayUtil.grow(tokenStates, 2 * tokens.size());
    return tokenId < 0 ? -tokenId - 1 : tokenId;
  }

  private void addOccurrence(int tokenId) {
    addEntry(1 + tokenId);
    tokenStates[2 * tokenId + 1] += CharNumbers.getLength(advanceToken(tokenId, currentDocument));
  }

  private void addEntry(int entry) {
    if (pageLength > PAGE_LENGTH - CharNumbers.MAX_LENGTH) {
      fullPages.add(CharBuffer.wrap(page, 0, pageLength));
      page = new char[PAGE_LENGTH];
      pageLength = 0;
    }
    pageLength = CharNumbers.writeNumber(entry, page, pageLength);
  }

  /** Returns the distance of {@code document} from that of the token's previous occurrence. */
  private int advanceToken(int tokenId, int document) {
    int gap = document - tokenStates[2 * tokenId];
    tokenStates[2 * tokenId] = document;
    return gap;
  }
}
