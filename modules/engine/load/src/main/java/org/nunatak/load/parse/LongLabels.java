package org.nunatak.load.parse;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;

/**
 * Bounds the length of blank node labels. Each load adds its scope to a label, so that an export
 * could otherwise exceed the term limit that its input has met.
 */
final class LongLabels {
  static final int MAX_LABEL_LENGTH = 256;

  private LongLabels() {}

  /** Returns a substitute for the label {@code data[start, end)}. No label starts with a hyphen. */
  static String hashLabel(byte[] data, int start, int end) {
    return "-" + Hashing.sha256().hashBytes(data, start, end - start);
  }

  static String hashLabel(String label) {
    byte[] data = label.getBytes(StandardCharsets.UTF_8);
    return hashLabel(data, 0, data.length);
  }
}
