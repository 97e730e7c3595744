package org.nunatak.load.client;

import java.util.regex.Pattern;
import org.nunatak.load.parse.RdfFormat;

/** Chooses the format of a document for which the user has named none. */
final class FormatDetection {
  private static final Pattern XML = Pattern.compile("<(\\?xml|!|[\\w:.-]+\\s)");
  private static final Pattern JSON = Pattern.compile("\\[?\\s*\\{\\s*\"");
  private static final Pattern TURTLE = Pattern.compile("(?i)@?(prefix|base)\\b");
  private static final Pattern LEADING_COMMENTS =
      Pattern.compile("^\uFEFF?\\s*+(?:#[^\r\n]*+\\s*+)*+");

  private FormatDetection() {}

  /**
   * Trusts the extension, except those of RDF/XML: ontology editors save Turtle as .owl too.
   * Without one, it chooses the most general format that starts like {@code text}.
   */
  static RdfFormat detectFormat(String fileName, String text) {
    RdfFormat format = RdfFormat.findByFileName(fileName);
    if (format != null && format != RdfFormat.RDF_XML) {
      return format;
    }
    String start = LEADING_COMMENTS.matcher(text).replaceFirst("");
    if (TURTLE.matcher(start).lookingAt()) {
      return RdfFormat.TRIG;
    }
    if (format != null || XML.matcher(start).lookingAt()) {
      return RdfFormat.RDF_XML;
    }
    return JSON.matcher(start).lookingAt() ? RdfFormat.JSON_LD : RdfFormat.NQUADS;
  }
}
