package org.nunatak.server.http;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.nunatak.runtime.StoreException;

/** Decompresses a request body, and refuses the request with 400 if the data is not valid gzip. */
final class GzipRequestBody extends GZIPInputStream {
  private static final int BUFFER_BYTES = 64 << 10;

  private GzipRequestBody(InputStream body) throws IOException {
    super(body, BUFFER_BYTES);
  }

  static InputStream openStream(InputStream body) throws IOException {
    try {
      return new GzipRequestBody(body);
    } catch (ZipException | EOFException e) {
      throw createInvalidBodyException(e);
    }
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    try {
      return super.read(target, offset, length);
    } catch (ZipException | EOFException e) {
      throw createInvalidBodyException(e);
    }
  }

  private static StoreException createInvalidBodyException(IOException cause) {
    return new StoreException(
        StoreException.Code.INVALID_INPUT,
        "the request body is not valid gzip: "
            + Objects.requireNonNullElse(cause.getMessage(), "it is truncated"));
  }
}
