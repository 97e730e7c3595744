package org.nunatak.runtime;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Paths as the operating system resolves them. */
public final class FilePaths {
  private FilePaths() {}

  /**
   * Returns an absolute path of the same file without "." and "..". It resolves only the symbolic
   * links before a "..", for which {@link Path#normalize} would name another file.
   */
  public static Path normalizePath(Path path) throws IOException {
    Path absolutePath = path.toAbsolutePath();
    Path normalizedPath = requireNonNull(absolutePath.getRoot());
    for (Path element : absolutePath) {
      if (element.toString().equals("..") && Files.isSymbolicLink(normalizedPath)) {
        normalizedPath = normalizedPath.toRealPath();
      }
      normalizedPath = normalizedPath.resolve(element).normalize();
    }
    return normalizedPath;
  }
}
