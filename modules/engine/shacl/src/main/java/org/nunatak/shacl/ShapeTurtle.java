package org.nunatak.shacl;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.jena.atlas.io.AWriter;
import org.apache.jena.atlas.io.IndentedLineBuffer;
import org.apache.jena.datatypes.RDFDatatype;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.irix.IRIxResolver;
import org.apache.jena.riot.lang.LangTurtle;
import org.apache.jena.riot.out.NodeFormatter;
import org.apache.jena.riot.out.NodeFormatterTTL;
import org.apache.jena.riot.out.NodeToLabel;
import org.apache.jena.riot.system.ErrorHandlerFactory;
import org.apache.jena.riot.system.FactoryRDFStd;
import org.apache.jena.riot.system.ParserProfileStd;
import org.apache.jena.riot.system.PrefixMapFactory;
import org.apache.jena.riot.system.StreamRDFBase;
import org.apache.jena.riot.tokens.TokenizerText;
import org.apache.jena.shacl.vocabulary.SHACL;
import org.apache.jena.sparql.util.Context;
import org.apache.jena.vocabulary.RDF;
import org.nunatak.term.TermNodes;
import org.nunatak.term.XsdType;

/** Writes and reads the copy of a shapes graph that a binding holds. */
final class ShapeTurtle {
  private static final Map<String, String> PREFIXES =
      ImmutableMap.of("sh", SHACL.getURI(), "rdf", RDF.getURI(), "xsd", XsdType.NAMESPACE);

  /** Jena would also abbreviate "-" and "e1", which are no Turtle tokens. */
  private static final Pattern BARE_LITERAL =
      Pattern.compile("true|false|[+-]?(?:\\d++|\\d*+\\.\\d++)(?:[eE][+-]?\\d++)?");

  private ShapeTurtle() {}

  /** Equal lists give equal texts, whatever the labels of their blank nodes are. */
  static String formatTriples(List<Triple> triples) {
    NodeFormatter formatter =
        new NodeFormatterTTL(
            null, PrefixMapFactory.create(PREFIXES), NodeToLabel.createScopeByDocument()) {
          @Override
          protected boolean writeLiteralAbbreviated(AWriter output, String text, String datatype) {
            return BARE_LITERAL.matcher(text).matches()
                && super.writeLiteralAbbreviated(output, text, datatype);
          }
        };
    IndentedLineBuffer output = new IndentedLineBuffer();
    PREFIXES.forEach((prefix, iri) -> output.println("PREFIX %s: <%s>".formatted(prefix, iri)));
    for (Triple triple : triples) {
      for (Node node : List.of(triple.getSubject(), triple.getPredicate(), triple.getObject())) {
        formatter.format(output, node);
        output.print(' ');
      }
      output.println(".");
    }
    return output.asString();
  }

  /**
   * Returns the triples in the order of {@code turtle}. No IRI is resolved, and no term checked.
   */
  static List<Triple> parseTriples(String turtle) {
    Context context = new Context();
    ParserProfileStd profile =
        new ParserProfileStd(
            new FactoryRDFStd(),
            ErrorHandlerFactory.errorHandlerNoLogging,
            IRIxResolver.create().noBase().build(),
            PrefixMapFactory.create(),
            context,
            /* checking= */ false,
            /* strictMode= */ false) {
          @Override
          public String resolveIRI(String iri, long line, long column) {
            return iri;
          }

          @Override
          public Node createURI(String iri, long line, long column) {
            return NodeFactory.createURI(iri);
          }

          @Override
          public Node createTypedLiteral(String text, RDFDatatype type, long line, long column) {
            return TermNodes.createTypedLiteral(text, type.getURI());
          }
        };
    List<Triple> triples = new ArrayList<>();
    StreamRDFBase sink =
        new StreamRDFBase() {
          @Override
          public void triple(Triple triple) {
            triples.add(triple);
          }
        };
    new LangTurtle(TokenizerText.fromString(turtle), profile, sink, context).parse();
    return triples;
  }
}
