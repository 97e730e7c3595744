package org.nunatak.storage.file;

import com.google.common.base.Splitter;
import java.util.HexFormat;
import java.util.List;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.storage.segment.Segment;

/**
 * The names of segment files: {@code NUMBER-FINGERPRINT.LABEL.segment}. A number can recur after a
 * restart, so the fingerprint binds a manifest to the contents that it was written for. Names from
 * earlier versions of the program have no fingerprint.
 */
final class SegmentNames {
  static final String SUFFIX = ".segment";

  private SegmentNames() {}

  static String createName(long number, Segment segment, String label) {
    return number + "-" + formatFingerprint(segment) + "." + label + SUFFIX;
  }

  static long parseNumber(String name) {
    return Long.parseLong(splitPrefix(name).getFirst());
  }

  /** Throws a {@link CorruptDataException} if {@code name} was created for another segment. */
  static void checkFingerprint(String name, Segment segment) {
    List<String> prefix = splitPrefix(name);
    if (prefix.size() > 1 && !prefix.get(1).equals(formatFingerprint(segment))) {
      throw new CorruptDataException(
          "%s holds another segment, with fingerprint %s"
              .formatted(name, formatFingerprint(segment)));
    }
  }

  private static List<String> splitPrefix(String name) {
    return Splitter.on('-').splitToList(name.substring(0, name.indexOf('.')));
  }

  private static String formatFingerprint(Segment segment) {
    return HexFormat.of().toHexDigits(segment.getFingerprint());
  }
}
