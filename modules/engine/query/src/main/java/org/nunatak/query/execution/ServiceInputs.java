package org.nunatak.query.execution;

import java.util.List;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.Binding;

/**
 * What the local rows contribute to one call of a SERVICE.
 *
 * @param rows distinct bindings of the same variables, with which the solutions are joined
 * @param unboundVariables the variables that a solution must leave unbound
 * @param substitution the values that an enclosing EXISTS gives to variables throughout the pattern
 */
public record ServiceInputs(List<Binding> rows, List<Var> unboundVariables, Binding substitution) {}
