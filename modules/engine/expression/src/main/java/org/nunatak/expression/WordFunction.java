package org.nunatak.expression;

import java.util.List;
import org.apache.jena.sparql.expr.E_Function;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.NodeValue;

/**
 * The internal functions to which text searches compile. Their first arguments are a string, the
 * text of a {@link WordQuery} and the name of its dialect.
 */
public enum WordFunction implements Functions.Definition {
  /** Whether the string matches. */
  MATCHES("urn:x-nunatak:words:matches"),
  /** 1 if the string has the phrase whose index is the fourth argument, otherwise 0. */
  HAS_PHRASE("urn:x-nunatak:words:has-phrase"),
  /**
   * The BM25 score. Further arguments are the number of all matches and then of those with each
   * phrase. Without them, every match counts as having every phrase.
   */
  SCORE("urn:x-nunatak:words:score");

  /** The IRIs of {@code bif:contains}, which is both a predicate and a function. */
  public static final List<String> VIRTUOSO_IRIS =
      List.of("bif:contains", "http://www.openlinksw.com/schemas/bif#contains");

  static final int COMMON_ARGUMENT_COUNT = 3;

  private final String iri;

  WordFunction(String iri) {
    this.iri = iri;
  }

  String getIri() {
    return iri;
  }

  public Expr createCall(
      Expr string, Expr search, WordQuery.Dialect dialect, List<Expr> furtherArguments) {
    ExprList arguments = new ExprList();
    List.of(string, search, NodeValue.makeString(dialect.name())).forEach(arguments::add);
    furtherArguments.forEach(arguments::add);
    return new E_Function(iri, arguments);
  }
}
