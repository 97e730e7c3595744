package org.nunatak.load.service;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.bulk.BulkCommits.Receipt;
import org.nunatak.gateway.bulk.BulkCommits.RetractionCheck;
import org.nunatak.load.protocol.LoadMethods.GroupLoad;
import org.nunatak.load.protocol.LoadMethods.SignedQuads;
import org.nunatak.load.protocol.LoadMethods.StagedData;
import org.nunatak.protocol.GraphScope;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;

/**
 * Binds a load to a restricted user and that user's write grants. Any node resumes the load that a
 * loader reports, so without this a user could abort or publish the load of another.
 */
public final class LoadSigner {
  record SignedContent(long loadId, String user, GraphScope writableGraphs) {}

  record UserQuads(String user, long[] quads) {}

  record StagedContent(GroupLoad load, List<Receipt> receipts, @Nullable RetractionCheck check) {}

  private static final Codec<StagedContent> STAGED_CODEC = Codecs.of(StagedContent.class);
  private static final Codec<SignedContent> CODEC = Codecs.of(SignedContent.class);
  private static final Codec<UserQuads> QUAD_CODEC = Codecs.of(UserQuads.class);
  private static final int BATCH_LENGTH = IndexOrder.COLUMN_COUNT << 14;

  private final HashFunction hmac;

  /** {@code secret} must be equal on all nodes, and unknown to restricted users. */
  public LoadSigner(byte[] secret) {
    hmac = Hashing.hmacSha256(Hashing.sha256().hashBytes(secret).asBytes());
  }

  String signLoad(long loadId, String user, GraphScope writableGraphs) {
    return writableGraphs.includesAll()
        ? ""
        : signContent("load", CODEC.encode(new SignedContent(loadId, user, writableGraphs)));
  }

  void checkLoad(GroupLoad load, LoadUser user) {
    String expected = signLoad(load.loadId(), user.name(), user.access().writable());
    if (user.isRestricted() && !isEqual(expected, load.signature())) {
      throw new StoreException(
          StoreException.Code.FORBIDDEN,
          "this load was not begun for user %s with the current write grants and node certificate"
              .formatted(user.name()));
    }
  }

  StagedData signStagedData(StagedData data, GroupLoad load, LoadUser user) {
    StagedContent content = new StagedContent(load, data.receipts(), data.check());
    return user.isRestricted()
        ? new StagedData(
            data.receipts(), data.check(), signContent("staged", STAGED_CODEC.encode(content)))
        : data;
  }

  /**
   * With receipts of its own choice, a user could publish only some index orders. Without the
   * check, its retractions would never conflict.
   */
  void checkStagedData(StagedData data, @Nullable GroupLoad load, LoadUser user) {
    if (user.isRestricted()
        && (load == null
            || !isEqual(signStagedData(data, load, user).signature(), data.signature()))) {
      throw new StoreException(
          StoreException.Code.FORBIDDEN,
          "these segments were not staged in this load for user %s with the current node certificate"
              .formatted(user.name()));
    }
  }

  /** Returns {@code quads} in batches that fit a request. */
  List<SignedQuads> signQuads(long[] quads, LoadUser user) {
    List<SignedQuads> batches = new ArrayList<>();
    for (int start = 0; start < quads.length; start += BATCH_LENGTH) {
      long[] batch = Arrays.copyOfRange(quads, start, Math.min(quads.length, start + BATCH_LENGTH));
      batches.add(new SignedQuads(batch, computeSignature(batch, user)));
    }
    return batches;
  }

  /** With quads of its own choice, a user could store any term ID, and then read that term. */
  void checkQuads(SignedQuads batch, LoadUser user) {
    if (!isEqual(computeSignature(batch.quads(), user), batch.signature())) {
      throw new StoreException(
          StoreException.Code.FORBIDDEN,
          "these statements were not parsed for user %s with the current node certificate"
              .formatted(user.name()));
    }
  }

  private String computeSignature(long[] quads, LoadUser user) {
    return user.isRestricted()
        ? signContent("quads", QUAD_CODEC.encode(new UserQuads(user.name(), quads)))
        : "";
  }

  /** {@code type} keeps the signature of one kind of content from being valid for another. */
  private String signContent(String type, byte[] content) {
    return hmac.newHasher()
        .putString(type, StandardCharsets.UTF_8)
        .putBytes(content)
        .hash()
        .toString();
  }

  private static boolean isEqual(String expected, String signature) {
    return MessageDigest.isEqual(
        expected.getBytes(StandardCharsets.UTF_8), signature.getBytes(StandardCharsets.UTF_8));
  }
}
