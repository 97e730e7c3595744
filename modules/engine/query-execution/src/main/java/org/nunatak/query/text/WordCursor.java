package org.nunatak.query.text;

import org.apache.lucene.util.BytesRef;
import org.nunatak.expression.TextFolding;

/**
 * Iterates over the words of {@link FoldedText}, as {@link TextFolding#extractWords} finds them.
 */
final class WordCursor {
  private final byte[] text;
  private final int textEnd;
  private int start;
  private int end;

  WordCursor(byte[] text, int textStart, int textEnd) {
    this.text = text;
    this.textEnd = textEnd;
    end = textStart;
  }

  /** Moves to the next word, and returns false if there is none. */
  boolean advanceWord() {
    start = end;
    while (end < textEnd) {
      byte first = text[end];
      if ((first >= 'a' && first <= 'z') || (first >= '0' && first <= '9')) {
        end++;
        continue;
      }
      int length =
          first >= 0 || FoldedText.isMarker(first) ? 1 : Integer.numberOfLeadingZeros(~first << 24);
      int codePoint = length == 1 ? ' ' : decodeCodePoint(length);
      boolean isIdeograph = length > 1 && Character.isIdeographic(codePoint);
      if (length > 1 && !isIdeograph && TextFolding.isWordCharacter(codePoint)) {
        end += length;
      } else if (end > start) {
        return true;
      } else {
        end += length;
        if (isIdeograph) {
          return true;
        }
        start = end;
      }
    }
    return end > start;
  }

  /** Returns a view of the current word. */
  BytesRef getWord() {
    return new BytesRef(text, start, end - start);
  }

  private int decodeCodePoint(int length) {
    int codePoint = text[end] & (0x7F >> length);
    for (int index = 1; index < length; index++) {
      codePoint = codePoint << 6 | (text[end + index] & 0x3F);
    }
    return codePoint;
  }
}
