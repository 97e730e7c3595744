package org.nunatak.load.parse;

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
  private final boolean[] forbiddenCharacters = new boolean[128];
  private long lineNumber;
  private long columnNumber;

  DocumentProfile(RdfSource source, ErrorHandler errorHandler, Context context) {
    super(
        new ScopedNodeFactory(source.blankNodeScope()),
        errorHandler,
        IRIxResolver.create().base(source.baseIri()).resolve(true).allowRelative(false).build(),
        PrefixMapFactory.create(),
        context,
        /* checking= */ false,
        /* strictMode= */ true);
    for (int character = 0; character < forbiddenCharacters.length; character++) {
      // The W3C suites for Turtle and TriG require an error for braces.
      forbiddenCharacters[character] =
          IriSyntax.isDelimiter(character)
              || (source.format().isTurtleFamily() && (character == '{' || character == '}'));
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
    private long anonymousCount;

    ScopedNodeFactory(String scope) {
      this.scope = scope;
    }

    @Override
    public Node createBlankNode() {
      return NodeFactory.createBlankNode(scope + "a" + anonymousCount++);
    }

    /** The suffix keeps an XML node ID that ends in a dot a valid label. */
    @Override
    public Node createBlankNode(String label) {
      return NodeFactory.createBlankNode(scope + "_" + label + "_");
    }
  }
}
