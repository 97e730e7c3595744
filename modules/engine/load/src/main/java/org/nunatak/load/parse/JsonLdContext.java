package org.nunatak.load.parse;

import com.google.common.base.CharMatcher;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.nunatak.runtime.StoreException;

/** A local copy of the JSON-LD context document at {@code url}. */
@SuppressWarnings("ArrayRecordComponent")
public record JsonLdContext(String url, byte[] document) {

  /** Reads the file of an {@code entry} of the form {@code URL=FILE}, within {@code directory}. */
  public static JsonLdContext readEntry(String entry, Path directory) throws IOException {
    int separatorIndex = entry.lastIndexOf('=');
    if (separatorIndex < 0) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "the JSON-LD context is '%s', expected URL=FILE".formatted(entry));
    }
    String url = entry.substring(0, separatorIndex).strip();
    RdfSource.checkAbsolute("JSON-LD context", url);
    Path file = directory.resolve(entry.substring(separatorIndex + 1).strip());
    byte[] document = Files.readAllBytes(file);
    RdfSource source = RdfSource.of(file.toString(), RdfFormat.JSON_LD, null, null);
    new JsonReader(new ByteArrayInputStream(document), source).readContextDocument();
    return new JsonLdContext(url, document);
  }

  /**
   * Prefers an exact match to one that differs in {@code http} or {@code https}, or a last slash.
   */
  static Optional<JsonLdContext> findByUrl(List<JsonLdContext> contexts, String url) {
    return contexts.stream()
        .filter(context -> context.url.equals(url))
        .findFirst()
        .or(() ->
            contexts.stream()
                .filter(context -> normalizeUrl(context.url).equals(normalizeUrl(url)))
                .findFirst());
  }

  private static String normalizeUrl(String url) {
    return CharMatcher.is('/').trimTrailingFrom(url).replaceFirst("^http:", "https:");
  }
}
