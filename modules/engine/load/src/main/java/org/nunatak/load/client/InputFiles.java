package org.nunatak.load.client;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.runtime.FilePaths;
import org.nunatak.runtime.StoreException;

/** Expands the arguments of a load into documents. */
final class InputFiles {
  static final String STANDARD_INPUT = "-";

  private InputFiles() {}

  /** Lists each file once. Skipped files of a directory are reported to {@code warningListener}. */
  static List<InputDocument> listDocuments(
      List<String> arguments,
      InputStream standardInput,
      UnaryOperator<InputStream> pipeWrapper,
      LoadOptions options,
      Consumer<String> warningListener)
      throws IOException {
    List<InputDocument> documents = new ArrayList<>();
    Set<Path> listedPaths = new HashSet<>();
    List<Path> skippedFiles = new ArrayList<>();
    for (String argument : new LinkedHashSet<>(arguments)) {
      if (argument.equals(STANDARD_INPUT)) {
        documents.add(InputDocument.ofStream("standard input", standardInput, options));
        continue;
      }
      if (argument.isEmpty()) {
        throw new StoreException(StoreException.Code.INVALID_INPUT, "an input path is empty");
      }
      Path path = Path.of(argument);
      if (!Files.exists(path)) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT, "no such file or directory: " + argument);
      }
      for (Path file :
          Files.isDirectory(path) ? listDirectory(path, skippedFiles) : List.of(path)) {
        if (listedPaths.add(FilePaths.normalizePath(file))) {
          documents.add(InputDocument.ofPath(file, pipeWrapper, options));
        }
      }
    }
    for (Iterator<Path> files = skippedFiles.iterator(); files.hasNext(); ) {
      if (listedPaths.contains(FilePaths.normalizePath(files.next()))) {
        files.remove();
      }
    }
    // Another loader of a joined load may replace the graphs that this one fills.
    if (options.isReplacement() || options.getLoaderCount() > 1) {
      skippedFiles.forEach(InputFiles::checkSkippable);
    }
    if (!skippedFiles.isEmpty()) {
      warningListener.accept(
          "skipping %d file(s) without the extension of an RDF format, such as %s"
              .formatted(skippedFiles.size(), skippedFiles.getFirst()));
    }
    return documents;
  }

  private static void checkSkippable(Path file) {
    if (SkippedFiles.mayHoldStatements(file)) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "%s may hold statements, but lacks the extension of an RDF format, so a replacement would retract them; rename or remove it, or list the files to load instead of their directory"
              .formatted(file));
    }
  }

  private static List<Path> listDirectory(Path directory, List<Path> allSkippedFiles)
      throws IOException {
    Map<Boolean, List<Path>> filesByKnownExtension;
    try (Stream<Path> paths = Files.walk(directory, FileVisitOption.FOLLOW_LINKS)) {
      filesByKnownExtension =
          paths
              .filter(path -> !Files.isDirectory(path) && !isHidden(directory.relativize(path)))
              .sorted()
              .collect(
                  Collectors.partitioningBy(
                      path -> RdfFormat.findByFileName(path.toString()) != null));
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
    List<Path> files = requireNonNull(filesByKnownExtension.get(true));
    List<Path> skippedFiles = requireNonNull(filesByKnownExtension.get(false));
    // A link without a target may stand for a directory, so its name does not matter.
    for (Path path : Iterables.concat(files, skippedFiles)) {
      if (!Files.exists(path)) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT,
            "cannot read %s: it is a symbolic link whose target is missing or inaccessible"
                .formatted(path));
      }
    }
    for (Path file : files) {
      if (!Files.isRegularFile(file)) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT,
            "%s is not a regular file; give a named pipe as an argument of its own"
                .formatted(file));
      }
    }
    if (files.isEmpty()) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "the directory %s has no file with the extension of an RDF format".formatted(directory));
    }
    allSkippedFiles.addAll(skippedFiles);
    return files;
  }

  private static boolean isHidden(Path relativePath) {
    return IntStream.range(0, relativePath.getNameCount())
        .anyMatch(index -> relativePath.getName(index).toString().startsWith("."));
  }
}
