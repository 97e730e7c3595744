package org.nunatak.load.parse;

import com.google.common.collect.ImmutableList;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The RDF syntaxes that can be loaded. */
public enum RdfFormat {
  NTRIPLES("application/n-triples", "ntriples", "nt"),
  NQUADS("application/n-quads", "nquads", "nq"),
  TURTLE("text/turtle", "turtle", "ttl", "n3"),
  TRIG("application/trig", "trig"),
  RDF_XML("application/rdf+xml", "rdfxml", "rdf", "owl", "rdfs", "xml"),
  JSON_LD("application/ld+json", "jsonld", "json");

  private final String mediaType;
  private final ImmutableList<String> names;

  RdfFormat(String mediaType, String... names) {
    this.mediaType = mediaType;
    this.names = ImmutableList.copyOf(names);
  }

  /** Takes a media type without parameters, or one that was in use before its registration. */
  public static @Nullable RdfFormat findByMediaType(String mediaType) {
    return switch (mediaType.toLowerCase(Locale.ROOT)) {
      // Plain text was the media type of N-Triples, of which Turtle is a superset.
      case "text/plain", "application/x-turtle", "application/turtle", "text/n3", "text/rdf+n3" ->
          TURTLE;
      case "text/x-nquads", "text/nquads", "text/n-quads" -> NQUADS;
      case "application/x-trig", "text/trig" -> TRIG;
      default -> find(format -> format.mediaType.equalsIgnoreCase(mediaType));
    };
  }

  /** Takes a name such as {@code N-Triples} or an extension such as {@code nt}, in any case. */
  public static @Nullable RdfFormat findByName(String name) {
    String normalizedName = name.toLowerCase(Locale.ROOT).replaceAll("[-_/]", "");
    return find(format -> format.names.contains(normalizedName));
  }

  /** Uses the extension before any extension of a compression format. */
  public static @Nullable RdfFormat findByFileName(String fileName) {
    String stem = Decompression.EXTENSION.matcher(fileName).replaceFirst("");
    int dotIndex = stem.lastIndexOf('.');
    String extension = stem.substring(dotIndex + 1).toLowerCase(Locale.ROOT);
    return dotIndex < 0 ? null : find(format -> format.names.contains(extension));
  }

  private static @Nullable RdfFormat find(Predicate<RdfFormat> condition) {
    return Arrays.stream(values()).filter(condition).findFirst().orElse(null);
  }

  public String getMediaType() {
    return mediaType;
  }

  public String getName() {
    return names.getFirst();
  }

  boolean isTurtleFamily() {
    return this == TURTLE || this == TRIG;
  }

  boolean isLineBased() {
    return this == NTRIPLES || this == NQUADS;
  }
}
