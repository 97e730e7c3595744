package org.nunatak.server.http;

import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import java.util.List;

/** Refuses requests whose headers would make the node read other input than the client sent. */
final class RequestFraming {
  private static final List<CharSequence> SINGLE_VALUED_HEADERS =
      List.of(
          HttpHeaders.CONTENT_TYPE,
          HttpHeaders.CONTENT_ENCODING,
          HttpHeaders.TRANSFER_ENCODING,
          HttpHeaders.createOptimized("idempotency-key"));

  /** Ignoring one of these would apply a write that the client meant to restrict. */
  private static final List<CharSequence> UNSUPPORTED_WRITE_HEADERS =
      List.of(
          HttpHeaders.CONTENT_RANGE,
          HttpHeaders.IF_MATCH,
          HttpHeaders.IF_NONE_MATCH,
          HttpHeaders.createOptimized("if-unmodified-since"),
          HttpHeaders.createOptimized("x-http-method-override"));

  private RequestFraming() {}

  static void checkHeaders(HttpServerRequest request) {
    MultiMap headers = request.headers();
    String transferCoding = headers.get(HttpHeaders.TRANSFER_ENCODING);
    if (transferCoding != null
        && (!transferCoding.equalsIgnoreCase("chunked")
            || request.version() == HttpVersion.HTTP_1_0)) {
      throw new HttpException(
          400, "Transfer-Encoding is '" + transferCoding + "', expected chunked, in HTTP/1.1");
    }
    if (request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD)) {
      return;
    }
    for (CharSequence name : SINGLE_VALUED_HEADERS) {
      if (headers.getAll(name).size() > 1) {
        throw new HttpException(400, "header " + name + " is repeated, expected at most once");
      }
    }
    for (CharSequence name : UNSUPPORTED_WRITE_HEADERS) {
      if (headers.contains(name)) {
        throw new HttpException(
            400, "header %s is not supported with %s".formatted(name, request.method()));
      }
    }
  }

  /** Without either header a body is empty by definition, whatever bytes follow the headers. */
  static void requireBodyLength(HttpServerRequest request) {
    if (!request.headers().contains(HttpHeaders.CONTENT_LENGTH)
        && !request.headers().contains(HttpHeaders.TRANSFER_ENCODING)) {
      throw new HttpException(
          411, "the request has no Content-Length and no Transfer-Encoding, expected one of them");
    }
  }

  /** Returns the declared length of the body, or -1 if it is chunked. */
  static long getContentLength(HttpServerRequest request) {
    if (request.headers().contains(HttpHeaders.TRANSFER_ENCODING)) {
      return -1;
    }
    String header = request.getHeader(HttpHeaders.CONTENT_LENGTH);
    return header == null ? 0 : Long.parseLong(header);
  }
}
