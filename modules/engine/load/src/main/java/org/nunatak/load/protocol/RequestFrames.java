package org.nunatak.load.protocol;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.StoreException;

/** The body of a request: a 4-byte length, the encoded request, and then any document bytes. */
public final class RequestFrames {
  private static final int MAX_REQUEST_BYTES = 64 << 20;

  private RequestFrames() {}

  public static <Q> void writeRequest(OutputStream output, RpcMethod<Q, ?> method, Q request)
      throws IOException {
    byte[] bytes = method.requestCodec().encode(request);
    output.write(
        ByteBuffer.allocate(Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes).array());
  }

  /** Returns the length of the encoded request without consuming it, or 0 if it is invalid. */
  public static int peekRequestLength(PushbackInputStream input) throws IOException {
    byte[] prefix = input.readNBytes(Integer.BYTES);
    input.unread(prefix);
    int length = decodeLength(prefix);
    return length < 0 || length > MAX_REQUEST_BYTES ? 0 : length;
  }

  private static int decodeLength(byte[] prefix) {
    return prefix.length == Integer.BYTES ? ByteBuffer.wrap(prefix).getInt() : -1;
  }

  public static <Q> Q readRequest(InputStream input, RpcMethod<Q, ?> method) throws IOException {
    int length = decodeLength(input.readNBytes(Integer.BYTES));
    if (length < 0 || length > MAX_REQUEST_BYTES) {
      throw createError(
          method, "its length is %d, expected 0 to %d".formatted(length, MAX_REQUEST_BYTES));
    }
    byte[] bytes = input.readNBytes(length);
    try {
      return method.requestCodec().decode(bytes);
    } catch (RuntimeException failure) {
      throw createError(method, failure.getMessage());
    }
  }

  public static <R> R decodeResponse(RpcMethod<?, R> method, byte[] bytes) {
    try {
      return method.responseCodec().decode(bytes);
    } catch (RuntimeException failure) {
      throw createError(method, failure.getMessage());
    }
  }

  private static StoreException createError(RpcMethod<?, ?> method, @Nullable String reason) {
    return new StoreException(
        StoreException.Code.INVALID_INPUT,
        "invalid load message '%s': %s; use the load command of the node's version"
            .formatted(method.name(), reason));
  }
}
