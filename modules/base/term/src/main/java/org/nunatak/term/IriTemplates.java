package org.nunatak.term;

/**
 * Splits IRIs such as {@code .../GO_0008150} into a template and a number.
 *
 * <p>To encode an IRI: {@link #findNumberStart}; if it is not negative, {@link #addTemplate}, get
 * that term's minted ID from shard 0, and call {@link #createId}. If that returns 0 the IRI is
 * minted as a whole, as it is after the cutoff ({@link #MIN_CUTOFF_INDEX}). The rule is part of the
 * disk format.
 */
public final class IriTemplates {
  /** Templates with a larger index are permanently "not templated". */
  public static final int MAX_TEMPLATE_COUNT = 1 << 18;

  /**
   * From this index on, a lexicon may have a marker among its templates. Later templates are then
   * permanently "not templated" for the IRIs with a {@link #hasShortNumber short number}.
   */
  public static final int MIN_CUTOFF_INDEX = 4096;

  private static final int MAX_SHORT_DIGIT_COUNT = 3;
  private static final int NUMBER_BITS = 40;
  private static final int MAX_DIGIT_COUNT = 12;
  private static final int MAX_PREFIX_LENGTH = 128;
  private static final int MAX_STEM_LENGTH = 20;
  private static final int MAX_STEM_SEPARATORS = 2;
  private static final int MAX_STEM_CASE_CHANGES = 2;

  private IriTemplates() {}

  /**
   * Returns the index at which the number of the term {@code data[start, end)} starts, or -1 if the
   * term has no template.
   *
   * <p>A prefix that is itself an identifier would create a template per IRI. So the prefix has no
   * digit, except for one in the host name (w3id.org), which excludes hashes, UUIDs, DOIs and
   * nested numbering; and its last segment, the stem, looks like a short type name.
   */
  public static int findNumberStart(byte[] data, int start, int end) {
    if (data[start] != TermBytes.IRI) {
      return -1;
    }
    int numberStart = end;
    while (Digits.isDigit(data[numberStart - 1])) {
      numberStart--;
    }
    if (numberStart == end
        || end - numberStart > MAX_DIGIT_COUNT
        || numberStart - start > MAX_PREFIX_LENGTH) {
      return -1;
    }
    int slashCount = 0;
    int digitCount = 0;
    int stemStart = start + 1;
    for (int index = start + 1; index < numberStart; index++) {
      byte value = data[index];
      if (Digits.isDigit(value)) {
        if (slashCount != 2 || ++digitCount > 1) {
          return -1;
        }
      } else if (value == '/' || value == '#' || value == ':' || value == '=') {
        slashCount += value == '/' ? 1 : 0;
        stemStart = index + 1;
      }
    }
    return isTypeName(data, stemStart, numberStart) ? numberStart : -1;
  }

  /** Returns whether an IRI has so few digits that they may be a random part of an accession. */
  public static boolean hasShortNumber(int numberStart, int end) {
    return end - numberStart <= MAX_SHORT_DIGIT_COUNT;
  }

  /** Adds the template of the IRI term {@code data[start, end)} and returns its index. */
  public static int addTemplate(
      TermBatchBuilder builder, byte[] data, int start, int numberStart, int end) {
    return builder
        .appendByte(TermBytes.TEMPLATE)
        .appendByte(getWidth(data, numberStart, end))
        .appendBytes(data, start + 1, numberStart)
        .finishTerm();
  }

  /** Returns the zero-padded width of the number {@code data[numberStart, end)}; 0 if unpadded. */
  public static int getWidth(byte[] data, int numberStart, int end) {
    return end - numberStart > 1 && data[numberStart] == '0' ? end - numberStart : 0;
  }

  /** Returns the IRI's ID from its template's minted ID, or 0 if that is "not templated". */
  public static long createId(long templateId, byte[] data, int numberStart, int end) {
    long templateIndex = TermIds.getCounter(templateId);
    if (templateIndex >= MAX_TEMPLATE_COUNT) {
      return TermIds.UNBOUND;
    }
    return TermIds.createId(
        TermIds.TAG_TEMPLATED_IRI,
        templateIndex << NUMBER_BITS | Digits.parseDigits(data, numberStart, end));
  }

  /** Returns the least ID of the IRIs of a template, which is the end of the previous one's. */
  public static long getFirstId(long templateIndex) {
    return TermIds.createId(TermIds.TAG_TEMPLATED_IRI, 0) + (templateIndex << NUMBER_BITS);
  }

  /** Returns the template index of the templated IRI {@code id}. */
  public static int getTemplateIndex(long id) {
    return (int) (TermIds.getPayload(id) >>> NUMBER_BITS);
  }

  /** Returns the minted ID of the template of the templated IRI {@code id}. */
  public static long getTemplateId(long id) {
    return TermIds.createMintedId(TermBytes.TEMPLATE, getTemplateIndex(id), 0);
  }

  /** Adds the templated IRI {@code id}, whose template term is {@code template[start, end)}. */
  public static int addIri(TermBatchBuilder builder, long id, byte[] template, int start, int end) {
    return builder
        .appendByte(TermBytes.IRI)
        .appendBytes(template, start + 2, end)
        .appendDigits(id & ((1L << NUMBER_BITS) - 1), template[start + 1])
        .finishTerm();
  }

  private static boolean isTypeName(byte[] data, int start, int end) {
    int separatorCount = 0;
    int caseChangeCount = 0;
    int hexLetterCount = 0;
    for (int index = start; index < end; index++) {
      byte value = data[index];
      int lowerCase = value | 0x20;
      if (value == '_' || value == '-' || value == '.') {
        separatorCount++;
      } else if (lowerCase < 'a' || lowerCase > 'z') {
        return false;
      } else if (value < 'a' && data[index - 1] >= 'a') {
        caseChangeCount++;
      }
      hexLetterCount += lowerCase >= 'a' && lowerCase <= 'f' ? 1 : 0;
    }
    return end - start <= MAX_STEM_LENGTH
        && separatorCount <= MAX_STEM_SEPARATORS
        && caseChangeCount <= MAX_STEM_CASE_CHANGES
        && (end - start <= 2 || hexLetterCount < end - start);
  }
}
