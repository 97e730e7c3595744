package org.nunatak.sparql.syntax;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.SizeLimit;
import org.nunatak.sparql.syntax.Lexer.Token;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

/** The text of a request, divided into constants and the text around them. */
final class TokenizedRequest {
  private static final int CONSTANT_LIMIT = 512;

  /** A token takes up to 300 bytes in the syntax trees and the plan. */
  private static final long TOKEN_LIMIT = SizeLimit.REQUEST_TOKENS.getValue();

  // Bytes that do not occur in UTF-8.
  private static final int IRI_PLACEHOLDER = 0xFD;
  private static final int LITERAL_PLACEHOLDER = 0xFE;
  private static final int SEPARATOR = 0xFF;

  private final Lexer lexer;
  private final String baseIri;

  /** The start and end of each constant. */
  private final IntArrayList bounds = new IntArrayList(64);

  private final BitSet likelyParameters = new BitSet();

  /** Whether the text has SERVICE, or a prologue that applies to only some of its constants. */
  private boolean needsConstants;

  private int tokenCount;

  TokenizedRequest(String text, String baseIri) {
    this.lexer = new Lexer(text);
    this.baseIri = baseIri;
    // The grammar requires certain tokens after these keywords, so they belong to the shape.
    int requiredCount = 0;
    StructuralConstants structuralConstants = new StructuralConstants();
    for (Token token = lexer.readToken(); token != Token.END; token = lexer.readToken()) {
      if (++tokenCount > TOKEN_LIMIT) {
        throw new StoreException(
            StoreException.Code.LIMIT_EXCEEDED,
            "the request exceeds the limit of %d tokens, which is one per KiB of heap"
                .formatted(TOKEN_LIMIT));
      }
      boolean isStructural = structuralConstants.addToken(lexer);
      if (requiredCount > 0) {
        requiredCount--;
      } else if (token == Token.WORD) {
        requiredCount = countRequiredTokens();
        needsConstants |=
            lexer.isKeyword("service") || (lexer.isKeyword("prefix") && !bounds.isEmpty());
      } else if (isConstant(token)) {
        likelyParameters.set(getConstantCount(), !isStructural);
        bounds.add(lexer.start);
        bounds.add(lexer.end);
      }
    }
  }

  /** Returns whether the constants are known exactly, and are worth lifting. */
  boolean isLiftable() {
    return !lexer.isIrregular() && !needsConstants && getConstantCount() <= CONSTANT_LIMIT;
  }

  /** Returns the constants that are not evidently predicates or classes. */
  BitSet getLikelyParameters() {
    return likelyParameters;
  }

  int getTokenCount() {
    return tokenCount;
  }

  int getConstantCount() {
    return bounds.size() / 2;
  }

  /** Returns the base IRI and the text, with a placeholder for each constant in {@code lifted}. */
  ByteKey createKey(IntPredicate lifted) {
    byte[] base = baseIri.getBytes(StandardCharsets.UTF_8);
    TermBatchBuilder key = new TermBatchBuilder(0, base.length + lexer.text.length + 2);
    key.appendBytes(base, 0, base.length).appendByte(SEPARATOR);
    int copiedEnd = 0;
    for (int index = 0; index < getConstantCount(); index++) {
      if (lifted.test(index)) {
        int start = bounds.getInt(2 * index);

        key.appendBytes(lexer.text, copiedEnd, start);
        key.appendByte(isLiteral(index) ? LITERAL_PLACEHOLDER : IRI_PLACEHOLDER);
        copiedEnd = bounds.getInt(2 * index + 1);
      }
    }
    return new ByteKey(key.appendBytes(lexer.text, copiedEnd, lexer.text.length));
  }

  /** Returns the text with a marker IRI for each constant in {@code lifted}. */
  String createMarkedText(IntPredicate lifted) {
    StringBuilder marked = new StringBuilder();
    int copiedEnd = 0;
    for (int index = 0; index < getConstantCount(); index++) {
      if (lifted.test(index)) {
        marked.append(lexer.decodeText(copiedEnd, bounds.getInt(2 * index)));
        marked.append(ParameterLifter.createMarker(index, isLiteral(index)));
        copiedEnd = bounds.getInt(2 * index + 1);
      }
    }
    return marked.append(lexer.decodeText(copiedEnd, lexer.text.length)).toString();
  }

  /** Returns the terms of the constants {@code indexes}, or null if one needs the full parser. */
  @Nullable TermBatch readConstants(
      BitSet indexes, Map<String, byte[]> namespaces, ParsedSize iriSize) {
    TermBatchBuilder terms = new TermBatchBuilder();
    ConstantReader reader = new ConstantReader(lexer, namespaces, terms);
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      lexer.end = bounds.getInt(2 * index);
      lexer.readToken();
      int oldSize = terms.getSizeInBytes();
      if (!reader.addConstant()) {
        return null;
      }
      iriSize.addBytes(Math.max(0, terms.getSizeInBytes() - oldSize - (lexer.end - lexer.start)));
    }
    return terms.buildView();
  }

  /**
   * Quotes, digits and the dot precede every character that can start an IRI or a prefixed name.
   */
  private boolean isLiteral(int index) {
    return lexer.text[bounds.getInt(2 * index)] <= '9';
  }

  private int countRequiredTokens() {
    if (lexer.isKeyword("prefix") || lexer.isKeyword("separator")) {
      return 2;
    }
    return lexer.isKeyword("base") || lexer.isKeyword("limit") || lexer.isKeyword("offset") ? 1 : 0;
  }

  /** A sign is part of a number in a pattern but an operator in an expression, so both stay. */
  private boolean isConstant(Token token) {
    return switch (token) {
      case IRI, PREFIXED_NAME, LITERAL -> true;
      case NUMBER ->
          lexer.start > 0
              && lexer.text[lexer.start - 1] != '-'
              && lexer.text[lexer.start - 1] != '+';
      default -> false;
    };
  }
}
