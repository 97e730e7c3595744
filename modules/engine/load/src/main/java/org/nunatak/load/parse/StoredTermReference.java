package org.nunatak.load.parse;

import java.nio.ByteBuffer;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermSignature;

/**
 * Stands in a parsed batch for a stored term above {@link ParseLimits#MAX_TERM_BYTES}: {@link
 * #TYPE_BYTE}, and then the term's ID.
 */
public final class StoredTermReference {
  /** No term starts with this byte. */
  public static final byte TYPE_BYTE = 0;

  /** Returns the ID of a term, or 0 if the cluster lacks it. Blocks. */
  @FunctionalInterface
  public interface Finder {
    long findId(TermSignature signature);
  }

  private StoredTermReference() {}

  public static long readId(byte[] data, int start) {
    return ByteBuffer.wrap(data).getLong(start + 1);
  }

  static void addReference(TermBatchBuilder terms, long id) {
    byte[] reference = ByteBuffer.allocate(1 + Long.BYTES).put(TYPE_BYTE).putLong(id).array();
    terms.addTerm(reference, 0, reference.length);
  }
}
