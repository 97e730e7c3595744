package org.nunatak.admin.storage;

import com.google.common.primitives.Longs;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Objects in a bucket of S3-compatible storage that supports conditional writes. An object is
 * absent only if the storage answers {@code NoSuchKey}, since a gateway or a missing bucket also
 * gives the status 404.
 *
 * @param prefix empty, or ends in {@code /}
 * @param markerName see {@link StorageRoots#openStore(SharedLocation)}
 */
record S3Store(S3Client client, String bucket, String prefix, @Nullable String markerName)
    implements ObjectStore {
  private static final int NOT_FOUND = 404;
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  @Override
  public boolean createObject(String name, byte[] contents) {
    checkMarker();
    return sendRequest(() ->
        catchStatus(
                PRECONDITION_FAILED,
                () ->
                    client.putObject(
                        request -> request.bucket(bucket).key(toKey(name)).ifNoneMatch("*"),
                        RequestBody.fromBytes(contents)))
            .isPresent());
  }

  @Override
  public byte @Nullable [] readObject(String name) {
    return sendRead(() -> getObject(name, null).asByteArrayUnsafe()).orElse(null);
  }

  @Override
  public byte[] readRange(String name, long offset, int length) {
    return sendRead(() ->
            getRange(name, offset, length)
                .map(response -> selectRange(response, offset, length))
                .orElse(new byte[0]))
        .orElse(new byte[0]);
  }

  /** Uses {@code GET}, whose body proves that the headers with the size are complete. */
  @Override
  public long getSize(String name) {
    return sendRead(() -> getRange(name, 0, 1).map(this::getObjectSize).orElse(0L)).orElse(ABSENT);
  }

  /** A response to {@code HEAD} has no error code, so only {@code GET} can show an absence. */
  @Override
  public boolean hasObject(String name) {
    return isHeadSuccessful(name) || getSize(name) != ABSENT;
  }

  @Override
  public List<String> listNames(String directory) {
    String keyPrefix = toKey(directory);
    List<String> names = sendRequest(() -> listPages(keyPrefix));
    checkMarker();
    return names;
  }

  @Override
  public String toString() {
    return "s3://" + bucket + "/" + prefix;
  }

  private List<String> listPages(String keyPrefix) {
    List<String> names = new ArrayList<>();
    boolean isComplete = false;
    for (ListObjectsV2Response page :
        client.listObjectsV2Paginator(
            request -> request.bucket(bucket).prefix(keyPrefix).delimiter("/"))) {
      Stream.concat(
              page.contents().stream().map(S3Object::key),
              page.commonPrefixes().stream().map(CommonPrefix::prefix))
          .map(key -> key.substring(keyPrefix.length()).replaceFirst("(?<=.)/$", ""))
          // A console represents an empty directory by a key that equals the prefix.
          .filter(name -> !name.isEmpty())
          .forEach(names::add);
      isComplete = Boolean.FALSE.equals(page.isTruncated());
    }
    if (!isComplete) {
      throw createFailure("the listing of '%s' ended before its last page".formatted(keyPrefix));
    }
    return names;
  }

  private ResponseBytes<GetObjectResponse> getObject(String name, @Nullable String range) {
    return client.getObjectAsBytes(request -> request.bucket(bucket).key(toKey(name)).range(range));
  }

  /** Returns nothing if the object ends before {@code offset}. */
  private Optional<ResponseBytes<GetObjectResponse>> getRange(
      String name, long offset, int length) {
    return catchStatus(
        RANGE_NOT_SATISFIABLE,
        () -> getObject(name, "bytes=" + offset + "-" + (offset + length - 1)));
  }

  /** A server may ignore the range, and send the whole object without {@code Content-Range}. */
  private static byte[] selectRange(
      ResponseBytes<GetObjectResponse> response, long offset, int length) {
    byte[] body = response.asByteArrayUnsafe();
    return response.response().contentRange() != null
        ? body
        : Arrays.copyOfRange(
            body,
            (int) Math.min(offset, body.length),
            (int) Math.min(offset + length, body.length));
  }

  private long getObjectSize(ResponseBytes<GetObjectResponse> response) {
    String range = response.response().contentRange();
    if (range == null) {
      return response.asByteArrayUnsafe().length;
    }
    Long size = Longs.tryParse(range.substring(range.indexOf('/') + 1));
    if (size == null) {
      throw createFailure("Content-Range '%s' has no size".formatted(range));
    }
    return size;
  }

  private boolean isHeadSuccessful(String name) {
    return sendRequest(() ->
        catchStatus(
                NOT_FOUND,
                () -> client.headObject(request -> request.bucket(bucket).key(toKey(name))))
            .isPresent());
  }

  private void checkMarker() {
    if (markerName != null && !new S3Store(client, bucket, prefix, null).hasObject(markerName)) {
      throw SharedLocation.createMarkerFailure(this, markerName);
    }
  }

  private String toKey(String name) {
    return prefix + ObjectStore.checkName(name);
  }

  /** Returns nothing if the storage that has the marker lacks the object. */
  private <T> Optional<T> sendRead(Supplier<T> request) {
    return sendRequest(() -> {
      try {
        return Optional.of(request.get());
      } catch (NoSuchKeyException _) {
        checkMarker();
        return Optional.empty();
      }
    });
  }

  /** Returns nothing if the response has {@code expectedStatus}. */
  private static <T> Optional<T> catchStatus(int expectedStatus, Supplier<T> request) {
    try {
      return Optional.of(request.get());
    } catch (S3Exception response) {
      if (response.statusCode() != expectedStatus) {
        throw response;
      }
      return Optional.empty();
    }
  }

  private <T> T sendRequest(Supplier<T> request) {
    try {
      return request.get();
    } catch (SdkException | UncheckedIOException failure) {
      throw createFailure(String.valueOf(failure.getMessage()));
    }
  }

  private StoreException createFailure(String reason) {
    return new StoreException(
        StoreException.Code.UNAVAILABLE, "cannot access %s: %s".formatted(this, reason));
  }
}
