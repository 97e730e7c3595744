package org.nunatak.term;

/**
 * The layout of a term ID: a zero sign bit, a 5-bit tag and a 58-bit payload.
 *
 * <pre>
 * minted         tag = 1 + TermKind   counter (50)          shard (8)
 * templated IRI  TAG_TEMPLATED_IRI    template index (18)   number (40)
 * inline         TAG_BOOLEAN and up   see InlineLiterals
 * local          TAG_COMPUTED_NUMBER  and up: the value of a computed number; never stored
 * local          TAG_LOCAL            index in one query's table; never stored
 * </pre>
 *
 * A term is inline if {@link InlineLiterals#encode} accepts it; otherwise templated if {@link
 * IriTemplates} gives it an ID; otherwise minted.
 */
public final class TermIds {
  /** An unbound variable, an absent term or the default graph. */
  public static final long UNBOUND = 0;

  public static final int SHARD_COUNT = 256;
  public static final int PAYLOAD_BITS = 58;

  public static final int TAG_TEMPLATED_IRI = 9;
  public static final int TAG_BOOLEAN = 10;
  public static final int TAG_DATE = 11;
  public static final int TAG_DATE_TIME = 12;
  public static final int TAG_INTEGER = 13;
  public static final int TAG_DERIVED_INTEGER = 14;
  public static final int TAG_DECIMAL = 15;
  public static final int TAG_DOUBLE = 16;
  public static final int TAG_FLOAT = 17;

  /**
   * The first of the tags below {@link #TAG_LOCAL} whose IDs hold a number that a query computed.
   */
  public static final int TAG_COMPUTED_NUMBER = 20;

  public static final int TAG_LOCAL = 30;
  public static final int TAG_COUNT = 32;

  private static final int SHARD_BITS = 8;
  private static final long PAYLOAD_MASK = (1L << PAYLOAD_BITS) - 1;
  private static final TermKind[] KINDS = TermKind.values();

  private TermIds() {}

  public static long createId(int tag, long payload) {
    return (long) tag << PAYLOAD_BITS | payload;
  }

  public static int getTag(long id) {
    return (int) (id >>> PAYLOAD_BITS);
  }

  public static long getPayload(long id) {
    return id & PAYLOAD_MASK;
  }

  /** Returns the tag of minted terms of {@code kind}. */
  public static int getMintedTag(TermKind kind) {
    return 1 + kind.ordinal();
  }

  /**
   * Returns the ID of a minted term whose first byte is {@code typeByte}. Counters start at 0 and
   * must be unique in their shard; a template's counter is its template index.
   */
  public static long createMintedId(byte typeByte, long counter, int shard) {
    return createMintedId(TermBytes.getKind(typeByte), counter, shard);
  }

  public static long createMintedId(TermKind kind, long counter, int shard) {
    return createId(getMintedTag(kind), counter << SHARD_BITS | shard);
  }

  /** Returns the counter of a minted ID. */
  public static long getCounter(long id) {
    return getPayload(id) >>> SHARD_BITS;
  }

  /** Returns the shard of a minted ID. */
  public static int getShard(long id) {
    return (int) id & (SHARD_COUNT - 1);
  }

  public static boolean isMinted(long id) {
    int tag = getTag(id);
    return tag >= 1 && tag <= KINDS.length;
  }

  public static boolean isTemplated(long id) {
    return getTag(id) == TAG_TEMPLATED_IRI;
  }

  public static boolean isInline(long id) {
    int tag = getTag(id);
    return tag >= TAG_BOOLEAN && tag <= TAG_FLOAT;
  }

  /** Returns whether {@code id} has a meaning only in one query. */
  public static boolean isLocal(long id) {
    int tag = getTag(id);
    return tag >= TAG_COMPUTED_NUMBER && tag <= TAG_LOCAL;
  }

  public static boolean isComputedNumber(long id) {
    int tag = getTag(id);
    return tag >= TAG_COMPUTED_NUMBER && tag < TAG_LOCAL;
  }

  /** Returns a query-local ID. Like every other ID it reveals the kind of its term. */
  public static long createLocalId(TermKind kind, long index) {
    return createId(TAG_LOCAL, index << SHARD_BITS | kind.ordinal());
  }

  public static long getLocalIndex(long id) {
    return getCounter(id);
  }

  /** Returns the kind of the term, with no lookup. {@code id} must not be {@link #UNBOUND}. */
  public static TermKind getKind(long id) {
    int tag = getTag(id);
    return switch (tag) {
      case TAG_TEMPLATED_IRI -> TermKind.IRI;
      case TAG_BOOLEAN -> TermKind.OTHER;
      case TAG_DATE, TAG_DATE_TIME -> TermKind.TEMPORAL;
      case TAG_INTEGER, TAG_DERIVED_INTEGER, TAG_DECIMAL, TAG_DOUBLE, TAG_FLOAT -> TermKind.NUMERIC;
      case TAG_LOCAL -> KINDS[getShard(id)];
      default -> tag >= TAG_COMPUTED_NUMBER ? TermKind.NUMERIC : KINDS[tag - 1];
    };
  }

  public static boolean isIri(long id) {
    return id != UNBOUND && getKind(id) == TermKind.IRI;
  }

  public static boolean isBlank(long id) {
    return id != UNBOUND && getKind(id) == TermKind.BLANK;
  }

  public static boolean isLiteral(long id) {
    return id != UNBOUND && getKind(id).ordinal() >= TermKind.STRING.ordinal();
  }
}
