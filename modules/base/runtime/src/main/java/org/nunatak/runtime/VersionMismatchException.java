package org.nunatak.runtime;

/** A value cannot be encoded for a cluster version, because a later version added a part of it. */
public final class VersionMismatchException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  private VersionMismatchException(String message) {
    super(message);
  }

  /** Throws unless {@code version} includes {@code element}, which {@code sinceVersion} added. */
  public static void checkVersion(Object element, int sinceVersion, int version) {
    if (sinceVersion > version) {
      throw new VersionMismatchException(
          "%s needs cluster version %d, but version %d is in use; finalize the upgrade first"
              .formatted(element, sinceVersion, version));
    }
  }
}
