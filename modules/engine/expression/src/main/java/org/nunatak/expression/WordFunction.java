package org.nunatak.expression;

import com.google.common.collect.Lists;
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
  /** Whether the string has the phrase whose index is the fourth argument. */
  HAS_PHRASE("urn:x-nunatak:words:has-phrase"),
  /** The score. Further arguments are the weights of {@link WordQuery#computeScore}. */
  SCORE("urn:x-nunatak:words:score"),
  /** The {@link TermBytes#computeShardedHash} of the string, which is the only argument. */
  HASH("urn:x-nunatak:words:hash"),
  /** The filter of a ranked search. The query engine replaces it, and evaluating it is an error. */
  SEARCH("urn:x-nunatak:words:search");

  /** The IRIs of {@code bif:contains}, which is both a predicate and a function. */
  public static final List<String> VIRTUOSO_IRIS =
      List.of("bif:contains", "http://www.openlinksw.com/schemas/bif#contains");

  static final int COMMON_ARGUMENT_COUNT = 3;

  /** Ends the IRI of the {@link Lenient} form of a function. */
  static final String LENIENT_SUFFIX = ":lenient";

  /** As {@code function}, but an invalid search is an error of the expression, not of the query. */
  record Lenient(WordFunction function) implements Functions.Definition {}

  private final String iri;

  WordFunction(String iri) {
    this.iri = iri;
  }

  String getIri() {
    return iri;
  }

  public Expr createCall(
      Expr string, Expr search, WordQuery.Dialect dialect, List<Expr> furtherArguments) {
    List<Expr> arguments = Lists.newArrayList(string, search, NodeValue.makeString(dialect.name()));
    arguments.addAll(furtherArguments);
    return createCall(arguments);
  }

  public Expr createCall(List<Expr> arguments) {
    return new E_Function(iri, new ExprList(arguments));
  }

  /** Returns {@code call} in its {@link Lenient} form, or unchanged if it parses no search. */
  public static Expr makeLenient(E_Function call) {
    if (VIRTUOSO_IRIS.contains(call.getFunctionIRI())) {
      return makeLenient(
          (E_Function)
              MATCHES.createCall(
                  call.getArg(1), call.getArg(2), WordQuery.Dialect.VIRTUOSO, List.of()));
    }
    return MATCHES.isCalledBy(call) || HAS_PHRASE.isCalledBy(call) || SCORE.isCalledBy(call)
        ? new E_Function(call.getFunctionIRI() + LENIENT_SUFFIX, new ExprList(call.getArgs()))
        : call;
  }

  public boolean isCalledBy(E_Function call) {
    return call.getFunctionIRI().equals(iri);
  }
}
