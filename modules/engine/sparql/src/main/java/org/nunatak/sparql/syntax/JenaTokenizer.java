package org.nunatak.sparql.syntax;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.jena.sparql.lang.sparql_11.javacc.JavaCharStream;
import org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11TokenManager;
import org.apache.jena.sparql.lang.sparql_11.javacc.Token;
import org.nunatak.query.algebra.CompilationDeadline;

/**
 * Jena's tokenizer, which can also read lenient IRIs: absolute ones with a character that loads
 * accept and SPARQL's grammar does not, as in {@code <http://example.org/a|b>}.
 */
final class JenaTokenizer extends SPARQLParser11TokenManager {
  private final boolean acceptsLenientIris;
  private final Deque<Token> serviceKeywords = new ArrayDeque<>();
  private boolean hasReadLenientIri;

  JenaTokenizer(String text, boolean acceptsLenientIris) {
    // The stream would enlarge its buffer in small steps, which is quadratic for a long token.
    super(new JavaCharStream(new StringReader(text), 1, 1, text.length() + 2));
    this.acceptsLenientIris = acceptsLenientIris;
  }

  static boolean isIriCharacter(int character) {
    return character > ' ' && character != '<' && character != '>';
  }

  boolean hasReadLenientIri() {
    return hasReadLenientIri;
  }

  /** Removes and returns the last SERVICE token that has been read. */
  Token popServiceKeyword() {
    return serviceKeywords.pop();
  }

  @Override
  public Token getNextToken() {
    CompilationDeadline.countStep();
    Token token = super.getNextToken();
    if (token.kind == SERVICE) {
      serviceKeywords.push(token);
    }
    if (!acceptsLenientIris || token.kind != LT) {
      return token;
    }
    StringBuilder rest = new StringBuilder();
    try {
      do {
        rest.append(input_stream.readChar());
      } while (isIriCharacter(rest.charAt(rest.length() - 1)));
    } catch (IOException endOfText) {
      input_stream.backup(rest.length());
      return token;
    }
    byte[] bytes = rest.toString().getBytes(StandardCharsets.UTF_8);
    if (bytes[bytes.length - 1] == '>' && ConstantReader.isAbsolute(bytes, 0, bytes.length)) {
      token.kind = IRIref;
      token.image += rest;
      hasReadLenientIri = true;
    } else {
      input_stream.backup(rest.length());
    }
    return token;
  }
}
