package org.nunatak.protocol;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.ByteChunks;
import org.nunatak.runtime.ByteReader;
import org.nunatak.runtime.ByteWriter;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.StoreException;

/** The request of a {@link ChangeMethod}. */
public record ChangeRequest<Q>(Header header, Q arguments) {

  /**
   * Identifies a request in all of its attempts, like the same components of a {@link Submission}.
   */
  public record Header(
      TransactionId id,
      long firstAttemptPosition,
      long senderTerm,
      ClusterJob.@Nullable Fence fence) {}

  /** Encodes the header and the arguments after a prefix. */
  record RequestCodec<Q>(Codec<Q> argumentCodec) implements Codec<ChangeRequest<Q>> {
    /** Neither a minimal varint nor a presence byte, with which all encoded arguments start. */
    private static final byte[] HEADER_PREFIX = {(byte) 0x80, 0};

    private static final Codec<Header> HEADER_CODEC = Codecs.of(Header.class);

    @Override
    public byte[] encode(ChangeRequest<Q> request) {
      return encodeChunks(request, Integer.MAX_VALUE).toByteArray();
    }

    @Override
    public ByteChunks encodeChunks(ChangeRequest<Q> request, int version) {
      ByteChunks arguments = argumentCodec.encodeChunks(request.arguments, version);

      ByteWriter output = new ByteWriter(arguments.getByteCount());
      output.writeBytes(HEADER_CODEC.encode(request.header));
      output.writeBytes(arguments.toByteArray());
      return ByteChunks.of(Bytes.concat(HEADER_PREFIX, output.toByteArray()));
    }

    @Override
    public ChangeRequest<Q> decode(byte[] bytes) {
      if (Arrays.mismatch(bytes, HEADER_PREFIX) < HEADER_PREFIX.length) {
        // A node of release 0.5.0 omits the header until it has learned the cluster version.
        throw new StoreException(StoreException.Code.UNAVAILABLE, "the request has no header");
      }
      ByteReader input =
          new ByteReader(Arrays.copyOfRange(bytes, HEADER_PREFIX.length, bytes.length));
      return new ChangeRequest<>(
          HEADER_CODEC.decode(input.readBytes()), argumentCodec.decode(input.readBytes()));
    }
  }
}
