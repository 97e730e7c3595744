package org.nunatak.load.parse;

import org.apache.jena.riot.tokens.Token;
import org.apache.jena.riot.tokens.Tokenizer;
import org.apache.jena.riot.tokens.TokenizerWrapper;
import org.nunatak.runtime.StoreException;

/** Bounds the recursion of the Turtle and TriG parsers. */
final class NestingLimitTokenizer extends TokenizerWrapper {
  private final RdfSource source;
  private int depth;

  NestingLimitTokenizer(Tokenizer tokenizer, RdfSource source) {
    super(tokenizer);
    this.source = source;
  }

  @Override
  public Token next() {
    Token token = super.next();
    switch (token.getType()) {
      case LBRACKET, LPAREN -> depth++;
      case RBRACKET, RPAREN -> depth--;
      case LT2, L_TRIPLE, L_ANN, TILDE ->
          throw new StoreException(
              StoreException.Code.INVALID_INPUT,
              source.describeError(
                  token.getLine(),
                  token.getColumn(),
                  "RDF 1.2 triple terms and annotations are not supported"));
      default -> {}
    }
    if (depth > ParseLimits.MAX_NESTING_DEPTH) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          source.describeError(
              token.getLine(),
              token.getColumn(),
              "nesting exceeds the limit of %d levels".formatted(ParseLimits.MAX_NESTING_DEPTH)));
    }
    return token;
  }
}
