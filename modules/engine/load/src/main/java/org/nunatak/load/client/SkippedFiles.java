package org.nunatak.load.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.apache.commons.io.function.IOSupplier;
import org.nunatak.load.parse.Decompression;
import org.nunatak.runtime.StoreException;

/** A replacement may skip only a file that has a listed name, and no statement in all its text. */
final class SkippedFiles {
  /** A larger file is not inspected, and so is never skipped. */
  private static final int MAX_FILE_BYTES = 4 << 20;

  private static final String CHECKSUM = "(md5|sha\\d*|b2)(sums?)?|checksums?";

  /** Documents, images, logs, scripts, signatures, and the graph names of Virtuoso's loader. */
  private static final String EXTENSION =
      "md|rst|adoc|html?|pdf|cff|css|png|jpe?g|svg|log(\\.\\d+)?(\\.gz)?|rq|ru|sparql|sh|py|crc|asc|sig|graph";

  private static final String STEM =
      "(readme|licen[cs]e)([-_][^.]*)?|copying|notice|authors|citation|changelog|version|makefile|_success";

  private static final Pattern LISTED_NAME =
      Pattern.compile(
          "(?i).*\\.(%s|%s)|(%s|%s)(\\.txt)?".formatted(EXTENSION, CHECKSUM, STEM, CHECKSUM));

  /** The listed formats that are not plain text. */
  private static final Pattern BINARY_NAME = Pattern.compile("(?i).*\\.(pdf|png|jpe?g|crc|sig)");

  /** RDF/XML, or a JSON object. The parsers of these formats could fetch other documents. */
  private static final Pattern XML_OR_JSON_START =
      Pattern.compile(
          "(?s)[\uFFFD\\s]*+(?:(?=<)(?>.*?(?=22-rdf-syntax-ns#|<(?i:svg|html)\\b))22|[\\[\\s]*+\\{\\s*+\")");

  private SkippedFiles() {}

  static boolean mayHoldStatements(Path file) {
    return !Files.isRegularFile(file)
        || mayHoldStatements(String.valueOf(file.getFileName()), () -> Files.newInputStream(file));
  }

  /** {@code name} is the last component of the file's path. */
  static boolean mayHoldStatements(String name, IOSupplier<InputStream> opener) {
    if (!LISTED_NAME.matcher(name).matches()) {
      return true;
    }
    try (InputStream input = opener.get()) {
      byte[] content = Decompression.decompressOnNode(input, name).readNBytes(MAX_FILE_BYTES + 1);
      String text = new String(content, StandardCharsets.UTF_8);
      // NUL shows an archive, a binary format of RDF, UTF-16 or UTF-32.
      return content.length > MAX_FILE_BYTES
          || (text.contains("\0") && !BINARY_NAME.matcher(name).matches())
          || mayHoldStatements(text.replace("\0", "").replace("\uFEFF", ""));
    } catch (IOException | StoreException _) {
      // The content is unknown.
      return true;
    }
  }

  /** The parser needs declared prefixes, and the finder knows only the common token sequences. */
  private static boolean mayHoldStatements(String text) throws IOException {
    return XML_OR_JSON_START.matcher(text).lookingAt()
        || StatementFinder.mayContainStatement(text)
        || StatementParser.mayContainStatement(text);
  }
}
