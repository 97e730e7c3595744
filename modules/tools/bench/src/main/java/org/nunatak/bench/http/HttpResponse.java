package org.nunatak.bench.http;

import java.nio.charset.StandardCharsets;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpMessage;
import org.jspecify.annotations.Nullable;

/** A complete HTTP response. */
public record HttpResponse(int status, HttpMessage head, byte[] body) {
  private static final int DESCRIPTION_BYTE_LIMIT = 300;

  public boolean isSuccessful() {
    return status / 100 == 2;
  }

  public @Nullable String findHeader(String name) {
    Header header = head.getFirstHeader(name);
    return header == null ? null : header.getValue();
  }

  /** Returns the status and the start of the body. */
  public String describe() {
    return "HTTP "
        + status
        + " "
        + new String(body, 0, Math.min(body.length, DESCRIPTION_BYTE_LIMIT), StandardCharsets.UTF_8)
            .strip();
  }
}
