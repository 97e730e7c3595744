package org.nunatak.load.parse;

import com.google.common.base.Strings;
import java.util.function.LongConsumer;
import org.apache.jena.riot.tokens.Token;
import org.apache.jena.riot.tokens.TokenType;
import org.apache.jena.riot.tokens.Tokenizer;
import org.apache.jena.riot.tokens.TokenizerWrapper;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the recursion of the Turtle and TriG parsers, and refuses tokens that they would accept.
 */
final class NestingLimitTokenizer extends TokenizerWrapper {
  private final RdfSource source;
  private final LongConsumer growthListener;

  /** By depth, the total length of the current predicates of the brackets up to that depth. */
  private final long[] predicateLengths = new long[ParseLimits.MAX_NESTING_DEPTH + 1];

  private int depth;
  private @Nullable Token lastToken;

  NestingLimitTokenizer(Tokenizer tokenizer, RdfSource source, LongConsumer growthListener) {
    super(tokenizer);
    this.source = source;
    this.growthListener = growthListener;
  }

  @Override
  public Token next() {
    Token token = super.next();
    if (depth > 0
        && lastToken != null
        && (lastToken.hasType(TokenType.LBRACKET) || lastToken.hasType(TokenType.SEMICOLON))) {
      recordPredicate(token);
    }
    lastToken = token;
    switch (token.getType()) {
      case LBRACKET, LPAREN -> openLevel(token);
      case RBRACKET, RPAREN -> depth--;
      case LT2, L_TRIPLE, L_ANN, TILDE ->
          throw source.createSyntaxError(
              token.getLine(), token.getColumn(), StatementSink.TRIPLE_TERM_ERROR);
      default -> {}
    }
    return token;
  }

  private void openLevel(Token token) {
    depth++;
    if (depth > ParseLimits.MAX_NESTING_DEPTH) {
      throw source.createLimitError(
          token.getLine(), token.getColumn(), ParseLimits.describeDeepNesting());
    }
    if (depth > 0) {
      predicateLengths[depth] = predicateLengths[depth - 1];
    }
  }

  private void recordPredicate(Token token) {
    long length =
        predicateLengths[depth - 1]
            + Strings.nullToEmpty(token.getImage()).length()
            + Strings.nullToEmpty(token.getImage2()).length();
    if (length > ParseLimits.MAX_STATEMENT_BYTES) {
      throw source.createLimitError(
          token.getLine(), token.getColumn(), ParseLimits.describeLongNestedNames());
    }
    growthListener.accept(length);
    predicateLengths[depth] = length;
  }

  /** Jena accepts a last statement {@code [ ... ]} without its dot, as a truncated file has it. */
  void checkDocumentEnd() {
    if (lastToken != null && lastToken.hasType(TokenType.RBRACKET)) {
      throw source.createSyntaxError(
          lastToken.getLine(), lastToken.getColumn(), "expected '.' after ']', found the end");
    }
  }
}
