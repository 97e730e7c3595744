package org.nunatak.term;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * The canonical binary form of a term. Two terms are equal exactly if their bytes are equal.
 *
 * <pre>
 * IRI              1  iri
 * BLANK            2  label
 * STRING           3  lexical form                      (simple literal or xsd:string)
 * LANGUAGE_STRING  4  lexical form  0xFF  language tag  (in BCP 47 case)
 * TYPED            5  lexical form  0xFF  datatype IRI  (no XsdType, not xsd:string)
 * TEMPLATE         6  width  prefix                     (see IriTemplates)
 * an XsdType      16+ lexical form
 * </pre>
 *
 * Text is unescaped UTF-8, in which 0xFF never occurs. A term is passed as {@code data[start,
 * end)}. {@link TermBatchBuilder} produces this form.
 */
public final class TermBytes {
  public static final byte IRI = 1;
  public static final byte BLANK = 2;
  public static final byte STRING = 3;
  public static final byte LANGUAGE_STRING = 4;
  public static final byte TYPED = 5;
  public static final byte TEMPLATE = 6;

  /** Separates a lexical form from its language tag or datatype IRI. */
  public static final byte SEPARATOR = (byte) 0xFF;

  public static final int HASHES_PER_SHARD = 256;

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private TermBytes() {}

  /** Returns the kind of the term whose first byte is {@code typeByte}. */
  public static TermKind getKind(byte typeByte) {
    return switch (typeByte) {
      case IRI -> TermKind.IRI;
      case BLANK -> TermKind.BLANK;
      case STRING -> TermKind.STRING;
      case LANGUAGE_STRING -> TermKind.LANGUAGE_STRING;
      case TYPED -> TermKind.OTHER;
      case TEMPLATE -> TermKind.TEMPLATE;
      default -> requireNonNull(XsdType.fromTypeByte(typeByte), "invalid type byte").getKind();
    };
  }

  /**
   * Returns the end of the IRI, label or lexical form, which starts at {@code start + 1}. A
   * language tag or datatype IRI occupies {@code [result + 1, end)}.
   */
  public static int getTextEnd(byte[] data, int start, int end) {
    if (data[start] != LANGUAGE_STRING && data[start] != TYPED) {
      return end;
    }
    int index = end - 1;
    while (data[index] != SEPARATOR) {
      index--;
    }
    return index;
  }

  /** Returns the XXH3 hash of the term. It is part of the disk format. */
  public static long computeHash(byte[] data, int start, int end) {
    return HASHER.hashBytesToLong(data, start, end - start);
  }

  /** Returns the incremental form of {@link #computeHash}. */
  static HashStream64 createHashStream() {
    return HASHER.hashStream();
  }

  /** Returns the lexicon shard that mints the term: 0 for a template, otherwise 1 to 255. */
  public static int getShard(byte[] data, int start, int end) {
    return getShard(data[start], computeHash(data, start, end));
  }

  /** Returns the shard from a known hash. Uses its high 32 bits, so tables can use the low bits. */
  public static int getShard(byte typeByte, long hash) {
    return getShardedHash(typeByte, hash) / HASHES_PER_SHARD;
  }

  /** Returns a 16-bit hash of a term, whose quotient by {@link #HASHES_PER_SHARD} is its shard. */
  public static int computeShardedHash(TermBatch terms, int index) {
    int start = terms.getStart(index);
    return getShardedHash(
        terms.data()[start], computeHash(terms.data(), start, terms.getEnd(index)));
  }

  private static int getShardedHash(byte typeByte, long hash) {
    return typeByte == TEMPLATE
        ? 0
        : HASHES_PER_SHARD
            + (int) (((hash >>> 32) * (TermIds.SHARD_COUNT - 1) * HASHES_PER_SHARD) >>> 32);
  }
}
