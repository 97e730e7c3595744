package org.nunatak.load.parse;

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
  private int depth;
  private @Nullable Token lastToken;

  NestingLimitTokenizer(Tokenizer tokenizer, RdfSource source) {
    super(tokenizer);
    this.source = source;
  }

  @Override
  public Token next() {
    Token token = super.next();
    lastToken = token;
    switch (token.getType()) {
      case LBRACKET, LPAREN -> depth++;
      case RBRACKET, RPAREN -> depth--;
      case LT2, L_TRIPLE, L_ANN, TILDE ->
          throw source.createSyntaxError(
              token.getLine(), token.getColumn(), StatementSink.TRIPLE_TERM_ERROR);
      default -> {}
    }
    if (depth > ParseLimits.MAX_NESTING_DEPTH) {
      throw source.createLimitError(
          token.getLine(), token.getColumn(), ParseLimits.describeDeepNesting());
    }
    return token;
  }

  /** Jena accepts a last statement {@code [ ... ]} without its dot, as a truncated file has it. */
  void checkDocumentEnd() {
    if (lastToken != null && lastToken.hasType(TokenType.RBRACKET)) {
      throw source.createSyntaxError(
          lastToken.getLine(), lastToken.getColumn(), "expected '.' after ']', found the end");
    }
  }
}
