package org.nunatak.term;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.HashStream64;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Identifies a term that is too long to hold or to send.
 *
 * @param hash that of {@link TermBytes#computeHash}
 * @param digest the SHA-256 hash of the bytes after {@code typeByte}
 */
public record TermSignature(byte typeByte, long hash, byte[] digest) {
  /** Computes the signature of an IRI or a literal, whose type is known only after its text. */
  public static final class Builder {
    private final MessageDigest digest = createDigest();
    private final Map<Byte, HashStream64> hashesByType = new HashMap<>();
    private long byteCount = 1;

    public Builder() {
      Stream.concat(
              Stream.of(
                  TermBytes.IRI, TermBytes.STRING, TermBytes.LANGUAGE_STRING, TermBytes.TYPED),
              Arrays.stream(XsdType.values()).map(XsdType::getTypeByte))
          .forEach(type -> hashesByType.put(type, TermBytes.createHashStream().putByte(type)));
    }

    /** Appends bytes that follow the type byte. */
    public void appendBytes(byte[] data, int start, int end) {
      digest.update(data, start, end - start);
      hashesByType.values().forEach(hash -> hash.putBytes(data, start, end - start));
      byteCount += end - start;
    }

    /** Returns the length of the term so far, with its type byte. */
    public long getByteCount() {
      return byteCount;
    }

    public TermSignature build(byte typeByte) {
      return new TermSignature(
          typeByte, requireNonNull(hashesByType.get(typeByte)).getAsLong(), digest.digest());
    }
  }

  public int getShard() {
    return TermBytes.getShard(typeByte, hash);
  }

  public boolean matchesTerm(byte[] data, int start, int end) {
    if (data[start] != typeByte || TermBytes.computeHash(data, start, end) != hash) {
      return false;
    }
    MessageDigest actual = createDigest();
    actual.update(data, start + 1, end - start - 1);
    return Arrays.equals(actual.digest(), digest);
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException failure) {
      throw new IllegalStateException(failure);
    }
  }
}
