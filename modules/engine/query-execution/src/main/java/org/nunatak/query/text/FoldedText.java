package org.nunatak.query.text;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.nunatak.expression.TextFolding;
import org.nunatak.expression.TextPredicate.Fragment;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.Words;

/**
 * Text without case and accents: UTF-8 between a start and an end marker. Each character is folded
 * by itself, and to the same bytes as its LCASE, its UCASE and its case variants in regular
 * expressions. So a text that contains a fragment in any of those senses contains it after folding.
 */
final class FoldedText {
  // Bytes that do not occur in UTF-8.
  static final byte START_MARKER = (byte) 0xFE;
  static final byte END_MARKER = (byte) 0xFF;

  private FoldedText() {}

  static byte[] foldFragment(Fragment fragment) {
    byte[] text = fragment.text().getBytes(StandardCharsets.UTF_8);
    TermBatchBuilder folded = new TermBatchBuilder(0, text.length + 2);
    appendText(text, 0, text.length, folded);
    int end = folded.getSizeInBytes();
    return Arrays.copyOfRange(
        folded.getData(), fragment.isAtStart() ? 0 : 1, fragment.isAtEnd() ? end : end - 1);
  }

  /** Appends the folded IRI, lexical form or template prefix of a term to {@code target}. */
  static void appendTerm(TermBatch terms, int index, TermBatchBuilder target) {
    byte[] data = terms.data();
    int start = terms.getStart(index);
    appendText(
        data,
        start + (data[start] == TermBytes.TEMPLATE ? 2 : 1),
        TermBytes.getTextEnd(data, start, terms.getEnd(index)),
        target);
  }

  private static void appendText(byte[] text, int start, int end, TermBatchBuilder target) {
    target.appendByte(START_MARKER);
    for (int index = start; index < end; ) {
      int asciiEnd = skipAscii(text, index, end);
      appendAscii(text, index, asciiEnd, target);
      index = asciiEnd;
      while (index < end && text[index] < 0) {
        index++;
      }
      if (index > asciiEnd) {
        byte[] folded =
            foldCharacters(new String(text, asciiEnd, index - asciiEnd, StandardCharsets.UTF_8))
                .getBytes(StandardCharsets.UTF_8);
        target.appendBytes(folded, 0, folded.length);
      }
    }
    target.appendByte(END_MARKER);
  }

  private static int skipAscii(byte[] text, int start, int end) {
    int index = start;
    while (index + Long.BYTES <= end && (Words.readWord(text, index) & Words.HIGH_BITS) == 0) {
      index += Long.BYTES;
    }
    while (index < end && text[index] >= 0) {
      index++;
    }
    return index;
  }

  /** The last word reaches into unused bytes of {@code target}. */
  private static void appendAscii(byte[] text, int start, int end, TermBatchBuilder target) {
    int first = target.getSizeInBytes();
    target.reserveBytes(end - start + Long.BYTES);
    byte[] data = target.appendBytes(text, start, end).getData();
    for (int index = first; index < first + end - start; index += Long.BYTES) {
      Words.writeWord(data, index, Words.convertCase(Words.readWord(data, index), false));
    }
  }

  static String foldCharacters(String text) {
    return TextFolding.foldText(text, () -> {});
  }

  static boolean isMarker(byte value) {
    return value == START_MARKER || value == END_MARKER;
  }

  /** Returns the whole characters among the first {@code maxLength} bytes of {@code folded}. */
  static byte[] truncateText(byte[] folded, int maxLength) {
    int length = Math.min(folded.length, maxLength);
    while (length < folded.length && (folded[length] & 0xC0) == 0x80) {
      length--;
    }
    return Arrays.copyOf(folded, length);
  }
}
