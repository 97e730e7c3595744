package org.nunatak.expression;

import java.util.Arrays;
import org.apache.lucene.util.SmallFloat;

/**
 * The BM25 formula: a phrase scores its weight times its saturation. Both are rounded so that a
 * float holds any sum of scores exactly. The text index and a scan then agree in every bit, in
 * whatever order they add.
 */
public final class WordScores {
  /** The encoded weight 1. */
  public static final int UNIT_WEIGHT = 8;

  /** As in Jena, all strings with a prefix score the same, so a search can stop after a few. */
  public static final float PREFIX_SATURATION = 0.5f;

  private static final int SATURATION_STEP_COUNT = 1024;

  /** The BM25 parameter k1. */
  private static final float FREQUENCY_SATURATION = 1.2f;

  /** The BM25 parameter b. */
  private static final float LENGTH_WEIGHT = 0.75f;

  // These replace the average length and the count of all strings, which depend on hidden graphs.
  private static final float REFERENCE_WORD_COUNT = 10;
  private static final double STRINGS_PER_MATCH = 16;

  private static final float[] HALF_SATURATIONS = new float[1 << Byte.SIZE];

  static {
    for (int length = 0; length < HALF_SATURATIONS.length; length++) {
      float relativeLength = SmallFloat.byte4ToInt((byte) length) / REFERENCE_WORD_COUNT;
      HALF_SATURATIONS[length] =
          FREQUENCY_SATURATION * (1 - LENGTH_WEIGHT + LENGTH_WEIGHT * relativeLength);
    }
  }

  private WordScores() {}

  /** Rounds {@code wordCount} down as Lucene does: not at all up to 40. */
  public static byte encodeLength(int wordCount) {
    return SmallFloat.intToByte4(wordCount);
  }

  /** Returns a number above 0 and at most 1 for a positive {@code frequency}. */
  public static float computeSaturation(float frequency, byte encodedLength) {
    float halfSaturation = HALF_SATURATIONS[encodedLength & 0xFF];
    int missingSteps =
        (int) (SATURATION_STEP_COUNT * halfSaturation / (frequency + halfSaturation));
    return Math.max(1, SATURATION_STEP_COUNT - missingSteps) / (float) SATURATION_STEP_COUNT;
  }

  /** Returns the encoded weight of each phrase, given the number of strings that have it. */
  public static int[] computeWeights(double[] stringCounts) {
    double total = STRINGS_PER_MATCH * Math.max(1, Arrays.stream(stringCounts).sum());
    // StrictMath gives the same bits on every node.
    return Arrays.stream(stringCounts)
        .mapToInt(count -> (int) (UNIT_WEIGHT * StrictMath.log(total / Math.max(1, count))))
        .toArray();
  }

  public static float decodeWeight(int weight) {
    return weight / (float) UNIT_WEIGHT;
  }
}
