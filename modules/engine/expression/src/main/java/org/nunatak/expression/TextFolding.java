package org.nunatak.expression;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.text.Normalizer;
import java.util.stream.IntStream;

/**
 * Removes case and accents. Each character is folded by itself, so a text that contains a fragment
 * still contains it after both are folded. The text index depends on that.
 */
public final class TextFolding {
  private static final String STROKED_LETTERS = "øłđħ";
  private static final String UNSTROKED_LETTERS = "oldh";

  /** The base letter of each character up to the end of the Latin, Greek and Cyrillic blocks. */
  private static final int[] BASE_LETTERS =
      IntStream.range(0, 0x2000).map(TextFolding::findBaseLetter).toArray();

  private TextFolding() {}

  /** The last step is by character, because the lower case of a sigma depends on its position. */
  public static String foldText(String text, Runnable deadlineCheck) {
    if (CharMatcher.ascii().matchesAllOf(text)) {
      return Ascii.toLowerCase(text);
    }
    StringBuilder folded = new StringBuilder(text.length());
    String lowerCaseText = CaseConversion.convertCase(text, false, deadlineCheck);
    CaseConversion.convertCase(lowerCaseText, true, deadlineCheck)
        .codePoints()
        .filter(codePoint -> !isAccent(codePoint))
        .map(Character::toLowerCase)
        .map(codePoint -> codePoint < BASE_LETTERS.length ? BASE_LETTERS[codePoint] : codePoint)
        .forEach(folded::appendCodePoint);
    return folded.toString();
  }

  /**
   * Returns a space and then each folded word of {@code text} followed by a space. A word is an
   * ideograph, or a run of other letters and digits.
   */
  public static String extractWords(String text, Runnable deadlineCheck) {
    String folded = foldText(text, deadlineCheck);
    StringBuilder words = new StringBuilder(folded.length() + 2).append(' ');
    for (int index = 0; index < folded.length(); ) {
      int codePoint = folded.codePointAt(index);
      index += Character.charCount(codePoint);
      if (Character.isIdeographic(codePoint)) {
        finishWord(words).appendCodePoint(codePoint).append(' ');
      } else if (isWordCharacter(codePoint)) {
        words.appendCodePoint(codePoint);
      } else {
        finishWord(words);
      }
    }
    return finishWord(words).toString();
  }

  public static boolean isWordCharacter(int codePoint) {
    return Character.isAlphabetic(codePoint)
        || Character.isDigit(codePoint)
        || Character.getType(codePoint) == Character.NON_SPACING_MARK;
  }

  private static StringBuilder finishWord(StringBuilder words) {
    return words.charAt(words.length() - 1) == ' ' ? words : words.append(' ');
  }

  private static boolean isAccent(int codePoint) {
    return codePoint >= 0x300 && codePoint < 0x370;
  }

  private static int findBaseLetter(int codePoint) {
    int strokedIndex = STROKED_LETTERS.indexOf(codePoint);
    if (strokedIndex >= 0) {
      return UNSTROKED_LETTERS.charAt(strokedIndex);
    }
    String parts = Normalizer.normalize(Character.toString(codePoint), Normalizer.Form.NFD);
    return parts.length() > 1 && isAccent(parts.charAt(1))
        ? findBaseLetter(parts.charAt(0))
        : codePoint;
  }
}
