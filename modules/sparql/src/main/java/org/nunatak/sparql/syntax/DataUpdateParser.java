package org.nunatak.sparql.syntax;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.jena.vocabulary.RDF;
import org.jspecify.annotations.Nullable;
import org.nunatak.sparql.syntax.Lexer.Token;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;

/**
 * Parses the usual commit, INSERT DATA and DELETE DATA with absolute IRIs, directly to term bytes.
 * Each {@code read} method returns false or -1 at anything else, including an error, and the full
 * parser then takes the whole request.
 */
final class DataUpdateParser {
  private static final byte[] RDF_TYPE = (RDF.uri + "type").getBytes(StandardCharsets.UTF_8);
  private static final int DEFAULT_GRAPH = -1;

  private final Lexer lexer;
  private final Map<String, byte[]> namespaces = new HashMap<>();
  private final TermBatchBuilder terms;
  private final ConstantReader constants;
  private final IntArrayList quadTerms = new IntArrayList(128);

  DataUpdateParser(Lexer lexer) {
    this.lexer = lexer;
    terms = new TermBatchBuilder(128, Math.min(lexer.text.length, 1 << 16));
    constants = new ConstantReader(lexer, namespaces, terms);
  }

  /** Returns the request, or null if it needs the full parser. */
  UpdateSyntax.@Nullable Data parseRequest() {
    List<DataBlock> blocks = new ArrayList<>();
    lexer.readToken();
    do {
      if (!readPrefixes()) {
        return null;
      }
      if (lexer.token == Token.END) {
        break;
      }
      boolean inserts = acceptKeyword("insert");
      if (!(inserts || acceptKeyword("delete"))
          || !acceptKeyword("data")
          || !readBlock(DEFAULT_GRAPH)) {
        return null;
      }
      blocks.add(new DataBlock(inserts, quadTerms.toIntArray()));
      quadTerms.clear();
    } while (acceptSymbol(';'));
    return lexer.token == Token.END && !lexer.isIrregular()
        ? new UpdateSyntax.Data(terms.buildView(), blocks)
        : null;
  }

  private boolean readPrefixes() {
    while (acceptKeyword("prefix")) {
      String name =
          new String(lexer.text, lexer.start, lexer.end - lexer.start, StandardCharsets.UTF_8);
      if (lexer.token != Token.PREFIXED_NAME
          || name.indexOf(':') != name.length() - 1
          || lexer.readToken() != Token.IRI
          || !ConstantReader.isAbsolute(lexer.text, lexer.start + 1, lexer.end - 1)) {
        return false;
      }
      namespaces.put(
          name.substring(0, name.length() - 1),
          Arrays.copyOfRange(lexer.text, lexer.start + 1, lexer.end - 1));
      lexer.readToken();
    }
    return true;
  }

  private boolean readBlock(int graph) {
    if (!acceptSymbol('{')) {
      return false;
    }
    while (!acceptSymbol('}')) {
      if (graph == DEFAULT_GRAPH && acceptKeyword("graph")) {
        int name = readIri();
        if (name < 0 || !readBlock(name)) {
          return false;
        }
        acceptSymbol('.');
      } else if (!readTriples(graph) || !(acceptSymbol('.') || isEndOfTriples())) {
        return false;
      }
    }
    return true;
  }

  private boolean readTriples(int graph) {
    int subject = readIri();
    do {
      int predicate = subject < 0 ? -1 : readPredicate();
      do {
        int object = predicate < 0 ? -1 : readObject();
        if (object < 0) {
          return false;
        }
        quadTerms.add(subject);
        quadTerms.add(predicate);
        quadTerms.add(object);
        quadTerms.add(graph);
      } while (acceptSymbol(','));
    } while (acceptSymbol(';') && !lexer.isSymbol('.') && !isEndOfTriples());
    return true;
  }

  private boolean isEndOfTriples() {
    return lexer.isSymbol('}') || lexer.isKeyword("graph");
  }

  private int readPredicate() {
    if (lexer.isKeyword("a") && lexer.text[lexer.start] == 'a') {
      lexer.readToken();
      return terms.addText(TermBytes.IRI, RDF_TYPE, 0, RDF_TYPE.length);
    }
    return readIri();
  }

  private int readIri() {
    return lexer.token == Token.IRI || lexer.token == Token.PREFIXED_NAME ? readObject() : -1;
  }

  private int readObject() {
    int start = lexer.start;
    boolean added;
    if (lexer.isIrregular()) {
      added = false;
    } else if (lexer.isKeyword("true") || lexer.isKeyword("false")) {
      InlineLiterals.addTerm(terms, InlineLiterals.fromBoolean(lexer.isKeyword("true")));
      added = true;
    } else if (lexer.isSymbol('-') || lexer.isSymbol('+')) {
      added =
          lexer.readToken() == Token.NUMBER
              && lexer.start == start + 1
              && constants.addNumber(start);
    } else {
      added = constants.addConstant();
    }
    lexer.readToken();
    return added ? terms.getCount() - 1 : -1;
  }

  private boolean acceptKeyword(String keyword) {
    return advanceIf(lexer.isKeyword(keyword));
  }

  private boolean acceptSymbol(char symbol) {
    return advanceIf(lexer.isSymbol(symbol));
  }

  private boolean advanceIf(boolean condition) {
    if (condition) {
      lexer.readToken();
    }
    return condition;
  }
}
