package org.nunatak.server.http;

/** A refusal that belongs to HTTP itself, such as 404 or 415, rather than to the store. */
public final class HttpException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int status;

  public HttpException(int status, String message) {
    super(message, null, false, false);
    this.status = status;
  }

  public int getStatus() {
    return status;
  }
}
