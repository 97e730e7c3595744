package org.nunatak.sparql.syntax;

import com.google.common.base.Ascii;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.query.Query;
import org.apache.jena.query.QueryParseException;
import org.apache.jena.query.Syntax;
import org.apache.jena.shared.JenaException;
import org.apache.jena.sparql.core.Prologue;
import org.apache.jena.sparql.expr.E_IRI;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.nodevalue.NodeValueNode;
import org.apache.jena.sparql.lang.SyntaxVarScope;
import org.apache.jena.sparql.lang.sparql_11.javacc.ParseException;
import org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11;
import org.apache.jena.sparql.lang.sparql_11.javacc.Token;
import org.apache.jena.sparql.lang.sparql_11.javacc.TokenMgrError;
import org.apache.jena.sparql.modify.UpdateRequestSink;
import org.apache.jena.sparql.modify.request.QuadAccSink;
import org.apache.jena.sparql.modify.request.UpdateDeleteWhere;
import org.apache.jena.sparql.modify.request.UpdateModify;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.sparql.syntax.ElementGroup;
import org.apache.jena.sparql.syntax.ElementService;
import org.apache.jena.sys.JenaSystem;
import org.apache.jena.update.Update;
import org.apache.jena.update.UpdateRequest;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Symbols;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.IriSyntax;
import org.nunatak.term.TermNodes;
import org.nunatak.term.XsdType;

/** Jena's SPARQL 1.1 parser, changed to accept and keep absolute IRIs as loads do. */
final class JenaParser extends SPARQLParser11 {
  private static final int MESSAGE_LIMIT = 300;
  private static final Pattern POSITION = Pattern.compile("at line (\\d+), column (\\d+)");
  private static final Pattern INVALID_WORD = Pattern.compile("after prefix \"(\\w+)\"$");
  private static final Pattern LONG_ESCAPE = Pattern.compile("\\\\U(\\p{XDigit}{8})");

  static {
    JenaSystem.init();
  }

  private interface Rule {
    void parseText() throws ParseException;
  }

  /** Jena keeps this state once for a whole request, and a subquery overwrites it. */
  private record AggregateScope(boolean allowsAggregates, int aggregateDepth) {}

  private final Deque<AggregateScope> enclosingScopes = new ArrayDeque<>();
  private final JenaTokenizer tokenizer;
  private final ParsedSize iriSize;

  /** Jena's prologue would resolve a {@code file:} base against the working directory. */
  private String baseIri = "";

  /** The names of the GRAPH blocks in the quads of the current update operation. */
  private final List<Node> blockGraphs = new ArrayList<>();

  private int rowValueCount;

  private JenaParser(JenaTokenizer tokenizer, ParsedSize iriSize) {
    super(tokenizer);
    this.iriSize = iriSize;
    this.tokenizer = tokenizer;
  }

  static Query parseQuery(
      String text, String baseIri, DefaultPrefixes prefixes, ParsedSize iriSize) {
    return parseText(text, iriSize, parser -> readQuery(parser, baseIri, prefixes));
  }

  static UpdateRequest parseUpdate(
      String text, String baseIri, DefaultPrefixes prefixes, ParsedSize iriSize) {
    return parseText(text, iriSize, parser -> readUpdate(parser, baseIri, prefixes));
  }

  /** Lenient IRIs are tried second, because {@code ?a<f:g(?b)||?c>0} is valid and contains none. */
  private static <T> T parseText(String text, ParsedSize iriSize, Function<JenaParser, T> grammar) {
    try {
      return grammar.apply(new JenaParser(new JenaTokenizer(text, false), iriSize));
    } catch (StoreException strictError) {
      if (strictError.getCode() != StoreException.Code.INVALID_INPUT) {
        throw strictError;
      }
      JenaTokenizer tokenizer = new JenaTokenizer(text, true);
      try {
        return grammar.apply(new JenaParser(tokenizer, iriSize));
      } catch (StoreException lenientError) {
        throw tokenizer.hasReadLenientIri() ? lenientError : strictError;
      }
    }
  }

  private static Query readQuery(JenaParser parser, String baseIri, DefaultPrefixes prefixes) {
    Query query = ParseDeadline.createQuery();
    parser.applyRule(() -> {
      query.setSyntax(Syntax.syntaxSPARQL_11);
      query.setStrict(true);
      parser.baseIri = baseIri;
      prefixes.declareIn(query);
      parser.setQuery(query);
      parser.QueryUnit();
      SyntaxVarScope.check(query);
      LongCalls.groupArguments(query);
      GroupScopes.applyRules(query);
    });
    return query;
  }

