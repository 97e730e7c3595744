package org.nunatak.sparql.syntax;

import org.nunatak.sparql.syntax.Lexer.Token;

/**
 * Recognizes, from the two preceding tokens, most constants that belong to a shape: predicates and
 * classes. The parser finds those that it misses. A parameter that it takes for one would only give
 * each value a shape of its own.
 */
final class StructuralConstants {
  private enum Context {
    OTHER,
    /** After a brace, a dot or a closing parenthesis, where a triple pattern may start. */
    BEFORE_SUBJECT,
    BEFORE_PREDICATE,
    BEFORE_CLASS,
    /** After one bar, which is an alternative of a path unless another follows. */
    AFTER_BAR
  }

  private Context context = Context.OTHER;

  /** In a VALUES block, two successive constants are no subject and predicate. */
  private boolean isInValues;

  /** Passes the current token of {@code lexer}, and returns whether it is a structural constant. */
  boolean addToken(Lexer lexer) {
    boolean isIri = lexer.token == Token.IRI || lexer.token == Token.PREFIXED_NAME;
    boolean isStructural =
        isIri && !isInValues && context != Context.OTHER && context != Context.BEFORE_SUBJECT;
    isInValues = lexer.isKeyword("values") || (isInValues && !lexer.isSymbol('}'));
    context = findNextContext(lexer, isIri);
    return isStructural;
  }

  private Context findNextContext(Lexer lexer, boolean isIri) {
    if (lexer.token == Token.SYMBOL) {
      return switch (lexer.getByte(lexer.start)) {
        case '{', '}', '.', ')' -> Context.BEFORE_SUBJECT;
        case ';', '[', '/', '^' -> Context.BEFORE_PREDICATE;
        case '|' -> context == Context.AFTER_BAR ? Context.OTHER : Context.AFTER_BAR;
        default -> Context.OTHER;
      };
    }
    if (context == Context.BEFORE_SUBJECT && (isIri || lexer.token == Token.NAME)) {
      return Context.BEFORE_PREDICATE;
    }
    return context == Context.BEFORE_PREDICATE && (lexer.isKeyword("a") || lexer.isText("rdf:type"))
        ? Context.BEFORE_CLASS
        : Context.OTHER;
  }
}
