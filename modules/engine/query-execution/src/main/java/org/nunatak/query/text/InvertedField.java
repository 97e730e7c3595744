package org.nunatak.query.text;

import java.io.IOException;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.jspecify.annotations.Nullable;

/** The postings of one field of an {@link InvertedSegment}. Supports only sequential reads. */
final class InvertedField extends Terms {
  private final BytesRefHash tokens;
  private final int[] sortedTokenIds;
  private final int[] offsets;
  private final byte[] postings;

  /**
   * @param offsets by token ID, its start in {@code postings}; then the length of that array
   * @param postings for each occurrence of a token, the distance of its document from the previous
   *     one, or from 0, as a variable-length integer
   */
  InvertedField(BytesRefHash tokens, int[] offsets, byte[] postings) {
    this.tokens = tokens;
    this.offsets = offsets;
    this.postings = postings;
    sortedTokenIds = tokens.sort();
  }

  int getPostingBytes() {
    return postings.length;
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
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) throws IOException {
      int tokenId = sortedTokenIds[index];
      return new PostingCursor(
          new ByteArrayDataInput(
              postings, offsets[tokenId], offsets[tokenId + 1] - offsets[tokenId]));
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
    private final ByteArrayDataInput gaps;
    private int document = -1;
    private int nextDocument;
    private int frequency;

    PostingCursor(ByteArrayDataInput gaps) throws IOException {
      this.gaps = gaps;
      nextDocument = gaps.readVInt();
    }

    @Override
    public int nextDoc() throws IOException {
      document = nextDocument;
      for (frequency = 0; nextDocument == document && document != NO_MORE_DOCS; frequency++) {
        nextDocument = gaps.eof() ? NO_MORE_DOCS : document + gaps.readVInt();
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
      return 1L + gaps.length() - gaps.getPosition();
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
