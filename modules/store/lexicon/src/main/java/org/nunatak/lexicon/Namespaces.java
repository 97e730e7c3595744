package org.nunatak.lexicon;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The frequent namespaces of the terms that a {@link SymbolTable} encodes. A namespace is the type
 * byte and the text through a slash, hash sign or colon. Unless there are none, the first code of
 * each term is the index of its namespace. Its high bit says that a lower-case UUID follows, as 16
 * bytes. Immutable.
 */
final class Namespaces {
  static final Namespaces EMPTY = new Namespaces(new byte[0][]);

  private static final int MAX_LENGTH = 255;
  private static final int MAX_COUNT = 64;
  private static final int MIN_SAMPLE_COUNT = 3;
  private static final int NO_NAMESPACE = 0x7f;
  private static final int HAS_UUID = 0x80;
  private static final int UUID_LENGTH = 36;
  private static final int UUID_BYTES = 16;

  /** The offset of the two digits of each byte of a UUID. */
  private static final int[] UUID_OFFSETS = {
    0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34
  };

  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(ISO_8859_1);
  private static final byte[] DIGIT_VALUES = new byte[256];

  static {
    Arrays.fill(DIGIT_VALUES, (byte) -1);
    for (int value = 0; value < HEX_DIGITS.length; value++) {
      DIGIT_VALUES[HEX_DIGITS[value]] = (byte) value;
    }
  }

  /** Longest first. */
  private final byte[][] namespaces;

  private Namespaces(byte[][] namespaces) {
    this.namespaces = namespaces;
  }

  /** Selects the longest frequent namespace of each sample, if it is that of enough samples. */
  static Namespaces select(List<byte[]> samples) {
    List<List<String>> candidates = samples.stream().map(Namespaces::listCandidates).toList();
    Multiset<String> counts = HashMultiset.create(Iterables.concat(candidates));
    int minCount = Math.max(MIN_SAMPLE_COUNT, samples.size() / MAX_COUNT / 4);
    Multiset<String> selections = LinkedHashMultiset.create();
    for (List<String> namespaces : candidates) {
      namespaces.stream()
          .filter(namespace -> counts.count(namespace) >= minCount)
          .findFirst()
          .ifPresent(selections::add);
    }
    return new Namespaces(
        Multisets.copyHighestCountFirst(selections).elementSet().stream()
            .limit(MAX_COUNT)
            .sorted(Comparator.comparingInt(String::length).reversed())
            .map(namespace -> namespace.getBytes(ISO_8859_1))
            .toArray(byte[][]::new));
  }

  static Namespaces read(ByteBuffer source, int count) {
    byte[][] namespaces = new byte[count][];
    for (int index = 0; index < count; index++) {
      namespaces[index] = new byte[source.get() & 0xff];
      source.get(namespaces[index]);
    }
    return new Namespaces(namespaces);
  }

  void write(ByteBuffer target) {
    Arrays.stream(namespaces).forEach(bytes -> target.put((byte) bytes.length).put(bytes));
  }

  int getSerializedSize() {
    return Arrays.stream(namespaces).mapToInt(bytes -> 1 + bytes.length).sum();
  }

  int getCount() {
    return namespaces.length;
  }

  boolean isEqual(Namespaces other) {
    return Arrays.deepEquals(namespaces, other.namespaces);
  }

  /** Appends the codes of the start of a term, and returns the offset of its remainder. */
  int encodePrefix(byte[] bytes, int start, int end, ByteSink target) {
    if (namespaces.length == 0) {
      return start;
    }
    target.reserve(1 + UUID_BYTES);
    for (int index = 0; index < namespaces.length; index++) {
      byte[] namespace = namespaces[index];
      int offset = start + namespace.length;
      if (offset <= end
          && bytes[offset - 1] == namespace[namespace.length - 1]
          && Arrays.equals(namespace, 0, namespace.length, bytes, start, offset)) {
        boolean hasUuid = tryPackUuid(bytes, offset, end, target.bytes, target.length + 1);
        target.bytes[target.length] = (byte) (hasUuid ? index | HAS_UUID : index);
        target.length += hasUuid ? 1 + UUID_BYTES : 1;
        return hasUuid ? offset + UUID_LENGTH : offset;
      }
    }
    target.bytes[target.length++] = NO_NAMESPACE;
    return start;
  }

  /** Returns the number of codes that {@link #encodePrefix} has written. */
  int getCodeCount(byte[] codes) {
    return namespaces.length == 0 ? 0 : hasUuid(codes) ? 1 + UUID_BYTES : 1;
  }

  /** Returns the number of bytes that {@link #decodePrefix} appends. */
  int getDecodedLength(byte[] codes) {
    if (namespaces.length == 0 || codes[0] == NO_NAMESPACE) {
      return 0;
    }
    return namespaces[codes[0] & NO_NAMESPACE].length + (hasUuid(codes) ? UUID_LENGTH : 0);
  }

  void decodePrefix(byte[] codes, ByteSink target) {
    if (getDecodedLength(codes) == 0) {
      return;
    }
    byte[] namespace = namespaces[codes[0] & NO_NAMESPACE];
    target.append(namespace, 0, namespace.length);
    if (hasUuid(codes)) {
      target.reserve(UUID_LENGTH);
      Arrays.fill(target.bytes, target.length, target.length + UUID_LENGTH, (byte) '-');
      for (int index = 0; index < UUID_BYTES; index++) {
        target.bytes[target.length + UUID_OFFSETS[index]] = HEX_DIGITS[codes[1 + index] >> 4 & 15];
        target.bytes[target.length + UUID_OFFSETS[index] + 1] = HEX_DIGITS[codes[1 + index] & 15];
      }
      target.length += UUID_LENGTH;
    }
  }

  private static boolean hasUuid(byte[] codes) {
    return (codes[0] & HAS_UUID) != 0;
  }

  private static boolean tryPackUuid(byte[] bytes, int start, int end, byte[] target, int offset) {
    if (end - start < UUID_LENGTH
        || bytes[start + 8] != '-'
        || bytes[start + 13] != '-'
        || bytes[start + 18] != '-'
        || bytes[start + 23] != '-') {
      return false;
    }
    int invalidBits = 0;
    for (int index = 0; index < UUID_BYTES; index++) {
      int value =
          DIGIT_VALUES[bytes[start + UUID_OFFSETS[index]] & 0xff] << 4
              | DIGIT_VALUES[bytes[start + UUID_OFFSETS[index] + 1] & 0xff];
      invalidBits |= value;
      target[offset + index] = (byte) value;
    }
    return invalidBits >= 0;
  }

  /** Returns the namespaces that {@code term} starts with, longest first. */
  private static List<String> listCandidates(byte[] term) {
    List<String> candidates = new ArrayList<>();
    for (int last = Math.min(term.length, MAX_LENGTH) - 1; last >= 0; last--) {
      if (last == 0 || term[last] == '/' || term[last] == '#' || term[last] == ':') {
        candidates.add(new String(term, 0, last + 1, ISO_8859_1));
      }
    }
    return candidates;
  }
}
