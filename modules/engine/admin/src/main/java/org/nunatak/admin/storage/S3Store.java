package org.nunatak.admin.storage;

import com.google.common.primitives.Ints;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Objects in a bucket of S3-compatible storage that supports conditional writes.
 *
 * @param prefix empty, or ends in {@code /}
 */
record S3Store(S3Client client, String bucket, String prefix) implements ObjectStore {
  private static final int NOT_FOUND = 404;
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  @Override
  public boolean createObject(String name, byte[] contents) {
    return sendRequest(
            () ->
                client.putObject(
                    request -> request.bucket(bucket).key(toKey(name)).ifNoneMatch("*"),
                    RequestBody.fromBytes(contents)),
            PRECONDITION_FAILED)
        .isPresent();
  }

  @Override
  public byte @Nullable [] readObject(String name) {
    return sendRequest(
            () ->
                client
                    .getObjectAsBytes(request -> request.bucket(bucket).key(toKey(name)))
                    .asByteArrayUnsafe(),
            NOT_FOUND)
        .orElse(null);
  }

  @Override
  public byte[] readRange(String name, long offset, int length) {
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    return sendRequest(
            () ->
                client
                    .getObjectAsBytes(
                        request -> request.bucket(bucket).key(toKey(name)).range(range))
                    .asByteArrayUnsafe(),
            NOT_FOUND,
            RANGE_NOT_SATISFIABLE)
        .orElse(new byte[0]);
  }

  @Override
  public long getSize(String name) {
    return sendRequest(
            () ->
                client
                    .headObject(request -> request.bucket(bucket).key(toKey(name)))
                    .contentLength(),
            NOT_FOUND)
        .orElse(ABSENT);
  }

  @Override
  public List<String> listNames(String directory) {
    String keyPrefix = toKey(directory);
    return sendRequest(() ->
            client
                .listObjectsV2Paginator(
                    request -> request.bucket(bucket).prefix(keyPrefix).delimiter("/"))
                .contents()
                .stream()
                .map(object -> object.key().substring(keyPrefix.length()))
                .toList())
        .orElseThrow();
  }

  @Override
  public String toString() {
    return "s3://" + bucket + "/" + prefix;
  }

  private String toKey(String name) {
    return prefix + ObjectStore.checkName(name);
  }

  /** Returns nothing if the response has one of {@code expectedStatuses}. */
  private <T> Optional<T> sendRequest(Supplier<T> request, int... expectedStatuses) {
    try {
      return Optional.of(request.get());
    } catch (SdkException | UncheckedIOException failure) {
      if (failure instanceof S3Exception response
          && Ints.contains(expectedStatuses, response.statusCode())) {
        return Optional.empty();
      }
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "cannot access %s: %s".formatted(this, failure.getMessage()));
    }
  }
}
