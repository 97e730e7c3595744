package org.nunatak.query.text;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.nunatak.expression.ValueKeyRange;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/**
 * The fields and tokens of the index. A term is one document, without positions or stored text, and
 * each segment is sorted by {@link #HASH_FIELD}. The tokens of its {@link FoldedText} are:
 *
 * <pre>
 * word      its first 24 bytes; outside strings, only if the word has no trigram tokens
 * pair      1, a 12-bit hash of three bytes on each side of a gap between words; only in strings
 * trigram   2, three bytes inside a word that is not frequent, or for which isBoundaryTrigram holds
 * presence  3, three zeros; in every document
 * </pre>
 *
 * <p>The last three have four bytes, and are called codes when they are held in an int. The last
 * two are in the field that {@link #getTrigramField} returns.
 */
final class Tokens {
  /** The only field with frequencies, and with the word count as its norm. */
  static final String STRING_FIELD = "string";

  private static final String STRING_TRIGRAM_FIELD = "string-trigram";

  /** IRIs and literals other than strings. */
  static final String OTHER_FIELD = "other";

  static final String TEMPLATE_FIELD = "template";

  /** Has only {@link #PRESENCE}, for the terms over {@link #MAX_TERM_BYTES}. */
  static final String OVERLONG_FIELD = "overlong";

  /** Has the result of {@link #encodeLanguage}. */
  static final String LANGUAGE_FIELD = "language";

  /** Has the result of {@link #encodeValue} for a number or time, and else {@link #PRESENCE}. */
  static final String VALUE_FIELD = "value";

  /** The value of {@link TermBytes#computeShardedHash}. */
  static final String HASH_FIELD = "hash";

  /** The value of {@link #encodeCounter}. */
  static final String COUNTER_FIELD = "counter";

  static final int PRESENCE_CODE = 3 << 24;
  static final BytesRef PRESENCE = encodeCode(PRESENCE_CODE);
  static final int TRIGRAM_BYTES = 3;
  static final int MAX_WORD_BYTES = 24;

  /** A longer term is not indexed, and is a candidate of every search. */
  static final int MAX_TERM_BYTES = 1 << 18;

  private static final int PAIR_HASH_BITS = 12;
  private static final int KIND_BITS = 3;
  private static final TermKind[] KINDS = TermKind.values();

  private Tokens() {}

  /** Returns the field with the text of terms of {@code kind}; blank nodes have none. */
  static String getField(TermKind kind) {
    return switch (kind) {
      case STRING, LANGUAGE_STRING -> STRING_FIELD;
      case TEMPLATE -> TEMPLATE_FIELD;
      case BLANK -> "";
      default -> OTHER_FIELD;
    };
  }

  /** Returns the field with the unscored tokens of the terms whose words are in {@code field}. */
  static String getTrigramField(String field) {
    return field.equals(STRING_FIELD) ? STRING_TRIGRAM_FIELD : field;
  }

  static Query createTrigramQuery(String field, byte[] text, int start) {
    return createQuery(getTrigramField(field), encodeCode(computeTrigramCode(text, start)));
  }

  static Query createQuery(String field, BytesRef token) {
    return new TermQuery(new Term(field, token));
  }

  static BytesRef encodeWord(BytesRef word) {
    return word.length <= MAX_WORD_BYTES
        ? word
        : new BytesRef(word.bytes, word.offset, MAX_WORD_BYTES);
  }

  static BytesRef encodeCode(int code) {
    return new BytesRef(Ints.toByteArray(code));
  }

  static BytesRef encodePair(BytesRef left, BytesRef right) {
    return encodeCode(computePairCode(left, right));
  }

  static int computePairCode(BytesRef left, BytesRef right) {
    long bytes = 0;
    for (int index = Math.max(0, left.length - TRIGRAM_BYTES); index < left.length; index++) {
      bytes = bytes << Byte.SIZE | (left.bytes[left.offset + index] & 0xFF);
    }
    bytes <<= Byte.SIZE;
    for (int index = 0; index < Math.min(TRIGRAM_BYTES, right.length); index++) {
      bytes = bytes << Byte.SIZE | (right.bytes[right.offset + index] & 0xFF);
    }
    long hash = HashCommon.murmurHash3(bytes) >>> (Long.SIZE - PAIR_HASH_BITS);
    return 1 << 24 | (int) hash;
  }

  static int computeTrigramCode(byte[] text, int start) {
    return Ints.fromBytes((byte) 2, text[start], text[start + 1], text[start + 2]);
  }

  /** Outside strings, a quarter of the trigrams of hexadecimal digits suffices to find a UUID. */
  static boolean isSampledTrigram(byte[] text, int start, boolean isString) {
    return isString
        || !HexFormat.isHexDigit(text[start])
        || !HexFormat.isHexDigit(text[start + 1])
        || !HexFormat.isHexDigit(text[start + 2])
        || (text[start] + text[start + 1] + text[start + 2]) % 4 == 1;
  }

  /** Returns whether a trigram starts or ends the text, or joins two parts, as "l-6" does. */
  static boolean isBoundaryTrigram(byte[] text, int start) {
    byte middle = text[start + 1];
    return text[start] == FoldedText.START_MARKER
        || text[start + 2] == FoldedText.END_MARKER
        || (middle > ' '
            && (middle < 'a' || middle > 'z')
            && (middle < '0' || middle > '9')
            && text[start] != ' '
            && text[start + 2] != ' ');
  }

  /** Returns the language tag of a string, which may be empty, in lower case and with a final -. */
  static BytesRef encodeLanguage(TermBatch terms, int index) {
    int end = terms.getEnd(index);
    int start = Math.min(end, TermBytes.getTextEnd(terms.data(), terms.getStart(index), end) + 1);
    return encodeLanguage(new String(terms.data(), start, end - start, StandardCharsets.UTF_8));
  }

  /** The result is a prefix of the token of each tag in the language range {@code tag}. */
  static BytesRef encodeLanguage(String tag) {
    BytesRef token = new BytesRef(Ascii.toLowerCase(tag) + "-");
    token.length = Math.min(token.length, IndexWriter.MAX_TERM_LENGTH);
    return token;
  }

  /** Returns a token that sorts by {@code kind} and then by the {@link ValueKeyRange} key. */
  static BytesRef encodeValue(TermKind kind, int key) {
    byte[] token = new byte[1 + Integer.BYTES];
    token[0] = (byte) (kind == TermKind.NUMERIC ? 'n' : 't');
    NumericUtils.intToSortableBytes(key, token, 1);
    return new BytesRef(token);
  }

  static long encodeCounter(long counter, TermKind kind) {
    return getFirstCounterValue(counter) | kind.ordinal();
  }

  static long getFirstCounterValue(long counter) {
    return counter << KIND_BITS;
  }

  static long decodeId(long counterValue, long hash) {
    return TermIds.createMintedId(
        KINDS[(int) counterValue & ((1 << KIND_BITS) - 1)],
        counterValue >>> KIND_BITS,
        (int) hash / TermBytes.HASHES_PER_SHARD);
  }
}
