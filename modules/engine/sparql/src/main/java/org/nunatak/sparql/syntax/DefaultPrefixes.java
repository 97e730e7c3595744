package org.nunatak.sparql.syntax;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import org.apache.jena.graph.Graph;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.RiotException;
import org.apache.jena.riot.system.ErrorHandlerFactory;
import org.apache.jena.sparql.core.Prologue;
import org.nunatak.term.TermBytes;

/** The prefixes that requests may use without declaring them. A declaration overrides one. */
public final class DefaultPrefixes {
  public static final DefaultPrefixes NONE = new DefaultPrefixes(Map.of());

  /** Every parsed request and every cached shape holds a copy of the table. */
  private static final int PREFIX_COUNT_LIMIT = 500;

  private final ImmutableMap<String, String> iris;
  private final ImmutableMap<String, byte[]> encodedIris;

  private DefaultPrefixes(Map<String, String> iris) {
    this.iris = ImmutableMap.copyOf(iris);
    encodedIris =
        ImmutableMap.copyOf(
            Maps.transformValues(this.iris, iri -> iri.getBytes(StandardCharsets.UTF_8)));
  }

  /** Returns a hash by which two nodes can tell whether they read a request alike. */
  public long computeHash() {
    byte[] text = new TreeMap<>(iris).toString().getBytes(StandardCharsets.UTF_8);
    return TermBytes.computeHash(text, 0, text.length);
  }

  /**
   * Parses {@code PREFIX} or {@code @prefix} declarations.
   *
   * @throws IllegalArgumentException if {@code text} has anything else
   */
  public static DefaultPrefixes parseDeclarations(String text) {
    Graph graph;
    try {
      graph =
          RDFParser.fromString(text, Lang.TURTLE)
              .resolveURIs(false)
              .errorHandler(ErrorHandlerFactory.errorHandlerExceptionOnError())
              .toGraph();
    } catch (RiotException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    Map<String, String> iris = graph.getPrefixMapping().getNsPrefixMap();
    if (!graph.isEmpty() || iris.size() > PREFIX_COUNT_LIMIT) {
      throw new IllegalArgumentException(
          "found %d statements and %d prefixes, expected only prefixes, at most %d"
              .formatted(graph.size(), iris.size(), PREFIX_COUNT_LIMIT));
    }
    DefaultPrefixes prefixes = new DefaultPrefixes(iris);
    prefixes.encodedIris.forEach((prefix, iri) -> {
      if (!ConstantReader.isAbsolute(iri, 0, iri.length)) {
        throw new IllegalArgumentException("prefix " + prefix + ": needs an absolute IRI");
      }
    });
    return prefixes;
  }

  /** Returns the IRIs by prefix. */
  public Map<String, String> getIris() {
    return iris;
  }

  void declareIn(Prologue prologue) {
    iris.forEach(prologue::setPrefix);
  }

  /** Returns the IRIs in UTF-8, by prefix. */
  Map<String, byte[]> getEncodedIris() {
    return encodedIris;
  }
}
