package org.nunatak.load.parse;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.apache.jena.datatypes.RDFDatatype;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.irix.IRIxResolver;
import org.apache.jena.riot.system.ErrorHandler;
import org.apache.jena.riot.system.FactoryRDFStd;
import org.apache.jena.riot.system.ParserProfileStd;
import org.apache.jena.riot.system.PrefixMapFactory;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sparql.util.Context;

/** Makes Jena keep terms as written, scope blank nodes and report the position of a statement. */
final class DocumentProfile extends ParserProfileStd {
  private static final Pattern LANGUAGE_TAG = Pattern.compile("[a-zA-Z]++(-[a-zA-Z0-9]++)*+");

  /** Whether a tokenizer has already checked labels, language tags and datatypes. */
  private final boolean isTurtleFamily;

  private final boolean[] forbiddenCharacters = new boolean[128];
  private long lineNumber;
  private long columnNumber;

  DocumentProfile(RdfSource source, ErrorHandler errorHandler, Context context) {
    super(
        new ScopedNodeFactory(source),
        errorHandler,
        IRIxResolver.create().base(source.baseIri()).resolve(true).allowRelative(false).build(),
        PrefixMapFactory.create(),
        context,
        /* checking= */ false,
        /* strictMode= */ true);
    isTurtleFamily = source.format().isTurtleFamily();
    for (int character = 0; character < forbiddenCharacters.length; character++) {
      // The W3C suites for Turtle and TriG require an error for braces.
      forbiddenCharacters[character] =
          IriSyntax.isDelimiter(character)
              || (isTurtleFamily && (character == '{' || character == '}'));
    }
  }

  long getLineNumber() {
    return lineNumber;
  }

  long getColumnNumber() {
    return columnNumber;
  }

  @Override
  public String resolveIRI(String iri, long line, long column) {
    for (int index = 0; index < iri.length(); index++) {
      char character = iri.charAt(index);

      if (character < forbiddenCharacters.length && forbiddenCharacters[character]) {
        getErrorHandler()
            .error("an IRI contains the character U+%04X".formatted((int) character), line, column);
      }
    }
    if (IriSyntax.hasScheme(iri)) {
      return iri;
    }
    String resolved = super.resolveIRI(iri, line, column);
    if (!IriSyntax.hasScheme(resolved)) {
      getErrorHandler().error("cannot resolve the relative IRI <%s>".formatted(iri), line, column);
    }
    return resolved;
  }

  @Override
  public Node createURI(String iri, long line, long column) {
    return NodeFactory.createURI(resolveIRI(iri, line, column));
  }

  @Override
  public Node createTypedLiteral(String lexicalForm, RDFDatatype datatype, long line, long column) {
    if (!isTurtleFamily && !resolveIRI(datatype.getURI(), line, column).equals(datatype.getURI())) {
      getErrorHandler()
          .error("the datatype <%s> is relative".formatted(datatype.getURI()), line, column);
    }
    return super.createTypedLiteral(lexicalForm, datatype, line, column);
  }

  @Override
  public Node createLangLiteral(String lexicalForm, String tag, long line, long column) {
    if (!isTurtleFamily && !LANGUAGE_TAG.matcher(tag).matches()) {
      getErrorHandler().error("'%s' is not a language tag".formatted(tag), line, column);
    }
    return super.createLangLiteral(lexicalForm, tag, line, column);
  }

  @Override
  public Node createBlankNode(Node scope, String label, long line, long column) {
    // An XML node ID may hold characters that no label may.
    return super.createBlankNode(
        scope,
        isTurtleFamily ? label : HexFormat.of().formatHex(label.getBytes(StandardCharsets.UTF_8)),
        line,
        column);
  }

  @Override
  public Triple createTriple(Node subject, Node predicate, Node object, long line, long column) {
    checkTriple(subject, predicate, object, line, column);
    lineNumber = line;
    columnNumber = column;
    return Triple.create(subject, predicate, object);
  }

  @Override
  public Quad createQuad(
      Node graph, Node subject, Node predicate, Node object, long line, long column) {
    checkQuad(graph, subject, predicate, object, line, column);
    lineNumber = line;
    columnNumber = column;
    return super.createQuad(graph, subject, predicate, object, line, column);
  }

  /** Derives labels from the document's scope, so that it keeps no table of labels. */
  private static final class ScopedNodeFactory extends FactoryRDFStd {
    private final String scope;
    private final String anonymousPrefix;
    private long anonymousCount;

    ScopedNodeFactory(RdfSource source) {
      scope = source.blankNodeScope();
      anonymousPrefix = scope + "a" + source.partIndex() + "_";
    }

    @Override
    public Node createBlankNode() {
      return NodeFactory.createBlankNode(anonymousPrefix + anonymousCount++);
    }

    @Override
    public Node createBlankNode(String label) {
      return NodeFactory.createBlankNode(scope + "_" + label);
    }
  }
}
