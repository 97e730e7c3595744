package org.nunatak.expression;

import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.jena.sparql.engine.binding.BindingFactory;
import org.apache.jena.sparql.expr.E_Function;
import org.apache.jena.sparql.expr.E_StrLang;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunction0;
import org.apache.jena.sparql.expr.ExprFunction1;
import org.apache.jena.sparql.expr.ExprFunction2;
import org.apache.jena.sparql.expr.ExprFunctionN;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.function.FunctionEnv;
import org.apache.jena.sparql.function.FunctionEnvBase;
import org.apache.jena.sparql.function.FunctionRegistry;
import org.jspecify.annotations.Nullable;

/** Calls Jena for the functions and operand types that have no evaluator of their own. */
final class JenaFunctions {
  private static final FunctionEnv ENVIRONMENT = new FunctionEnvBase();

  /**
   * The extension functions that a query may call: casts, and XPath functions that are pure and
   * whose cost is bounded. Jena's other IRIs can load classes and run scripts.
   */
  private static final Pattern ALLOWED_IRIS =
      Pattern.compile(
          "http://www\\.w3\\.org/(2001/XMLSchema#\\w+"
              + "|2005/xpath-functions/math#(pi|exp|log|log10|sqrt|a?sin|a?cos|a?tan|atan2)"
              + "|2005/xpath-functions#(abs|ceiling|floor|not|boolean|concat|contains|starts-with"
              + "|ends-with|substring(-before|-after)?|string-length|(upper|lower)-case"
              + "|encode-for-uri|numeric-mod|numeric-integer-divide|\\w+-from-\\w+))");

  /** Any other tag could not be written in N-Triples or Turtle. */
  private static final Pattern LANGUAGE_TAG = Pattern.compile("[a-zA-Z]++(-[a-zA-Z0-9]++)*+");

  private JenaFunctions() {}

  static boolean isAllowed(E_Function function) {
    String iri = function.getFunctionIRI();
    return ALLOWED_IRIS.matcher(iri).matches() && FunctionRegistry.get().isRegistered(iri);
  }

  /** Applies {@code function} to {@code arguments}. Returns {@code result}, or null on error. */
  static @Nullable Value callFunction(ExprFunction function, List<Value> arguments, Value result) {
    ExprList constants = new ExprList();
    arguments.forEach(argument -> constants.add(argument.getNodeValue()));
    Value value =
        computeResult(
            () ->
                switch (function) {
                  case ExprFunction0 nullary -> nullary.eval(ENVIRONMENT);
                  case ExprFunction1 unary ->
                      unary.eval(constants.get(0).getConstant(), ENVIRONMENT);
                  case ExprFunction2 binary ->
                      binary.eval(
                          constants.get(0).getConstant(),
                          constants.get(1).getConstant(),
                          ENVIRONMENT);
                  default ->
                      ((ExprFunctionN) function)
                          .copy(constants)
                          .eval(BindingFactory.empty(), ENVIRONMENT);
                },
            function instanceof E_Function,
            result);
    return value != null
            && function instanceof E_StrLang
            && !LANGUAGE_TAG.matcher(value.getSuffix().toString()).matches()
        ? null
        : value;
  }

  /** Stores the value of {@code call} in {@code result} and returns that, or null on error. */
  static @Nullable Value computeResult(
      Supplier<NodeValue> call, boolean normalizesBoolean, Value result) {
    try {
      NodeValue value = call.get();
      if (value.isBoolean() && (!value.hasNode() || normalizesBoolean)) {
        return result.setBoolean(value.getBoolean());
      }
      result.setNodeValue(value);
      if (!value.isNumber()) {
        // Jena builds some terms lazily; a malformed one must fail here, as an expression error.
        result.getText();
      }
      return result;
    } catch (RuntimeException evaluationError) {
      // Besides ExprEvalException, Jena lets arithmetic and format exceptions escape.
      return null;
    }
  }
}
