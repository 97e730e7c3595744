package org.nunatak.sparql.syntax;

import static java.util.Objects.requireNonNull;

import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.apache.jena.graph.Node;
import org.apache.jena.vocabulary.RDF;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.CompilationDeadline;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.AccountedCache;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.term.TermBatch;

/**
 * Finds the compiled shape of a query or update without parsing it. Thread-safe.
 *
 * <p>The key is the text without the constants that look like parameters. Jena runs only on a miss,
 * on text in which marker IRIs replace those constants. If some of them cannot be parameters, the
 * entry names the others, for a second lookup.
 *
 * @param <T> the parsed form of a shape
 * @param <S> the compiled form of a shape
 */
public final class ShapeCache<T extends RequestSyntax, S> {
  /** A shape and the values of its parameters. */
  public record Match<S>(S shape, TermBatch parameters) {}

  private interface Grammar<T> {
    T parseRequest(String text, String baseIri, ParameterLifter lifter, ParsedSize iriSize);
  }

  /**
   * The result of parsing a text with markers.
   *
   * @param liftedConstants the markers that are in positions of parameters
   * @param shape null unless those are all markers
   */
  private record Entry<S>(
      BitSet liftedConstants, Map<String, byte[]> namespaces, @Nullable S shape) {}

  /** The longest text for the full parser, whose syntax trees take 100 times its space. */
  static final int LENGTH_LIMIT = 4 << 20;

  private static final int MAX_LOOKUP_COUNT = 2;
  private static final int HEAP_BYTES_PER_KEY_BYTE = 2000;
  private static final int MIN_KEY_BYTES = 256;
  private static final long SHAPE_BYTES_PER_KEY_BYTE = 32;

  /** The syntax trees and the algebra. */
  private static final long PARSED_BYTES_PER_TOKEN = 200;

  /** The tokenizer holds each character with its line and column. */
  private static final long PARSED_BYTES_PER_CHARACTER = 12;

  /** A text up to this length is parsed at once, so few of their syntax trees exist at a time. */
  private static final int SHORT_TEXT_LENGTH = 2 << 10;

  private final Grammar<T> grammar;
  private final Function<T, S> compiler;
  private final AccountedCache<ByteKey, Entry<S>> entries;

  private ShapeCache(NodeMemory memory, Grammar<T> grammar, Function<T, S> compiler) {
    entries =
        new AccountedCache<>(
            memory,
            "request shapes",
            memory.getHeapBytes() / HEAP_BYTES_PER_KEY_BYTE * SHAPE_BYTES_PER_KEY_BYTE,
            (key, _) -> SHAPE_BYTES_PER_KEY_BYTE * Math.max(MIN_KEY_BYTES, key.getSizeInBytes()));
    this.grammar = grammar;
    this.compiler = compiler;
  }

  public static <S> ShapeCache<QuerySyntax, S> createForQueries(
      NodeMemory memory, DefaultPrefixes prefixes, Function<QuerySyntax, S> compiler) {
    return new ShapeCache<>(
        memory,
        (text, baseIri, lifter, iriSize) ->
            QuerySyntax.liftQuery(JenaParser.parseQuery(text, baseIri, prefixes, iriSize), lifter),
        compiler);
  }

  public static <S> ShapeCache<UpdateSyntax, S> createForUpdates(
      NodeMemory memory, DefaultPrefixes prefixes, Function<UpdateSyntax, S> compiler) {
    return new ShapeCache<>(
        memory,
        (text, baseIri, lifter, iriSize) ->
            UpdateSyntax.liftUpdate(
                JenaParser.parseUpdate(text, baseIri, prefixes, iriSize), lifter),
        compiler);
  }

