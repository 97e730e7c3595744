package org.nunatak.query.text;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.apache.lucene.util.PagedBytes;

/**
 * Groups the occurrences of one field's tokens by token, with a counting sort. Lucene's own
 * inverter has several dependent cache misses per occurrence (journal/text-index-build.md). Not
 * thread-safe.
 */
final class FieldInverter {
  private static final int NEXT_DOCUMENT = 0;
  private static final int PAGE_BITS = 15;
  private static final int ENTRIES_PER_STEP = 1 << 16;

  private final BytesRefHash tokens = new BytesRefHash();
  private final Int2IntOpenHashMap tokenIdsByCode = new Int2IntOpenHashMap();
  private final IntArrayList tokenIdsByFrequentWord = new IntArrayList();

  /** Variable-length integers: 1 + the token's ID for each occurrence, or NEXT_DOCUMENT. */
  private final PagedBytes entries = new PagedBytes(PAGE_BITS);

  private final DataOutput entryOutput = entries.getDataOutput();
  private int entryCount;
  private int currentDocument;

  // Indexed by token ID.
  private int[] lastDocuments = new int[0];
  private int[] postingByteCounts = new int[0];

  /** Makes later occurrences belong to {@code document}, which must not decrease. */
  void advanceToDocument(int document) throws IOException {
    for (; currentDocument < document; currentDocument++) {
      addEntry(NEXT_DOCUMENT);
    }
  }

  void addToken(BytesRef token) throws IOException {
    addOccurrence(internToken(token));
  }

  /** Adds the word at {@code wordIndex} of {@link FrequentWords}, without hashing it again. */
  void addFrequentWord(int wordIndex, BytesRef word) throws IOException {
    while (tokenIdsByFrequentWord.size() <= wordIndex) {
      tokenIdsByFrequentWord.add(-1);
    }
    if (tokenIdsByFrequentWord.getInt(wordIndex) < 0) {
      tokenIdsByFrequentWord.set(wordIndex, internToken(word));
    }
    addOccurrence(tokenIdsByFrequentWord.getInt(wordIndex));
  }

  /** Adds the token that {@link Tokens#encodeCode} returns for {@code code}. */
  void addCode(int code) throws IOException {
    int tokenId = tokenIdsByCode.getOrDefault(code, -1);
    if (tokenId < 0) {
      tokenId = internToken(Tokens.encodeCode(code));
      tokenIdsByCode.put(code, tokenId);
    }
    addOccurrence(tokenId);
  }

  /** Ends the use of this inverter. */
  InvertedField invertTokens(Runnable stepListener) throws IOException {
    int[] offsets = new int[tokens.size() + 1];
    for (int tokenId = 0; tokenId < tokens.size(); tokenId++) {
      offsets[tokenId + 1] = offsets[tokenId] + postingByteCounts[tokenId];
    }
    byte[] postings = new byte[offsets[tokens.size()]];
    int[] positions = offsets.clone();
    Arrays.fill(lastDocuments, 0);
    entries.freeze(/* trim= */ false);
    DataInput entryInput = entries.getDataInput();
    ByteArrayDataOutput output = new ByteArrayDataOutput();
    int document = 0;
    for (int index = 1; index <= entryCount; index++) {
      int entry = entryInput.readVInt();
      if (entry == NEXT_DOCUMENT) {
        document++;
      } else {
        int tokenId = entry - 1;
        output.reset(postings, positions[tokenId], postings.length - positions[tokenId]);
        output.writeVInt(advanceToken(tokenId, document));
        positions[tokenId] = output.getPosition();
      }
      if (index % ENTRIES_PER_STEP == 0) {
        stepListener.run();
      }
    }
    return new InvertedField(tokens, offsets, postings);
  }

  private int internToken(BytesRef token) {
    int tokenId = tokens.add(token);
    if (tokenId == lastDocuments.length) {
      lastDocuments = ArrayUtil.grow(lastDocuments);
      postingByteCounts = Arrays.copyOf(postingByteCounts, lastDocuments.length);
    }
    return tokenId < 0 ? -tokenId - 1 : tokenId;
  }

  private void addOccurrence(int tokenId) throws IOException {
    addEntry(1 + tokenId);
    int gap = advanceToken(tokenId, currentDocument);
    // A variable-length integer has 7 bits in each byte.
    postingByteCounts[tokenId] += (Integer.SIZE + 6 - Integer.numberOfLeadingZeros(gap | 1)) / 7;
  }

  private void addEntry(int entry) throws IOException {
    entryOutput.writeVInt(entry);
    entryCount++;
  }

  /** Returns the distance of {@code document} from that of the token's previous occurrence. */
  private int advanceToken(int tokenId, int document) {
    int gap = document - lastDocuments[tokenId];
    lastDocuments[tokenId] = document;
    return gap;
  }
}
