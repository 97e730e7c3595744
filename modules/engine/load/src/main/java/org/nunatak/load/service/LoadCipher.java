package org.nunatak.load.service;

import com.google.common.math.IntMath;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.function.Function;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;

/**
 * Encrypts the term IDs that a restricted user's loader passes from one node to another. An ID
 * would reveal whether its term is older than the load, and so occurs in a hidden graph. For other
 * users, each method returns its argument.
 */
final class LoadCipher {
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;
  private static final int MIN_PADDED_BYTES = 1 << 14;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final LoadUser user;
  private final Function<String, byte[]> keyDerivation;

  /** {@code keyDerivation} returns the secret key of a purpose, which is equal on all nodes. */
  LoadCipher(LoadUser user, Function<String, byte[]> keyDerivation) {
    this.user = user;
    this.keyDerivation = keyDerivation;
  }

  /** Equal IDs stay equal, and the default graph keeps its ID. */
  long[] encryptGraphIds(long... graphIds) {
    return transformGraphIds(Cipher.ENCRYPT_MODE, graphIds);
  }

  long[] decryptGraphIds(long... graphIds) {
    return transformGraphIds(Cipher.DECRYPT_MODE, graphIds);
  }

  /** Encrypts and authenticates {@code content}, and pads it to a power of two. */
  byte[] sealBytes(String purpose, byte[] content) {
    if (!user.isRestricted()) {
      return content;
    }
    int paddedLength = IntMath.ceilingPowerOfTwo(Math.max(MIN_PADDED_BYTES, content.length));
    byte[] padded =
        ByteBuffer.allocate(Integer.BYTES + paddedLength)
            .putInt(content.length)
            .put(content)
            .array();
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    try {
      return Bytes.concat(
          nonce, createSealCipher(Cipher.ENCRYPT_MODE, purpose, nonce).doFinal(padded));
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(failure);
    }
  }

  /**
   * Reverses {@link #sealBytes} of the same user and {@code purpose}.
   *
   * @param refusal the start of the error message for other bytes
   */
  byte[] unsealBytes(String purpose, byte[] sealed, String refusal) {
    if (!user.isRestricted()) {
      return sealed;
    }
    try {
      int start = Math.min(NONCE_BYTES, sealed.length);
      byte[] padded =
          createSealCipher(Cipher.DECRYPT_MODE, purpose, Arrays.copyOf(sealed, NONCE_BYTES))
              .doFinal(sealed, start, sealed.length - start);
      return Arrays.copyOfRange(padded, Integer.BYTES, Integer.BYTES + Ints.fromByteArray(padded));
    } catch (AEADBadTagException _) {
      throw new StoreException(
          StoreException.Code.FORBIDDEN,
          "%s for user %s in this cluster and its current history, with the current node certificate"
              .formatted(refusal, user.name()));
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(failure);
    }
  }

  private Cipher createSealCipher(int mode, String purpose, byte[] nonce)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode,
        new SecretKeySpec(keyDerivation.apply(purpose), "AES"),
        new GCMParameterSpec(TAG_BITS, nonce));
    return cipher;
  }

  private long[] transformGraphIds(int mode, long[] graphIds) {
    if (!user.isRestricted()) {
      return graphIds;
    }
    try {
      // Its block is one ID, so it is a keyed permutation of the IDs.
      Cipher cipher = Cipher.getInstance("Blowfish/ECB/NoPadding");
      cipher.init(mode, new SecretKeySpec(keyDerivation.apply("graphs"), "Blowfish"));
      long[] results = graphIds.clone();
      for (int index = 0; index < results.length; index++) {
        if (results[index] != IndexOrder.DEFAULT_GRAPH) {
          results[index] = Longs.fromByteArray(cipher.doFinal(Longs.toByteArray(results[index])));
        }
      }
      return results;
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(failure);
    }
  }
}
