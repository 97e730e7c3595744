package org.nunatak.load.service;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import org.nunatak.load.protocol.LoadMethods.GroupLoad;
import org.nunatak.protocol.GraphScope;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.StoreException;

/**
 * Binds a load to a restricted user and that user's write grants. Any node resumes the load that a
 * loader reports, so without this a user could abort or publish the load of another.
 */
public final class LoadSigner {
  record SignedContent(long loadId, String user, GraphScope writableGraphs) {}

  private static final Codec<SignedContent> CODEC = Codecs.of(SignedContent.class);

  private final HashFunction hmac;

  /** {@code secret} must be equal on all nodes, and unknown to restricted users. */
  public LoadSigner(byte[] secret) {
    hmac = Hashing.hmacSha256(Hashing.sha256().hashBytes(secret).asBytes());
  }

  String signLoad(long loadId, String user, GraphScope writableGraphs) {
    return writableGraphs.includesAll()
        ? ""
        : hmac.hashBytes(CODEC.encode(new SignedContent(loadId, user, writableGraphs))).toString();
  }

  void checkLoad(GroupLoad load, LoadUser user) {
    String expected = signLoad(load.loadId(), user.name(), user.access().writable());
    if (user.isRestricted()
        && !MessageDigest.isEqual(
            expected.getBytes(StandardCharsets.UTF_8),
            load.signature().getBytes(StandardCharsets.UTF_8))) {
      throw new StoreException(
          StoreException.Code.FORBIDDEN,
          "this load was not begun for user %s with the current write grants and node certificate"
              .formatted(user.name()));
    }
  }
}
