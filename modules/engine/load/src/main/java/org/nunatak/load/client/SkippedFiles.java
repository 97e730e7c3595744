package org.nunatak.load.client;

import com.google.common.io.CharStreams;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.jena.atlas.AtlasException;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.lang.CollectorStreamRDF;
import org.apache.jena.riot.system.ErrorHandlerFactory;
import org.apache.jena.shared.JenaException;
import org.apache.jena.sparql.core.Quad;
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

  /** The start of each line whose first tokens can begin a document of TriG or N-Quads. */
  private static final Pattern DOCUMENT_START =
      Pattern.compile(
          "(?im)^(?=[ \\t]*+(?:<[^\\s>]*+>\\s*+(?:<[^\\s>:]*+:|[a#{])|\\[\\s*+[<#\\]a]|[({@]|_:|prefix|base|graph))");

  /** RDF/XML, or a JSON object. The parsers of these formats could fetch other documents. */
  private static final Pattern XML_OR_JSON_START =
      Pattern.compile(
          "(?s)[\uFEFF\uFFFD\\s]*+(?:(?=<)(?>.*?(?=22-rdf-syntax-ns#|<(?i:svg|html)\\b))22|[\\[\\s]*+\\{\\s*+\")");

  private SkippedFiles() {}

  static boolean mayHoldStatements(Path file) {
    String name = String.valueOf(file.getFileName());
    if (!LISTED_NAME.matcher(name).matches() || !Files.isRegularFile(file)) {
      return true;
    }
    try (InputStream input = Files.newInputStream(file)) {
      byte[] content = Decompression.decompress(input, name).readNBytes(MAX_FILE_BYTES + 1);
      return content.length > MAX_FILE_BYTES
          || containsStatement(new String(content, StandardCharsets.UTF_8));
    } catch (IOException | StoreException _) {
      // The content is unknown.
      return true;
    }
  }

  /** Parses from each line on, since any text may precede the statements. */
  private static boolean containsStatement(String text) throws IOException {
    // XML may be in UTF-16.
    if (XML_OR_JSON_START.matcher(text.replace("\0", "")).lookingAt()) {
      return true;
    }
    Matcher starts = DOCUMENT_START.matcher(text);
    for (int offset = 0; offset >= 0; offset = starts.find() ? starts.start() : -1) {
      if (startsWithStatement(text, offset, Lang.TRIG)
          || startsWithStatement(text, offset, Lang.NQUADS)) {
        return true;
      }
    }
    return false;
  }

  private static boolean startsWithStatement(String text, int offset, Lang language)
      throws IOException {
    StringReader reader = new StringReader(text);
    CharStreams.skipFully(reader, offset);
    CollectorStreamRDF statements = new CollectorStreamRDF();
    try {
      RDFParser.create()
          .source(reader)
          .lang(language)
          .base("file:///")
          .checking(false)
          .errorHandler(ErrorHandlerFactory.errorHandlerExceptionOnError())
          .parse(statements);
    } catch (JenaException | AtlasException | StackOverflowError _) {
      // The statements before the error count.
    }
    // Three tags of HTML parse as a statement of relative IRIs.
    return Stream.concat(
            statements.getTriples().stream(), statements.getQuads().stream().map(Quad::asTriple))
        .map(triple -> triple.getPredicate().toString())
        .anyMatch(iri -> offset == 0 || (iri.contains(":") && !iri.startsWith("file:")));
  }
}
