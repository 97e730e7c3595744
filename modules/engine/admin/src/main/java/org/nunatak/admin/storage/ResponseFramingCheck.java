package org.nunatak.admin.storage;

import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.utils.IoUtils;

/**
 * Repeats a {@code GET} whose successful response does not say where its body ends. HTTP clients
 * take a closed connection for the end of the headers, and then for the end of an empty body.
 */
final class ResponseFramingCheck implements ExecutionInterceptor {
  @Override
  public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
    SdkHttpResponse response = context.httpResponse();
    boolean isFramed =
        response
                .firstMatchingHeader("Content-Length")
                .filter(length -> length.matches("\\d+"))
                .isPresent()
            || response
                .firstMatchingHeader("Transfer-Encoding")
                .filter("chunked"::equalsIgnoreCase)
                .isPresent();
    if (context.httpRequest().method() == SdkHttpMethod.GET
        && response.isSuccessful()
        && !isFramed) {
      context.responseBody().ifPresent(body -> IoUtils.closeQuietlyV2(body, null));
      throw RetryableException.create(
          "the response has neither Content-Length nor chunks, so it may be incomplete");
    }
  }
}
