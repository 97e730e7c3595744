package org.nunatak.server.http;

/** A refusal that belongs to HTTP itself, such as 404 or 415, rather than to the store. */
public final class HttpException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int status;
  private final String mediaType;

  public HttpException(int status, String message) {
    this(status, message, "text/plain");
  }

  HttpException(int status, String message, String mediaType) {
    super(message, null, false, false);
    this.status = status;
    this.mediaType = mediaType;
  }

  public int getStatus() {
    return status;
  }

  /** Returns the media type of the message. */
  String getMediaType() {
    return mediaType;
  }
}