  private static UpdateRequest readUpdate(
      JenaParser parser, String baseIri, DefaultPrefixes prefixes) {
    UpdateRequest request = new UpdateRequest();
    parser.applyRule(() -> {
      parser.baseIri = baseIri;
      prefixes.declareIn(request);
      parser.setUpdate(request, new UpdateRequestSink(request));
      parser.UpdateUnit();
      for (Update operation : request) {
        if (operation instanceof UpdateModify modify) {
          SyntaxVarScope.checkElement(modify.getWherePattern());
        }
      }
    });
    return request;
  }

  /** Inner groups have ended before, so the last SERVICE tokens are those of {@code group}. */
  @Override
  protected void endGroup(ElementGroup group) {
    super.endGroup(group);
    List<Element> elements = group.getElements();
    for (int index = elements.size() - 1; index >= 0; index--) {
      if (elements.get(index) instanceof ElementService service) {
        elements.set(
            index,
            ServiceSource.attachSource(
                service, tokenizer.popServiceKeyword(), this::resolveName, baseIri));
      }
    }
    elements.forEach(ContainsScopes::preserveNestedGroup);
    elements.replaceAll(LongCalls::groupArguments);
    elements.replaceAll(ParseDeadline::monitorElement);
  }

  /** Jena calls this after the name of a GRAPH block, and again after its closing brace. */
  @Override
  protected void setAccGraph(QuadAccSink quads, Node graph) {
    if (token.kind != RBRACE) {
      blockGraphs.add(graph);
    }
    super.setAccGraph(quads, graph);
  }

  @Override
  protected void startUpdateOperation() {
    blockGraphs.clear();
    super.startUpdateOperation();
  }

  @Override
  protected void emitUpdate(Update update) {
    super.emitUpdate(
        update instanceof UpdateDeleteWhere delete
            ? new DeleteWhere(delete.getQuads(), blockGraphs)
            : update);
  }

  @Override
  protected void startDataBlockValueRow(int line, int column) {
    rowValueCount = 0;
    super.startDataBlockValueRow(line, column);
  }

  /** Jena would copy a row in time quadratic in its width, before the translation refuses it. */
  @Override
  protected void emitDataBlockValue(@Nullable Node value, int line, int column) {
    Symbols.checkSlotCount(++rowValueCount);
    super.emitDataBlockValue(value, line, column);
  }

  @Override
  protected Query newSubQuery(Prologue prologue) {
    Query subquery = ParseDeadline.createQuery();
    subquery.setSyntax(getQuery().getSyntax());
    return subquery;
  }

  @Override
  protected void startSubSelect(int line, int column) {
    enclosingScopes.push(
        new AggregateScope(getAllowAggregatesInExpressions(), super.getAggregateDepth()));
    setAllowAggregatesInExpressions(false);
    super.startSubSelect(line, column);
  }

  /** Counts only the open aggregates of the innermost query. */
  @Override
  protected int getAggregateDepth() {
    AggregateScope enclosing = enclosingScopes.peek();
    return super.getAggregateDepth() - (enclosing == null ? 0 : enclosing.aggregateDepth());
  }

  @Override
  protected Query endSubSelect(int line, int column) {
    setAllowAggregatesInExpressions(enclosingScopes.pop().allowsAggregates());
    Query subquery = super.endSubSelect(line, column);
    LongCalls.groupArguments(subquery);
    GroupScopes.applyRules(subquery);
    return subquery;
  }

  private String resolveName(Token name) {
    return name.kind == IRIref
        ? resolveQuotedIRI(name.image, name.beginLine, name.beginColumn)
        : resolvePName(name.image, name.beginLine, name.beginColumn);
  }

  /** The character stream has decoded four-digit escapes; any other backslash is a character. */
  @Override
  protected String resolveQuotedIRI(String image, int line, int column) {
    String iri = stripQuotes(image);
    if (iri.indexOf('\\') >= 0) {
      iri =
          LONG_ESCAPE
              .matcher(iri)
              .replaceAll(escape ->
                  Matcher.quoteReplacement(
                      Character.toString(HexFormat.fromHexDigits(escape.group(1)))));
    }
    checkString(iri, line, column);
    OptionalInt delimiter = iri.chars().filter(IriSyntax::isDelimiter).findFirst();
    if (delimiter.isPresent()) {
      throw new QueryParseException(
          "an IRI contains the character U+%04X".formatted(delimiter.getAsInt()), line, column);
    }
    return resolveIRI(iri, line, column);
  }

