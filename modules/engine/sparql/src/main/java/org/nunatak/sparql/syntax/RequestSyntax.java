package org.nunatak.sparql.syntax;

import java.util.List;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.core.Prologue;
import org.apache.jena.sparql.core.Var;

/** A parsed request in which variables may stand for constants. */
public sealed interface RequestSyntax permits QuerySyntax, UpdateSyntax {
  Prologue prologue();

  /** Returns the variables that stand for constants, in text order. */
  List<Var> parameters();

  /** Returns the algebra of each query pattern. */
  List<Op> getPatterns();
}
