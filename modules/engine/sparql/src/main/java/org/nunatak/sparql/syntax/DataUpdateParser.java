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
import org.nunatak.expression.BlankNodeLabels;
import org.nunatak.load.parse.ParseLimits;
import org.nunatak.sparql.syntax.DataUpdate.Block;
import org.nunatak.sparql.syntax.Lexer.Token;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;

/**
 * Parses the usual commit, a {@link DataUpdate} with absolute IRIs, directly to term bytes. Each
 * {@code read} method returns false or -1 at anything else, including an error, and the full parser
 * then takes the whole request.
 */
final class DataUpdateParser {
  private static final byte[] RDF_TYPE = (RDF.uri + "type").getBytes(StandardCharsets.UTF_8);
  private static final int DEFAULT_GRAPH = -1;

  /** The offset of a term, and later its ID. */
  private static final long BYTES_PER_TERM = Integer.BYTES + Long.BYTES;

  /** A prefix, a blank node label or an operation, apart from its text. */
  private static final long BYTES_PER_ENTRY = 64;

  private final Lexer lexer;
  private final ParsedSize size;
  private final Map<String, byte[]> namespaces = new HashMap<>();
  private final TermBatchBuilder terms;
  private final ConstantReader constants;
  private final IntArrayList quadTerms = new IntArrayList(128);

  private final int[] recentTerms = new int[256];
  private final List<Block> blocks = new ArrayList<>();
  private final Map<String, Integer> blankNodesByLabel = new HashMap<>();

  /** Whether the current operation is INSERT DATA, and the index of its first term. */
  private boolean inserts;

  private int blockStartTerm;
  private long earlierQuadBytes;
  private boolean hasBlankNodes;
  private boolean hasReadDataKeyword;

  DataUpdateParser(Lexer lexer, DefaultPrefixes prefixes, ParsedSize size) {
    this.size = size;
    namespaces.putAll(prefixes.getEncodedIris());
    this.lexer = lexer;
    terms = new TermBatchBuilder(128, Math.min(lexer.text.length, 1 << 16));
    constants = new ConstantReader(lexer, namespaces, terms);
  }

  /** Returns the request, or null if it needs the full parser. */
  @Nullable DataUpdate parseRequest() {
    lexer.acceptsLenientIris = true;
    lexer.readToken();
    do {
      if (!readPrefixes()) {
        return null;
      }
      if (lexer.token == Token.END) {
        break;
      }
      int prologueEnd = lexer.start;
      inserts = acceptKeyword("insert");
      if (!inserts && !acceptKeyword("delete")) {
        return null;
      }
      if (!acceptKeyword("data")) {
        return blocks.isEmpty() ? parseConditionalUpdate(prologueEnd) : null;
      }
      hasReadDataKeyword = true;
      if (!readOperation()) {
        return null;
      }
    } while (acceptSymbol(';'));
    return finishRequest(null);
  }

  boolean hasReadDataKeyword() {
    return hasReadDataKeyword;
  }

  /** A blank node would be new for each solution, so the templates must have none. */
  private @Nullable DataUpdate parseConditionalUpdate(int prologueEnd) {
    if (!readOperation()) {
      return null;
    }
    if (!inserts && acceptKeyword("insert")) {
      inserts = true;
      if (!readOperation()) {
        return null;
      }
    }
    if (hasBlankNodes || !acceptKeyword("where") || !lexer.isSymbol('{')) {
      return null;
    }
    int patternStart = lexer.start;
    lexer.acceptsLenientIris = false;
    while (lexer.getDepth() > 0 && lexer.token != Token.END) {
      lexer.readToken();
    }
    String condition =
        lexer.decodeText(0, prologueEnd) + "ASK " + lexer.decodeText(patternStart, lexer.end);
    lexer.readToken();
    acceptSymbol(';');
    return finishRequest(condition);
  }

  private @Nullable DataUpdate finishRequest(@Nullable String condition) {
    return lexer.token == Token.END && !lexer.isIrregular()
        ? new DataUpdate(terms.buildView(), blocks, condition)
        : null;
  }

  private boolean readOperation() {
    blockStartTerm = terms.getCount();
    earlierQuadBytes += (long) Integer.BYTES * quadTerms.size();
    quadTerms.clear();
    reserveMemory();
    return readBlock(DEFAULT_GRAPH) && blocks.add(new Block(inserts, quadTerms.toIntArray()));
  }

