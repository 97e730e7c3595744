package org.nunatak.expression;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import net.sf.saxon.s9api.Processor;
import net.sf.saxon.s9api.QName;
import net.sf.saxon.s9api.SaxonApiException;
import net.sf.saxon.s9api.XPathCompiler;
import net.sf.saxon.s9api.XPathExecutable;
import net.sf.saxon.s9api.XPathSelector;
import net.sf.saxon.s9api.XdmAtomicValue;
import net.sf.saxon.s9api.XdmItem;
import net.sf.saxon.trans.XPathException;
import net.sf.saxon.value.AtomicValue;
import net.sf.saxon.value.DateTimeValue;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a fixed XPath expression on the variables $a, $b and $c with Saxon. The expression
 * never contains text of a query. The implicit timezone is UTC. Not thread-safe.
 */
final class XPathCall {
  private static final List<QName> VARIABLES =
      List.of(new QName("a"), new QName("b"), new QName("c"));
  private static final Map<String, XPathExecutable> EXECUTABLES = new ConcurrentHashMap<>();

  /** Saxon starts when the first expression needs it. */
  private static final class ProcessorHolder {
    static final Processor PROCESSOR = new Processor(false);
  }

  private final String source;
  private @Nullable XPathSelector selector;

  XPathCall(String source) {
    this.source = source;
  }

  /** Stores the value of the expression in {@code result} and returns that, or null on error. */
  @Nullable Value computeResult(List<Value> arguments, Value result) {
    AtomicValue[] values = new AtomicValue[arguments.size()];
    for (int index = 0; index < values.length; index++) {
      AtomicValue value = arguments.get(index).getXsdValue();
      if (value == null) {
        return null;
      }
      values[index] = value;
    }
    AtomicValue value = computeValue(values);
    return value == null ? null : XsdValues.storeValue(value, result);
  }

  /** Returns the value of the expression, or null for an error or an empty sequence. */
  @Nullable AtomicValue computeValue(AtomicValue... arguments) {
    if (selector == null) {
      selector = createSelector(source, arguments.length);
    }
    try {
      for (int index = 0; index < arguments.length; index++) {
        selector.setVariable(VARIABLES.get(index), new XdmAtomicValue(arguments[index]));
      }
      XdmItem item = selector.evaluateSingle();
      return item == null ? null : (AtomicValue) item.getUnderlyingValue();
    } catch (SaxonApiException | RuntimeException evaluationError) {
      // Saxon reports some overflows as unchecked exceptions.
      return null;
    }
  }

  /** Drops the references to the arguments of the last call, which may be long strings. */
  void releaseArguments() {
    selector = null;
  }

  private static XPathSelector createSelector(String source, int argumentCount) {
    XPathSelector selector =
        EXECUTABLES.computeIfAbsent(source, _ -> compileSource(source, argumentCount)).load();
    try {
      // The timezone of the current dateTime is the implicit one.
      selector
          .getUnderlyingXPathContext()
          .getXPathContextObject()
          .getController()
          .setCurrentDateTime(DateTimeValue.EPOCH);
    } catch (XPathException failure) {
      throw new IllegalStateException("cannot set the implicit timezone of " + source, failure);
    }
    return selector;
  }

  private static XPathExecutable compileSource(String source, int argumentCount) {
    XPathCompiler compiler = ProcessorHolder.PROCESSOR.newXPathCompiler();
    compiler.declareNamespace("math", Functions.MATH_NAMESPACE.replace("#", ""));
    VARIABLES.subList(0, argumentCount).forEach(compiler::declareVariable);
    try {
      return compiler.compile(source);
    } catch (SaxonApiException failure) {
      throw new IllegalStateException("invalid XPath expression: " + source, failure);
    }
  }
}
