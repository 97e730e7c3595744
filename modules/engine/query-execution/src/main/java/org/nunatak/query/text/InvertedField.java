package org.nunatak.query.text;

import java.io.IOException;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.jspecify.annotations.Nullable;

/** The postings of one field of an {@link InvertedSegment}. Supports only sequential reads. */
final class InvertedField extends Terms {
  private final BytesRefHash tokens;
  private final int[] sortedTokenIds;
  private final int[] offsets;
  private final char[] postings;

  /**
   * @param offsets by token ID, its start in {@code postings}; then the length of that array
   * @param postings for each occurrence of a token, the distance of its document from the previous
   *     one, or from 0, as {@link CharNumbers}
   */
  InvertedField(BytesRefHash tokens, int[] offsets, char[] postings) {
    this.tokens = tokens;
    this.offsets = offsets;
    this.postings = postings;
    sortedTokenIds = tokens.sort();
  }

  /** Estimates the size of the postings in a file. */
  int getPostingBytes() {
    return postings.length + postings.length / 4;
  }

  @Override
  public TermsEnum iterator() {
    return new TokenCursor();
  }

  @Override
  public long size() {
    return offsets.length - 1L;
  }

  @Override
  public boolean hasFreqs() {
    return true;
  }

  @Override
  public boolean hasOffsets() {
    return false;
  }

  @Override
  public boolean hasPositions() {
    return false;
  }

  @Override
  public boolean hasPayloads() {
    return false;
  }

  @Override
  public long getSumTotalTermFreq() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getSumDocFreq() {
    throw new UnsupportedOperationException();
  }

  @Override
  public int getDocCount() {
    throw new UnsupportedOperationException();
  }

  private final class TokenCursor extends BaseTermsEnum {
    private final BytesRef token = new BytesRef();
    private int index = -1;

    @Override
    public @Nullable BytesRef next() {
      return ++index < size() ? tokens.get(sortedTokenIds[index], token) : null;
    }

    @Override
    public BytesRef term() {
      return token;
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
      int tokenId = sortedTokenIds[index];
      return new PostingCursor(postings, offsets[tokenId], offsets[tokenId + 1]);
    }

    @Override
    public SeekStatus seekCeil(BytesRef text) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void seekExact(long ordinal) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long ord() {
      throw new UnsupportedOperationException();
    }

    @Override
    public int docFreq() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long totalTermFreq() {
      throw new UnsupportedOperationException();
    }

    @Override
    public ImpactsEnum impacts(int flags) {
      throw new UnsupportedOperationException();
    }
  }

  private static final class PostingCursor extends PostingsEnum {
    private final char[] gaps;
    private final int end;
    private int offset;
    private int document = -1;
    private int nextDocument;
    private int frequency;

    PostingCursor(char[] gaps, int start, int end) {
      this.gaps = gaps;
      this.end = end;
      offset = start;
      nextDocument = readGap();
    }

    private int readGap() {
      int gap = CharNumbers.readNumber(gaps, offset);
      offset += CharNumbers.getLength(gap);
      return gap;
    }

    @Override
    public int nextDoc() {
      document = nextDocument;
      for (frequency = 0; nextDocument == document && document != NO_MORE_DOCS; frequency++) {
        nextDocument = offset == end ? NO_MORE_DOCS : document + readGap();
      }
      return document;
    }

    @Override
    public int docID() {
      return document;
    }

    @Override
    public int freq() {
      return frequency;
    }

    @Override
    public int advance(int target) throws IOException {
      return slowAdvance(target);
    }

    @Override
    public long cost() {
      return 1L + end - offset;
    }

    @Override
    public int nextPosition() {
      return -1;
    }

    @Override
    public int startOffset() {
      return -1;
    }

    @Override
    public int endOffset() {
      return -1;
    }

    @Override
    public @Nullable BytesRef getPayload() {
      return null;
    }
  }
}