  private boolean readPrefixes() {
    while (acceptKeyword("prefix")) {
      String name = getTokenText();
      if (lexer.token != Token.PREFIXED_NAME
          || name.indexOf(':') != name.length() - 1
          || lexer.readToken() != Token.IRI
          || !constants.declarePrefix(name.substring(0, name.length() - 1))) {
        return false;
      }
      reserveMemory();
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
    int subject =
        lexer.token == Token.NAME || lexer.isSymbol('[') ? readBlankNode(graph) : readIri();
    return readProperties(subject, graph);
  }

  private boolean readProperties(int subject, int graph) {
    do {
      int predicate = subject < 0 ? -1 : readPredicate();
      do {
        int object = predicate < 0 ? -1 : readObject(graph);
        if (object < 0) {
          return false;
        }
        quadTerms.add(subject);
        quadTerms.add(predicate);
        quadTerms.add(object);
        quadTerms.add(graph);
        reserveMemory();
      } while (acceptSymbol(','));
    } while (acceptSymbol(';')
        && !lexer.isSymbol('.')
        && !lexer.isSymbol(']')
        && !isEndOfTriples());
    return true;
  }

  private boolean isEndOfTriples() {
    return lexer.isSymbol('}') || lexer.isKeyword("graph");
  }

  private int readPredicate() {
    if (lexer.isKeyword("a") && lexer.text[lexer.start] == 'a') {
      lexer.readToken();
      terms.addText(TermBytes.IRI, RDF_TYPE, 0, RDF_TYPE.length);
      return mergeLastTerm();
    }
    return readIri();
  }

  private int readIri() {
    return lexer.token == Token.IRI || lexer.token == Token.PREFIXED_NAME ? readConstant() : -1;
  }

  private int readObject(int graph) {
    return lexer.token == Token.NAME || lexer.isSymbol('[') ? readBlankNode(graph) : readConstant();
  }

  /** A blank node may only be inserted, and its label may occur in only one operation. */
  private int readBlankNode(int graph) {
    if (acceptSymbol('[')) {
      int node = inserts ? addBlankNode() : -1;
      return (lexer.isSymbol(']') || readProperties(node, graph)) && acceptSymbol(']') ? node : -1;
    }
    String label = getTokenText();
    if (!inserts || !label.startsWith("_:") || label.length() == 2 || label.charAt(2) < '0') {
      return -1;
    }
    lexer.readToken();
    int node = blankNodesByLabel.computeIfAbsent(label, _ -> addBlankNode());
    return node >= blockStartTerm ? node : -1;
  }

  private int addBlankNode() {
    hasBlankNodes = true;
    byte[] label = BlankNodeLabels.createLabel();
    return terms.addText(TermBytes.BLANK, label, 0, label.length);
  }

  private String getTokenText() {
    return lexer.decodeText(lexer.start, lexer.end);
  }

  private int readConstant() {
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
    return advanceIf(added) ? mergeLastTerm() : -1;
  }

  /** Returns the index of the last term, or drops it for an equal recent one, to intern it once. */
  private int mergeLastTerm() {
    int last = terms.getCount() - 1;
    if (inserts) {
      ParseLimits.checkTermLength(terms.getEnd(last) - terms.getStart(last));
    }
    reserveMemory();
    byte[] data = terms.getData();
    int slot =
        (int) TermBytes.computeHash(data, terms.getStart(last), terms.getEnd(last))
            & (recentTerms.length - 1);
    int recent = recentTerms[slot];
    if (recent < last
        && Arrays.equals(
            data,
            terms.getStart(recent),
            terms.getEnd(recent),
            data,
            terms.getStart(last),
            terms.getEnd(last))) {
      terms.truncate(last);
      return recent;
    }
    recentTerms[slot] = last;
    return last;
  }

  private void reserveMemory() {
    size.setBytes(
        terms.getSizeInBytes()
            + BYTES_PER_TERM * terms.getCount()
            + earlierQuadBytes
            + (long) Integer.BYTES * quadTerms.size()
            + BYTES_PER_ENTRY * (namespaces.size() + blankNodesByLabel.size() + blocks.size()));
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
