package org.nunatak.sparql.syntax;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.apache.jena.graph.Node;
import org.apache.jena.query.Query;
import org.apache.jena.vocabulary.RDF;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;

/**
 * Finds the compiled shape of a query without parsing it. Thread-safe.
 *
 * <p>The first lookup uses the skeleton, the text without any constant, and tells which constants
 * are in positions that can be parameters. The second uses the text without just those constants.
 * Jena runs only on a miss, on text in which marker IRIs replace the constants.
 *
 * @param <S> the compiled form of a shape
 */
public final class QueryCache<S> {
  /** A shape and the values of its parameters. */
  public record Match<S>(S shape, TermBatch parameters) {}

  private record Skeleton(BitSet liftedConstants, Map<String, byte[]> namespaces) {}

  /** The longest query or non-data update, in characters. */
  static final int LENGTH_LIMIT = 4 << 20;

  /** Syntax trees and plans take about 100 times the space of their text. */
  private static final long KEY_BYTE_LIMIT = Runtime.getRuntime().maxMemory() / 4000;

  private static final int MIN_KEY_WEIGHT = 256;

  private final Function<QuerySyntax, S> compiler;
  private final Cache<ByteKey, Skeleton> skeletons = createCache();
  private final Cache<ByteKey, S> shapes = createCache();

  public QueryCache(Function<QuerySyntax, S> compiler) {
    this.compiler = compiler;
  }

  public Match<S> findShape(String requestText, String baseIri) {
    if (requestText.length() > LENGTH_LIMIT) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the query exceeds the limit of %d characters".formatted(LENGTH_LIMIT));
    }
    String text = Lexer.stripByteOrderMark(requestText);
    TokenizedQuery tokens = new TokenizedQuery(text, baseIri);
    Match<S> match = tokens.isLiftable() ? findLiftedShape(tokens, text, baseIri) : null;
    if (match != null) {
      return match;
    }
    ByteKey key = tokens.createKey(_ -> false, false);
    S shape = shapes.getIfPresent(key);
    if (shape == null) {
      shape =
          compiler.apply(
              new ParameterLifter(_ -> false).liftQuery(JenaParser.parseQuery(text, baseIri)));
      shapes.put(key, shape);
    }
    return new Match<>(shape, TermBatch.EMPTY);
  }

  /** Returns null if the query must be compiled with its constants in place. */
  private @Nullable Match<S> findLiftedShape(TokenizedQuery tokens, String text, String baseIri) {
    ByteKey skeletonKey = tokens.createKey(_ -> true, true);
    Skeleton skeleton = skeletons.getIfPresent(skeletonKey);
    if (skeleton == null) {
      skeleton = analyzeSkeleton(tokens, JenaParser.parseQuery(text, baseIri), baseIri);
      skeletons.put(skeletonKey, skeleton);
    }
    BitSet lifted = skeleton.liftedConstants;
    TermBatch parameters = tokens.readConstants(lifted, skeleton.namespaces);
    if (parameters == null || lifted.isEmpty()) {
      return null;
    }
    ByteKey key = tokens.createKey(lifted::get, false);
    S shape = shapes.getIfPresent(key);
    if (shape == null) {
      ParameterLifter lifter = new ParameterLifter(_ -> false);
      QuerySyntax syntax = liftMarkers(lifter, tokens.createMarkedText(lifted::get), baseIri);
      if (syntax == null
          || !lifter.getLiftedMarkers().equals(lifted)
          || ParameterLifter.containsMarker(syntax)) {
        return null;
      }
      shape = compiler.apply(syntax);
      shapes.put(key, shape);
    }
    return new Match<>(shape, parameters);
  }

  private static Skeleton analyzeSkeleton(TokenizedQuery tokens, Query query, String baseIri) {
    Map<String, byte[]> namespaces = new HashMap<>();
    query
        .getPrefixMapping()
        .getNsPrefixMap()
        .forEach((prefix, iri) -> namespaces.put(prefix, iri.getBytes(StandardCharsets.UTF_8)));
    ParameterLifter lifter = new ParameterLifter(node -> isTypePredicate(node, tokens, namespaces));
    QuerySyntax syntax = liftMarkers(lifter, tokens.createMarkedText(_ -> true), baseIri);
    return new Skeleton(syntax == null ? new BitSet() : lifter.getLiftedMarkers(), namespaces);
  }

  private static boolean isTypePredicate(
      Node predicate, TokenizedQuery tokens, Map<String, byte[]> namespaces) {
    int marker = ParameterLifter.findMarker(predicate);
    if (marker < 0) {
      return predicate.equals(RDF.Nodes.type);
    }
    BitSet index = new BitSet();
    index.set(marker);
    TermBatch term = tokens.readConstants(index, namespaces);
    return term != null && term.getNode(0).equals(RDF.Nodes.type);
  }

  /** Returns null on an error, which the unmarked text then reports at its true position. */
  private static @Nullable QuerySyntax liftMarkers(
      ParameterLifter lifter, String markedText, String baseIri) {
    try {
      return lifter.liftQuery(JenaParser.parseQuery(markedText, baseIri));
    } catch (StoreException syntaxError) {
      return null;
    }
  }

  private static <V> Cache<ByteKey, V> createCache() {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .maximumWeight(KEY_BYTE_LIMIT)
        .weigher((ByteKey key, V _) -> Math.max(MIN_KEY_WEIGHT, key.getSizeInBytes()))
        .build();
  }
}
