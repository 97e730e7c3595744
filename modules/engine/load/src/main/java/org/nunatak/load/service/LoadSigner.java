package org.nunatak.load.service;

import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.function.Supplier;
import org.nunatak.load.protocol.LoadMethods.GroupLoad;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.Timeline;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.StoreException;

/**
 * Binds a load to a restricted user and that user's write grants. Any node resumes the load that a
 * loader reports, so without this a user could abort or publish the load of another.
 *
 * <p>Load IDs and term IDs have another meaning in another cluster, or after a rollback, although
 * the secret may be the same. So signatures and keys also depend on the {@link History}.
 */
final class LoadSigner {
  record History(long clusterId, Timeline timeline) {}

  record SignedContent(
      long clusterId, long loadTimestamp, String user, GraphScope writableGraphs) {}

  record KeyName(long clusterId, String user, String purpose) {}

  private static final Codec<SignedContent> CODEC = Codecs.of(SignedContent.class);
  private static final Codec<KeyName> KEY_CODEC = Codecs.of(KeyName.class);

  private final HashFunction hmac;
  private final Supplier<History> historySupplier;

  LoadSigner(byte[] secret, Supplier<History> historySupplier) {
    this.historySupplier = historySupplier;
    hmac = Hashing.hmacSha256(Hashing.sha256().hashBytes(secret).asBytes());
  }

  String signLoad(long loadId, String user, GraphScope writableGraphs) {
    History history = historySupplier.get();
    long loadTimestamp = history.timeline().toTimestamp(loadId);
    if (writableGraphs.includesAll()) {
      // Such users may share a load, which also outlasts a change of the secret.
      return Long.toString(loadTimestamp);
    }
    SignedContent content =
        new SignedContent(history.clusterId(), loadTimestamp, user, writableGraphs);
    return hashContent("load", CODEC.encode(content)).toString();
  }

  void checkLoad(GroupLoad load, LoadUser user) {
    String expected = signLoad(load.loadId(), user.name(), user.access().writable());
    if (user.isRestricted() && !isEqual(expected, load.signature())) {
      throw new StoreException(
          StoreException.Code.FORBIDDEN,
          "this load was not begun for user %s with the current write grants and node certificate"
              .formatted(user.name()));
    }
    if (!load.signature().isEmpty() && !isEqual(expected, load.signature())) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "this load was begun with other write grants, or in a history that a restore, a recovery or a start from other data directories has abandoned");
    }
  }

  LoadEnvelopes createEnvelopes(LoadUser user) {
    return new LoadEnvelopes(
        user,
        new LoadCipher(user, purpose -> deriveKey(user, purpose)),
        () -> historySupplier.get().timeline());
  }

  private byte[] deriveKey(LoadUser user, String purpose) {
    KeyName name = new KeyName(historySupplier.get().clusterId(), user.name(), purpose);
    return hashContent("key", KEY_CODEC.encode(name)).asBytes();
  }

  /** {@code type} keeps the signature of one kind of content from being valid for another. */
  private HashCode hashContent(String type, byte[] content) {
    return hmac.newHasher().putString(type, StandardCharsets.UTF_8).putBytes(content).hash();
  }

  private static boolean isEqual(String expected, String signature) {
    return MessageDigest.isEqual(
        expected.getBytes(StandardCharsets.UTF_8), signature.getBytes(StandardCharsets.UTF_8));
  }
}