  /**
   * Returns the shape of a request. A syntax error names its line and column. The memory of parsing
   * stays reserved in the account of {@code deadline}.
   */
  public Match<S> findShape(String requestText, String baseIri, Deadline deadline) {
    if (requestText.length() > LENGTH_LIMIT) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the request exceeds the limit of %d characters".formatted(LENGTH_LIMIT));
    }
    return matchText(Lexer.stripByteOrderMark(requestText), baseIri, deadline);
  }

  private Match<S> matchText(String text, String baseIri, Deadline deadline) {
    TokenizedRequest tokens = new TokenizedRequest(text, baseIri);
    reserveSyntaxMemory(text.length(), tokens.getTokenCount(), deadline.getMemory());
    ParsedSize iriSize =
        ParsedSize.createForIris(text.length(), deadline.getMemory()::reserveBytes);
    Match<S> match =
        tokens.isLiftable() ? findLiftedShape(tokens, baseIri, iriSize, deadline) : null;
    if (match != null) {
      return match;
    }
    ByteKey key = tokens.createKey(_ -> false);
    Entry<S> entry = entries.findValue(key);
    if (entry == null) {
      T syntax = parseRequest(text, baseIri, new ParameterLifter(), iriSize, deadline);
      entry = new Entry<>(new BitSet(), Map.of(), compileShape(syntax, deadline));
      putEntry(key, entry, iriSize);
    }
    return new Match<>(requireNonNull(entry.shape), TermBatch.EMPTY);
  }

  private static void reserveSyntaxMemory(int textLength, int tokenCount, MemoryAccount account) {
    if (textLength > SHORT_TEXT_LENGTH) {
      account.reserveBytes(
          PARSED_BYTES_PER_TOKEN * tokenCount + PARSED_BYTES_PER_CHARACTER * textLength);
    }
  }

  /** Returns null if the request must be compiled with its constants in place. */
  private @Nullable Match<S> findLiftedShape(
      TokenizedRequest tokens, String baseIri, ParsedSize iriSize, Deadline deadline) {
    BitSet marked = tokens.getLikelyParameters();
    for (int attempt = 0; attempt < MAX_LOOKUP_COUNT && !marked.isEmpty(); attempt++) {
      ByteKey key = tokens.createKey(marked::get);
      Entry<S> entry = entries.findValue(key);
      if (entry == null) {
        entry = createEntry(tokens, marked, baseIri, iriSize, deadline);
        putEntry(key, entry, iriSize);
      }
      if (entry.shape != null) {
        TermBatch parameters = tokens.readConstants(marked, entry.namespaces, iriSize);
        return parameters == null ? null : new Match<>(entry.shape, parameters);
      }
      marked = entry.liftedConstants;
    }
    return null;
  }

  private Entry<S> createEntry(
      TokenizedRequest tokens,
      BitSet marked,
      String baseIri,
      ParsedSize iriSize,
      Deadline deadline) {
    ParameterLifter lifter = new ParameterLifter();
    T syntax =
        liftMarkers(lifter, tokens.createMarkedText(marked::get), baseIri, iriSize, deadline);
    if (syntax == null) {
      return new Entry<>(new BitSet(), Map.of(), null);
    }
    Map<String, byte[]> namespaces = new HashMap<>();
    syntax
        .prologue()
        .getPrefixMapping()
        .getNsPrefixMap()
        .forEach((prefix, iri) -> namespaces.put(prefix, iri.getBytes(StandardCharsets.UTF_8)));
    BitSet lifted = (BitSet) lifter.getLiftedMarkers().clone();
    // A class stays in the shape, because the best plan depends on it.
    lifter
        .getPredicatesByObject()
        .forEach((object, predicate) -> {
          if (isTypePredicate(predicate, tokens, namespaces, iriSize)) {
            lifted.clear(object);
          }
        });
    if (!lifted.equals(marked)) {
      return new Entry<>(lifted, Map.of(), null);
    }
    return lifter.hasMissedMarker()
        ? new Entry<>(new BitSet(), Map.of(), null)
        : new Entry<>(lifted, namespaces, compileShape(syntax, deadline));
  }

  private static boolean isTypePredicate(
      Node predicate, TokenizedRequest tokens, Map<String, byte[]> namespaces, ParsedSize iriSize) {
    int marker = ParameterLifter.findMarker(predicate);
    if (marker < 0) {
      return predicate.equals(RDF.Nodes.type);
    }
    BitSet index = new BitSet();
    index.set(marker);
    TermBatch term = tokens.readConstants(index, namespaces, iriSize);
    return term != null && term.getNode(0).equals(RDF.Nodes.type);
  }

  /** Returns null on an error, which the unmarked text then reports at its true position. */
  private @Nullable T liftMarkers(
      ParameterLifter lifter,
      String markedText,
      String baseIri,
      ParsedSize iriSize,
      Deadline deadline) {
    try {
      return parseRequest(markedText, baseIri, lifter, iriSize, deadline);
    } catch (StoreException failure) {
      return switch (failure.getCode()) {
        case UNAVAILABLE, TIMEOUT, CANCELLED -> throw failure;
        default -> null;
      };
    }
  }

  private T parseRequest(
      String text, String baseIri, ParameterLifter lifter, ParsedSize iriSize, Deadline deadline) {
    return Nesting.parseOnDeepStack(
        text,
        () ->
            CompilationDeadline.runTask(
                deadline, () -> grammar.parseRequest(text, baseIri, lifter, iriSize)));
  }

  private S compileShape(T syntax, Deadline deadline) {
    return CompilationDeadline.runTask(
        deadline,
        () -> {
          syntax.getPatterns().forEach(UnsupportedFeatures::checkPattern);
          return compiler.apply(syntax);
        });
  }

  /** An entry weighs as much as its text, so one with far longer IRIs is not cached. */
  private void putEntry(ByteKey key, Entry<S> entry, ParsedSize iriSize) {
    if (!iriSize.isFarAbove(key.getSizeInBytes())) {
      entries.putValue(key, entry);
    }
  }
}
