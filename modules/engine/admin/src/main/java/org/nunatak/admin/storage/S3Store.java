package org.nunatak.admin.storage;

import com.google.common.primitives.Longs;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.SdkPlugin;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.CopyObjectResult;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Objects in a bucket of S3-compatible storage that supports conditional writes. An object is
 * absent only if the storage answers {@code NoSuchKey}, since a gateway or a missing bucket also
 * gives the status 404. Likewise, the status 200 without an entity tag proves no object.
 *
 * @param prefix empty, or ends in {@code /}
 * @param markerName see {@link StorageRoots#openStore(SharedLocation)}
 */
record S3Store(S3Client client, String bucket, String prefix, @Nullable String markerName)
    implements SharedStore {
  private static final int NOT_FOUND = 404;
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  /** Those of a feature that the server lacks, or that the bucket's policy denies. */
  private static final Set<Integer> REFUSAL_STATUSES = Set.of(400, 403, 405, 501);

  /** These have one of those statuses too, but say nothing about the feature. */
  private static final Set<String> TRANSIENT_ERROR_CODES =
      Set.of(
          "BadDigest",
          "ExpiredToken",
          "IncompleteBody",
          "InvalidAccessKeyId",
          "InvalidToken",
          "RequestTimeout",
          "RequestTimeTooSkewed",
          "SignatureDoesNotMatch",
          "TokenRefreshRequired");

  private static final String OTHER_ENTITY_TAG = '"' + "0".repeat(32) + '"';

  /** That of the standard retry strategy of the SDK. */
  private static final int MAXIMUM_ATTEMPT_COUNT = 3;

  private static final SdkPlugin NO_RETRY_PLUGIN =
      client ->
          client.overrideConfiguration(
              configuration -> configuration.retryStrategy(AwsRetryStrategy.doNotRetry()));

  @Override
  public boolean createObject(String name, byte[] contents) {
    return putIfAbsent(name, contents).isPresent();
  }

  /** A server may refuse {@code If-Match}, or ignore that header and overwrite. */
  @Override
  public boolean probeDependentWrites(String namePrefix) {
    String name = namePrefix + UUID.randomUUID();
    return runProbe(() -> {
      String entityTag =
          putIfAbsent(name, new byte[0])
              .orElseThrow(() -> createFailure("the response for %s was lost".formatted(name)))
              .eTag();
      return entityTag != null
          && !putIfMatch(name + "-absent", entityTag, new byte[0])
          && !putIfMatch(name, OTHER_ENTITY_TAG, new byte[0])
          && putIfMatch(name, entityTag, new byte[0]);
    })
        && probeCopies(namePrefix);
  }

  /** A server may refuse a copy, or ignore its source and store an empty object. */
  @Override
  public boolean probeCopies(String namePrefix) {
    String name = namePrefix + UUID.randomUUID();
    byte[] contents = {'\n'};
    createObject(name, contents);
    return runProbe(() -> {
      copyIfAbsent(name, name + "-copy");
      return Arrays.equals(readObject(name + "-copy"), contents);
    });
  }

  /** Returns false if the server refuses a request of {@code probe}. */
  private boolean runProbe(BooleanSupplier probe) {
    return sendRequest(() -> {
      try {
        return probe.getAsBoolean();
      } catch (S3Exception response) {
        if (!isRefusal(response)) {
          throw response;
        }
        return false;
      }
    });
  }

  private static boolean isRefusal(S3Exception response) {
    String errorCode =
        response.awsErrorDetails() == null ? null : response.awsErrorDetails().errorCode();
    return REFUSAL_STATUSES.contains(response.statusCode())
        && (errorCode == null || !TRANSIENT_ERROR_CODES.contains(errorCode));
  }

  @Override
  public boolean createOverPlaceholder(
      String name,
      Supplier<byte[]> placeholderFactory,
      Predicate<byte[]> isOwnPlaceholder,
      byte[] contents) {
    Optional<String> createdTag =
        retryUniqueWrite(() -> putOnceIfAbsent(name, placeholderFactory.get()))
            .map(PutObjectResponse::eTag);
    if (createdTag.isPresent() && replacePlaceholder(name, createdTag, contents)) {
      return true;
    }
    // The placeholder is of an earlier attempt, or its response ended within the ETag header.
    Optional<String> storedTag =
        sendRead(() -> getRange(name, 0, placeholderFactory.get().length + 1))
            .flatMap(response -> response)
            .filter(response -> isOwnPlaceholder.test(response.asByteArrayUnsafe()))
            .map(response -> response.response().eTag());
    return replacePlaceholder(name, storedTag, contents);
  }

  private boolean replacePlaceholder(String name, Optional<String> entityTag, byte[] contents) {
    // If the location is emptied after this check, the placeholder is deleted with it.
    checkMarker();
    return entityTag.isPresent() && sendRequest(() -> putIfMatch(name, entityTag.get(), contents));
  }

  @Override
  public boolean createThroughCopy(String name, String sourceName, byte[] contents) {
    if (hasObject(name)) {
      return false;
    }
    String uniqueSourceName =
        retryUniqueWrite(() -> {
          String uniqueName =
              new StringBuilder(sourceName)
                  .insert(sourceName.lastIndexOf('/') + 1, UUID.randomUUID() + "-")
                  .toString();
          // The name is new, so an existing object has these contents.
          var _ = putOnceIfAbsent(uniqueName, contents);
          return uniqueName;
        });
    // If the location is emptied after this check, the source is deleted with it.
    checkMarker();
    return sendRequest(() -> copyIfAbsent(uniqueSourceName, name));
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
    return listNamesAfter(directory, "");
  }

  @Override
  public List<String> listNamesAfter(String directory, String startName) {
    String keyPrefix = toKey(directory);
    List<String> names =
        sendRequest(
                () -> listPages(keyPrefix, "/", startName.isEmpty() ? null : keyPrefix + startName))
            .stream()
            .flatMap(page ->
                Stream.concat(
                    page.contents().stream().map(S3Object::key),
                    page.commonPrefixes().stream().map(CommonPrefix::prefix)))
            .map(key -> key.substring(keyPrefix.length()).replaceFirst("(?<=.)/$", ""))
            // A console represents an empty directory by a key that equals the prefix.
            .filter(name -> name.compareTo(startName) > 0)
            .toList();
    checkMarker();
    return names;
  }

  @Override
  public List<ObjectInfo> listObjects(String path) {
    return sendRequest(() -> listPages(toKey(path), null, null)).stream()
        .flatMap(page -> page.contents().stream())
        .map(object ->
            new ObjectInfo(
                object.key().substring(prefix.length()),
                object.size(),
                object.eTag() + " " + object.lastModified()))
        .filter(object ->
            path.isEmpty() || object.name().equals(path) || object.name().startsWith(path + "/"))
        // A console represents an empty directory by a key that ends in a slash.
        .filter(object ->
            !object.name().isEmpty()
                && !object.name().endsWith("/")
                && !SharedStore.isHidden(object.name()))
        .toList();
  }

  @Override
  public String toString() {
    return "s3://" + bucket + "/" + prefix;
  }

  /** Returns nothing if the object exists. */
  private Optional<PutObjectResponse> putIfAbsent(String name, byte[] contents) {
    checkMarker();
    return sendRequest(() -> putObject(name, contents, request -> request.ifNoneMatch("*")));
  }

  /** Like {@link #putIfAbsent}, but sends one request, without the retries of the SDK. */
  private Optional<PutObjectResponse> putOnceIfAbsent(String name, byte[] contents) {
    return putObject(
        name,
        contents,
        request ->
            request
                .ifNoneMatch("*")
                .overrideConfiguration(configuration -> configuration.addPlugin(NO_RETRY_PLUGIN)));
  }

  /**
   * Retries the write of an object on which a later request depends. Each call of {@code write}
   * must send another name or other contents: a delayed duplicate would restore the object after
   * the location was emptied, and the dependent request would then succeed.
   */
  private <T> T retryUniqueWrite(Supplier<T> write) {
    for (int attemptCount = 1; ; attemptCount++) {
      checkMarker();
      try {
        return sendRequest(write);
      } catch (StoreException failure) {
        if (attemptCount == MAXIMUM_ATTEMPT_COUNT) {
          throw failure;
        }
      }
    }
  }

  /** Returns false if the object is absent, or has another entity tag. */
  private boolean putIfMatch(String name, String entityTag, byte[] contents) {
    try {
      return putObject(name, contents, request -> request.ifMatch(entityTag)).isPresent();
    } catch (NoSuchKeyException _) {
      return false;
    }
  }

  /** Returns nothing if {@code condition} fails. */
  private Optional<PutObjectResponse> putObject(
      String name, byte[] contents, Consumer<PutObjectRequest.Builder> condition) {
    // A bucket with an Object Lock retention requires a checksum, and every server knows this one.
    String checksum = Md5Utils.md5AsBase64(contents);
    Optional<PutObjectResponse> response =
        catchStatus(
            PRECONDITION_FAILED,
            () ->
                client.putObject(
                    request ->
                        condition.accept(
                            request.bucket(bucket).key(toKey(name)).contentMD5(checksum)),
                    RequestBody.fromBytes(contents)));
    if (response.isPresent() && response.get().eTag() == null && getSize(name) != contents.length) {
      throw createFailure("the write of %s returned no ETag, and was not stored".formatted(name));
    }
    return response;
  }

  /** Returns false if the object exists, unless the server lacks conditional copies. */
  private boolean copyIfAbsent(String sourceName, String name) {
    try {
      copyObject(sourceName, name, "*");
    } catch (S3Exception response) {
      if (response.statusCode() != PRECONDITION_FAILED && !isRefusal(response)) {
        throw response;
      }
      if (hasObject(name)) {
        return false;
      }
      copyObject(sourceName, name, null);
    }
    return true;
  }

  /** S3 sends the status 200 before it copies, so only the body or the object proves the copy. */
  private void copyObject(String sourceName, String name, @Nullable String ifNoneMatch) {
    CopyObjectResult result =
        client
            .copyObject(request ->
                request
                    .sourceBucket(bucket)
                    .sourceKey(toKey(sourceName))
                    .destinationBucket(bucket)
                    .destinationKey(toKey(name))
                    .ifNoneMatch(ifNoneMatch))
            .copyObjectResult();
    if ((result == null || result.eTag() == null) && !hasObject(name)) {
      throw createFailure("the copy to %s returned no ETag, and was not stored".formatted(name));
    }
  }

  private List<ListObjectsV2Response> listPages(
      String keyPrefix, @Nullable String delimiter, @Nullable String startAfter) {
    List<ListObjectsV2Response> pages =
        client
            .listObjectsV2Paginator(request ->
                request
                    .bucket(bucket)
                    .prefix(keyPrefix)
                    .delimiter(delimiter)
                    .startAfter(startAfter))
            .stream()
            .toList();
    if (pages.isEmpty() || !Boolean.FALSE.equals(pages.getLast().isTruncated())) {
      throw createFailure("the listing of '%s' ended before its last page".formatted(keyPrefix));
    }
    return pages;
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
            .map(HeadObjectResponse::eTag)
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
