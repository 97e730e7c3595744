package org.nunatak.load.client;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.nunatak.load.parse.Decompression;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.runtime.StoreException;

/** Tells misnamed or unfinished data from the READMEs and checksums that accompany data. */
final class SkippedFiles {
  /** Checksums, signatures, and the graph names of Virtuoso's loader. */
  private static final Pattern COMPANION_EXTENSION =
      Pattern.compile("(?i)(md5|sha\\d*)(sum)?|crc|asc|sig|graph");

  private static final String SPACE = "(?:\\s++|#[^\\r\\n]*+)*+";
  private static final String IRI = "<[^\\s>]*+>";
  private static final String DIRECTIVE =
      "@?(?i:prefix\\s++[^\\s:]*+:|base)" + SPACE + IRI + SPACE + "\\.?" + SPACE;

  private static final Pattern RDF_START =
      Pattern.compile(
          "(?s)\uFEFF?"
              + SPACE
              + "(?:"
              + String.join(
                  "|",
                  "(?:<[^\\s>:]*+:[^\\s>]*+>|_:\\S++)\\s*+(?:<[^\\s>:]*+:|a\\s|\\{)",
                  "@prefix\\s|@base\\s",
                  "(?:" + DIRECTIVE + ")++(?:[<\\[({]|[^\\s:]*+:|(?i:graph)\\s|\\z)",
                  "<(?!(?i:html|!DOCTYPE html)).*22-rdf-syntax-ns#",
                  "[\\[{].*\"@(?:context|graph|id)\"")
              + ")");

  private SkippedFiles() {}

  /** Judges {@code file} by a format's extension within its name, and by its first bytes. */
  static boolean mayHoldStatements(Path file) throws IOException {
    List<String> extensions =
        Splitter.on('.').splitToStream(String.valueOf(file.getFileName())).skip(1).toList();
    if (extensions.stream().anyMatch(extension -> RdfFormat.findByName(extension) != null)
        && extensions.stream().noneMatch(COMPANION_EXTENSION.asMatchPredicate())) {
      return true;
    }
    if (!Files.isRegularFile(file)) {
      return false;
    }
    try (InputStream input = Files.newInputStream(file)) {
      byte[] start = Decompression.peekBytes(Decompression.decompress(input, file.toString()));
      return RDF_START.matcher(new String(start, StandardCharsets.UTF_8)).lookingAt();
    } catch (StoreException _) {
      // The compressed contents are damaged or incomplete.
      return true;
    }
  }
}