  /**
   * A constant gets no Jena value. Computing one is slow, and Jena would refuse an XPath pattern of
   * REGEX or REPLACE that is not valid in Java.
   */
  @Override
  protected Expr asExpr(Node node) {
    return node.isVariable() ? super.asExpr(node) : new NodeValueNode(node);
  }

  @Override
  protected Node createLiteralInteger(String lexicalForm) {
    return TermNodes.createTypedLiteral(lexicalForm, XsdType.INTEGER.getIri());
  }

  @Override
  protected Node createLiteralDecimal(String lexicalForm) {
    return TermNodes.createTypedLiteral(lexicalForm, XsdType.DECIMAL.getIri());
  }

  @Override
  protected String resolveIRI(String iri, int line, int column) {
    if (IriSyntax.hasScheme(iri)) {
      return iri;
    }
    if (!IriSyntax.isRelativeReference(iri)) {
      throw new QueryParseException(
          "cannot resolve the IRI <%s>: its scheme is invalid".formatted(iri), line, column);
    }
    return countExpansion(iri, IriSyntax.resolveReference(baseIri, iri));
  }

  @Override
  protected void setBase(String iri, int line, int column) {
    baseIri = resolveIRI(iri, line, column);
  }

  @Override
  protected Expr makeFunction_IRI(Expr reference) {
    return new E_IRI(baseIri, reference);
  }

  @Override
  protected Expr makeFunction_URI(Expr reference) {
    return makeFunction_IRI(reference);
  }

  @Override
  protected Node createNode(String iri) {
    return NodeFactory.createURI(iri);
  }

  @Override
  protected Node createLiteral(
      String lexicalForm, @Nullable String language, @Nullable String datatype) {
    return datatype == null
        ? TermNodes.createLanguageString(lexicalForm, language == null ? "" : language)
        : TermNodes.createTypedLiteral(lexicalForm, datatype);
  }

  @Override
  protected String resolvePName(String name, int line, int column) {
    return countExpansion(name, super.resolvePName(name, line, column));
  }

  private String countExpansion(String name, String iri) {
    iriSize.addBytes(Math.max(0, iri.length() - name.length()));
    return iri;
  }

  private void applyRule(Rule rule) {
    try {
      rule.parseText();
    } catch (ParseException exception) {
      var unexpected = token.next != null ? token.next : token;
      String message =
          unexpected.kind == EOF ? "unexpected end of input" : "unexpected " + unexpected.image;
      throw createError(unexpected.beginLine, unexpected.beginColumn, message);
    } catch (TokenMgrError error) {
      String message = String.valueOf(error.getMessage());
      Matcher position = POSITION.matcher(message);
      throw position.find()
          ? createError(
              Integer.parseInt(position.group(1)),
              Integer.parseInt(position.group(2)),
              describeInvalidToken(message.substring(position.end())))
          : createError(token.endLine, token.endColumn, "invalid token");
    } catch (QueryParseException exception) {
      String message = String.valueOf(exception.getMessage()).replaceFirst("^Line .*?: ", "");
      throw exception.getLine() > 0
          ? createError(exception.getLine(), exception.getColumn(), message)
          : createError(token.endLine, token.endColumn, message);
    } catch (VirtualMachineError error) {
      throw error;
    } catch (JenaException | IllegalArgumentException | Error exception) {
      // The generated character stream reports a malformed escape as a plain Error.
      throw createError(token.endLine, token.endColumn, String.valueOf(exception.getMessage()));
    }
  }

  private static String describeInvalidToken(String detail) {
    Matcher word = INVALID_WORD.matcher(detail);
    return word.find()
        ? "invalid token: %s is neither a keyword nor a prefixed name".formatted(word.group(1))
        : "invalid token" + detail;
  }

  private static StoreException createError(int line, int column, String message) {
    return new StoreException(
        StoreException.Code.INVALID_INPUT,
        "syntax error at line %d, column %d: %s"
            .formatted(
                Math.max(1, line),
                Math.max(1, column),
                Ascii.truncate(message, MESSAGE_LIMIT, "...")));
  }
}
