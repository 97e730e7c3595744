package org.nunatak.admin.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import software.amazon.awssdk.services.s3.S3Client;

/** Opens the locations within the roots of this node's settings, and no others. Thread-safe. */
public final class StorageRoots implements AutoCloseable {
  public static final String S3_SCHEME = "s3://";

  private final List<String> roots;
  private final @Nullable S3Settings s3Settings;
  private @Nullable S3Client s3Client;

  /** Takes absolute paths and {@code s3://BUCKET[/PREFIX]}, and accesses none of them. */
  public StorageRoots(List<String> roots, @Nullable S3Settings s3Settings) {
    for (String root : roots) {
      checkArgument(
          root.startsWith("/") || root.matches("s3://[^/]+(/.*)?"),
          "backup-roots has '%s', expected an absolute path or s3://BUCKET[/PREFIX]",
          root);
      checkArgument(
          root.startsWith("/") || s3Settings != null,
          "backup-roots has '%s', which needs s3-endpoint and s3-credentials",
          root);
    }
    this.roots = roots.stream().map(StorageRoots::appendSlash).toList();
    this.s3Settings = s3Settings;
  }

  /** Returns whether {@code location} starts with one of the roots. */
  public boolean containsLocation(String location) {
    return roots.stream().anyMatch(appendSlash(location)::startsWith);
  }

  /** Opens whatever storage is at {@code location} during each operation. */
  public SharedStore openStore(String location) {
    return openStore(location, null);
  }

  /**
   * Opens the storage that has the marker. This method and each operation fail with {@code
   * UNAVAILABLE} rather than write to another storage, or take its lack of an object for an
   * absence.
   */
  public ObjectStore openStore(SharedLocation shared) {
    ObjectStore store;
    try {
      store = openStore(shared.location(), shared.markerName());
    } catch (StoreException refusal) {
      // Another node has accepted the location, so the settings of this one are at fault.
      throw new StoreException(
          StoreException.Code.UNAVAILABLE, String.valueOf(refusal.getMessage()));
    }
    if (!store.hasObject(shared.markerName())) {
      throw SharedLocation.createMarkerFailure(store, shared.markerName());
    }
    return store;
  }

  private SharedStore openStore(String location, @Nullable String markerName) {
    String path = appendSlash(location);
    String root =
        roots.stream()
            .filter(path::startsWith)
            .findFirst()
            .orElseThrow(() -> createRefusal(location));
    ObjectStore.checkName(path.substring(root.length()));
    if (path.startsWith(S3_SCHEME)) {
      int bucketEnd = path.indexOf('/', S3_SCHEME.length());
      return new S3Store(
          getS3Client(),
          path.substring(S3_SCHEME.length(), bucketEnd),
          path.substring(bucketEnd + 1),
          markerName);
    }
    Path ancestor = Path.of(path);
    while (!Files.exists(ancestor, LinkOption.NOFOLLOW_LINKS)) {
      ancestor = requireNonNull(ancestor.getParent());
    }
    try {
      if (!ancestor.toRealPath().startsWith(Path.of(root).toRealPath())) {
        throw createRefusal(location);
      }
    } catch (IOException failure) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE, "cannot access %s: %s".formatted(location, failure));
    }
    return new DirectoryStore(Path.of(path), /* isShared= */ true, markerName);
  }

  @Override
  public synchronized void close() {
    if (s3Client != null) {
      s3Client.close();
    }
  }

  private synchronized S3Client getS3Client() {
    if (s3Client == null) {
      s3Client = requireNonNull(s3Settings).createClient(S3Settings.CALL_TIMEOUT);
    }
    return s3Client;
  }

  private StoreException createRefusal(String location) {
    return new StoreException(
        StoreException.Code.INVALID_INPUT,
        "%s is not within the node's backup-roots %s".formatted(location, roots));
  }

  /** Returns whether two locations are equal but for a trailing slash. */
  public static boolean isSameLocation(String first, String second) {
    return appendSlash(first).equals(appendSlash(second));
  }

  private static String appendSlash(String path) {
    return path.endsWith("/") ? path : path + "/";
  }
}
