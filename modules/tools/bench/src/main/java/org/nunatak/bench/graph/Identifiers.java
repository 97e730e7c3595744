package org.nunatak.bench.graph;

import com.google.common.base.Strings;
import java.util.Locale;
import java.util.UUID;

/** Formats entity numbers as IRIs. Each format is injective. */
final class Identifiers {
  private Identifiers() {}

  static String formatIri(Kind kind, long entity, Profile profile) {

    long hash = Hashing.mix(kind.ordinal(), entity);
    if (kind == Kind.ACTIVITY && profile != Profile.COMPACT) {
      return formatUuid(kind.iriPrefix, hash);
    }
    if (profile == Profile.OPAQUE || (kind.numberWidth == 0 && kind != Kind.PROTEIN)) {
      return kind.iriPrefix + formatLetters(hash, 'a');
    }
    if (kind == Kind.PROTEIN) {
      int accession = (int) entity * 0x9E3779B9;
      return kind.iriPrefix
          + "Q"
          + Integer.toUnsignedString(accession, 36).toUpperCase(Locale.ROOT);
    }
    return kind.iriPrefix + Strings.padStart(Long.toString(entity + 1), kind.numberWidth, '0');
  }

  static String formatUuid(String prefix, long hash) {
    return prefix + new UUID(hash, Hashing.mix(hash, 0));
  }

  /** Writes an unsigned number in base 26, with the digits starting at {@code firstLetter}. */
  static String formatLetters(long number, char firstLetter) {
    StringBuilder letters = new StringBuilder(14);
    long rest = number;
    do {
      letters.append((char) (firstLetter + Long.remainderUnsigned(rest, 26)));
      rest = Long.divideUnsigned(rest, 26);
    } while (rest != 0);
    return letters.toString();
  }
}
