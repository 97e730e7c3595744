package org.nunatak.load.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.apache.jena.atlas.AtlasException;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.lang.StreamRDFCounting;
import org.apache.jena.riot.system.ErrorHandlerFactory;
import org.apache.jena.riot.system.StreamRDFLib;
import org.apache.jena.shared.JenaException;
import org.nunatak.load.parse.Decompression;
import org.nunatak.runtime.StoreException;

/** A replacement may skip only a file that has a listed name and whose content is not RDF. */
final class SkippedFiles {
  private static final int INSPECTED_BYTES = 1 << 20;

  private static final String CHECKSUM = "(md5|sha\\d*|b2)(sums?)?|checksums?";

  /** Documents, images, logs, scripts, signatures, and the graph names of Virtuoso's loader. */
  private static final String EXTENSION =
      "md|rst|adoc|html?|pdf|cff|css|png|jpe?g|svg|log(\\.\\d+)?(\\.gz)?|rq|ru|sparql|sh|py|crc|asc|sig|graph";

  private static final String STEM =
      "(readme|licen[cs]e)([-_][^.]*)?|copying|notice|authors|citation|changelog|version|makefile|_success";

  private static final Pattern NAME_WITH_LISTED_EXTENSION =
      Pattern.compile("(?i).*\\.(%s|%s)".formatted(EXTENSION, CHECKSUM));

  private static final Pattern PLAIN_TEXT_NAME =
      Pattern.compile("(?i)(%s|%s)(\\.txt)?".formatted(STEM, CHECKSUM));

  /** A line that starts like a statement of N-Triples or a directive of Turtle. */
  private static final Pattern RDF_LINE =
      Pattern.compile("(?m)^(?:(?:<[^\\s>]*+>|_:\\S++)[ \\t]*+<[^\\s>:]*+:|@prefix\\s|@base\\s)");

  /** The start of RDF/XML or JSON-LD. Their parsers could fetch other documents. */
  private static final Pattern XML_OR_JSON_START =
      Pattern.compile(
          "(?s)\uFEFF?\\s*+(?:<(?!(?i:html|!DOCTYPE html))(?!.*<(?:svg|html)\\b).*22-rdf-syntax-ns#|[\\[{].*\"@(?:context|graph|id)\")");

  private SkippedFiles() {}

  static boolean mayHoldStatements(Path file) {
    String name = String.valueOf(file.getFileName());
    boolean isPlainText = PLAIN_TEXT_NAME.matcher(name).matches();
    if (!(isPlainText || NAME_WITH_LISTED_EXTENSION.matcher(name).matches())
        || !Files.isRegularFile(file)) {
      return true;
    }
    try (InputStream input = Files.newInputStream(file)) {
      String start =
          new String(
              Decompression.decompress(input, name).readNBytes(INSPECTED_BYTES),
              StandardCharsets.UTF_8);
      // Markup, scripts and logs may quote statements.
      return (isPlainText && RDF_LINE.matcher(start).find())
          || XML_OR_JSON_START.matcher(start).lookingAt()
          || startsWithStatement(start, Lang.TRIG)
          || startsWithStatement(start, Lang.NQUADS);
    } catch (IOException | StoreException _) {
      // The content is unknown.
      return true;
    }
  }

  private static boolean startsWithStatement(String text, Lang language) {
    StreamRDFCounting counter = StreamRDFLib.count();
    try {
      RDFParser.fromString(text, language)
          .checking(false)
          .errorHandler(ErrorHandlerFactory.errorHandlerExceptionOnError())
          .parse(counter);
    } catch (JenaException | AtlasException | StackOverflowError _) {
      // The text may be truncated, so only the statements before the error count.
    }
    return counter.count() > 0;
  }
}
