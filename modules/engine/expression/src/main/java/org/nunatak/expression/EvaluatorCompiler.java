package org.nunatak.expression;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_Bound;
import org.apache.jena.sparql.expr.E_Coalesce;
import org.apache.jena.sparql.expr.E_Datatype;
import org.apache.jena.sparql.expr.E_Function;
import org.apache.jena.sparql.expr.E_IRI;
import org.apache.jena.sparql.expr.E_If;
import org.apache.jena.sparql.expr.E_IsBlank;
import org.apache.jena.sparql.expr.E_IsIRI;
import org.apache.jena.sparql.expr.E_IsLiteral;
import org.apache.jena.sparql.expr.E_IsNumeric;
import org.apache.jena.sparql.expr.E_Lang;
import org.apache.jena.sparql.expr.E_LangMatches;
import org.apache.jena.sparql.expr.E_LogicalAnd;
import org.apache.jena.sparql.expr.E_LogicalNot;
import org.apache.jena.sparql.expr.E_LogicalOr;
import org.apache.jena.sparql.expr.E_NotEquals;
import org.apache.jena.sparql.expr.E_NotOneOf;
import org.apache.jena.sparql.expr.E_Now;
import org.apache.jena.sparql.expr.E_OneOf;
import org.apache.jena.sparql.expr.E_OneOfBase;
import org.apache.jena.sparql.expr.E_Random;
import org.apache.jena.sparql.expr.E_Regex;
import org.apache.jena.sparql.expr.E_SameTerm;
import org.apache.jena.sparql.expr.E_Str;
import org.apache.jena.sparql.expr.E_StrAfter;
import org.apache.jena.sparql.expr.E_StrBefore;
import org.apache.jena.sparql.expr.E_StrConcat;
import org.apache.jena.sparql.expr.E_StrContains;
import org.apache.jena.sparql.expr.E_StrDatatype;
import org.apache.jena.sparql.expr.E_StrEncodeForURI;
import org.apache.jena.sparql.expr.E_StrEndsWith;
import org.apache.jena.sparql.expr.E_StrLang;
import org.apache.jena.sparql.expr.E_StrLength;
import org.apache.jena.sparql.expr.E_StrLowerCase;
import org.apache.jena.sparql.expr.E_StrReplace;
import org.apache.jena.sparql.expr.E_StrStartsWith;
import org.apache.jena.sparql.expr.E_StrSubstring;
import org.apache.jena.sparql.expr.E_StrUpperCase;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprAggregator;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunctionOp;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.expr.NodeValue;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.StringFunctions.Search;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;
import org.nunatak.term.XsdType;

/** Translates a Jena expression to a tree of evaluators over one frame. */
final class EvaluatorCompiler {
  private static final Evaluator ERROR = () -> null;

  private interface UnaryFunction {
    @Nullable Value computeResult(Value operand, Value result);
  }

  private interface BinaryFunction {
    @Nullable Value computeResult(Value left, Value right, Value result);
  }

  private interface VariadicFunction {
    @Nullable Value computeResult(List<Value> arguments, Value result);
  }

  private final EvaluationFrame frame;
  private final Map<Var, Integer> columns;
  private final Map<Integer, Evaluator> columnEvaluators = new HashMap<>();

  /** Variables that are not keys of {@code columns} are unbound. */
  EvaluatorCompiler(EvaluationFrame frame, Map<Var, Integer> columns) {
    this.frame = frame;
    this.columns = columns;
  }

  Evaluator compileExpression(Expr expr) {
    return switch (expr) {
      case NodeValue constant -> new ConstantEvaluator(frame, constant.asNode());
      case ExprVar variable -> compileVariable(variable.asVar());
      case ExprAggregator aggregate -> compileVariable(aggregate.getVar());
      case ExprFunctionOp _ -> throw new IllegalArgumentException("EXISTS must be a variable");
      case E_Function call -> compileExtensionCall(call);
      case E_OneOfBase list when list.getRHS().size() >= HashedMembership.MIN_MEMBER_COUNT ->
          compileHashedMembership(list);
      case ExprFunction function -> compileFunction(function);
      default -> throw new IllegalArgumentException("unsupported expression: " + expr);
    };
  }

  private Evaluator compileVariable(Var variable) {
    Integer column = columns.get(variable);
    return column == null
        ? ERROR
        : columnEvaluators.computeIfAbsent(column, index -> new ColumnEvaluator(frame, index));
  }

  private Evaluator compileFunction(ExprFunction function) {
    List<Evaluator> operands = compileArguments(function);
    Comparison comparison = Comparison.fromExpr(function);
    if (comparison != null) {
      return compileComparison(comparison, operands);
    }
    Arithmetic operator = Arithmetic.fromExpr(function);
    if (operator != null) {
      XPathCall call = operator.createXPathCall();
      frame.addResetAction(call::releaseArguments);
      return compileBinary(operands, (a, b, r) -> operator.computeResult(call, a, b, r));
    }
    NumberFunctions numberFunction = NumberFunctions.fromExpr(function);
    if (numberFunction != null) {
      return compileUnary(operands, numberFunction::computeResult);
    }
    TimeFields field = TimeFields.fromExpr(function);
    if (field != null) {
      return compileUnary(operands, field::getField);
    }
    return switch (function) {
      case E_LogicalAnd _ -> compileConnective(InlineLiterals.FALSE, operands);
      case E_LogicalOr _ -> compileConnective(InlineLiterals.TRUE, operands);
      case E_LogicalNot _ -> negateEvaluator(operands.getFirst());
      case E_NotEquals _ -> negateEvaluator(compileComparison(Comparison.EQUAL, operands));
      case E_OneOf _ -> compileMembership(operands);
      case E_NotOneOf _ -> negateEvaluator(compileMembership(operands));
      case E_If _ ->
          LogicalOperators.createConditional(operands.get(0), operands.get(1), operands.get(2));
      case E_Coalesce _ -> LogicalOperators.createCoalesce(operands);
      case E_Bound _ -> compileNullary(r -> r.setBoolean(operands.getFirst().evaluate() != null));
      case E_SameTerm _ ->
          compileBinary(resolveConstants(operands), (a, b, r) -> r.setBoolean(a.isSameTerm(b)));

      case E_IsIRI _ -> compileTest(operands, term -> term.getKind() == TermKind.IRI);
      case E_IsBlank _ -> compileTest(operands, term -> term.getKind() == TermKind.BLANK);
      case E_IsLiteral _ -> compileTest(operands, Value::isLiteral);
      case E_IsNumeric _ -> compileTest(operands, term -> term.getNumberType() != NumberType.NONE);
      case E_Str _ -> compileUnary(operands, TermFunctions::getString);
      case E_Lang _ -> compileUnary(operands, TermFunctions::getLanguage);
      case E_Datatype _ -> compileUnary(operands, TermFunctions::getDatatype);
      case E_StrDatatype _ ->
          compileBinary(
              reserveCopies(StringReservation.CONVERSION_COPY_COUNT, operands),
              TermFunctions::createTypedLiteral);
      case E_StrLang _ ->
          compileBinary(
              reserveCopies(StringReservation.CONVERSION_COPY_COUNT, operands),
              TermFunctions::createLanguageString);
      case E_IRI call ->
          compileUnary(
              reserveCopies(StringReservation.CODE_POINT_COPY_COUNT, operands),
              (term, r) -> TermFunctions.createIri(call.getParserBase(), term, r));
      case E_Random _ ->
          compileNullary(r -> r.setFloatingPoint(NumberType.DOUBLE, SecretHash.generateDouble()));
      case E_Now _ -> compileNullary(this::getNow);
      case ExprFunction _ when Expression.isBlankNodeCall(function) -> compileBlankNode(operands);
      default -> compileStringFunction(function, operands);
    };
  }

  private Evaluator compileStringFunction(ExprFunction function, List<Evaluator> operands) {
    return switch (function) {
      case E_StrContains _ -> compileSearch(Search.CONTAINS, operands);
      case E_StrStartsWith _ -> compileSearch(Search.STARTS_WITH, operands);
      case E_StrEndsWith _ -> compileSearch(Search.ENDS_WITH, operands);
      case E_StrBefore _ -> compileSearch(Search.BEFORE, operands);
      case E_StrAfter _ -> compileSearch(Search.AFTER, operands);
      case E_StrLowerCase _ -> compileCaseConversion(false, operands);
      case E_StrUpperCase _ -> compileCaseConversion(true, operands);
      case E_StrSubstring _ -> compileVariadic(operands, StringFunctions::takeSubstring);
      case E_StrEncodeForURI _ ->
          compileUnary(
              reserveCopies(StringReservation.CONVERSION_COPY_COUNT, operands),
              StringFunctions::encodeForUri);
      case E_StrLength _ ->
          compileUnary(
              operands,
              (s, r) -> s.isStringLiteral() ? r.setInteger(s.getText().countCodePoints()) : null);
      case E_StrConcat _ ->
          compileVariadic(
              reserveCopies(StringReservation.CONCAT_COPY_COUNT, operands),
              StringFunctions::concatenateStrings);
      case E_LangMatches _ -> compileBinary(operands, StringFunctions::matchLanguage);
      case E_Regex _ -> new RegexEvaluator(frame, operands, false);
      case E_StrReplace _ -> new RegexEvaluator(frame, operands, true);
      default -> compileJenaCall(function, operands);
    };
  }

  private Evaluator compileCaseConversion(boolean upperCase, List<Evaluator> operands) {
    Text buffer = new Text();
    frame.addResetAction(buffer::clear);
    return compileUnary(
        reserveCopies(StringReservation.CONVERSION_COPY_COUNT, operands),
        (s, r) -> StringFunctions.convertCase(upperCase, s, buffer, frame.getDeadline(), r));
  }

  private List<Evaluator> compileArguments(ExprFunction function) {
    return function.getArgs().stream().map(this::compileExpression).toList();
  }

  private Evaluator compileExtensionCall(E_Function call) {
    return switch (Functions.getDefinition(call)) {
      case Functions.Alias alias -> compileExpression(alias.rewrite().apply(call.getArgs()));
      case Functions.XPath(String source) -> compileXPathCall(source, compileArguments(call));
      case Functions.TimeAccessor accessor ->
          compileUnary(
              compileArguments(call),
              (time, r) -> accessor.field().getFieldOfType(accessor.type(), time, r));
      case WordFunction function ->
          compileVariadic(
              reserveCopies(StringReservation.EXPANSION_COPY_COUNT, compileArguments(call)),
              new WordEvaluator(frame, function)::computeResult);
      case WordFunction.Lenient(WordFunction function) ->
          compileVariadic(
              reserveCopies(StringReservation.EXPANSION_COPY_COUNT, compileArguments(call)),
              new WordEvaluator(frame, function)::computeLenientResult);
      case Functions.Builtin builtin -> {
        List<Evaluator> operands = compileArguments(call);
        yield switch (builtin) {
          case CAST ->
              compileUnary(
                  reserveCopies(StringReservation.CONVERSION_COPY_COUNT, operands),
                  new Casts(call.getFunctionIRI())::castTerm);
          case MATCHES -> new RegexEvaluator(frame, operands, false);
          case REPLACE -> new RegexEvaluator(frame, operands, true);
          case TRANSLATE ->
              compileVariadic(
                  reserveCopies(StringReservation.CODE_POINT_COPY_COUNT, operands),
                  StringFunctions::translateCharacters);
          case SCOPED_BLANK_NODE -> compileBinary(operands, TermFunctions::createNamedBlankNode);
          case EQUALITY_KEY -> compileUnary(operands, TermFunctions::computeEqualityKey);
          case PARTIAL_PRODUCT -> compileBinary(operands, PartialSum::multiplyValue);
        };
      }
    };
  }

  private Evaluator compileXPathCall(String source, List<Evaluator> operands) {
    XPathCall call = new XPathCall(source);
    frame.addResetAction(call::releaseArguments);
    if (source.startsWith("normalize-unicode")) {
      return compileVariadic(
          reserveCopies(StringReservation.EXPANSION_COPY_COUNT, operands),
          (arguments, result) -> {
            StringFunctions.checkCombiningMarks(arguments.getFirst().getText().toString());
            return call.computeResult(arguments, result);
          });
    }
    return compileVariadic(
        reserveCopies(StringReservation.CODE_POINT_COPY_COUNT, operands), call::computeResult);
  }

  private List<Evaluator> reserveCopies(int copyCount, List<Evaluator> operands) {
    return StringReservation.wrapOperands(frame, copyCount, operands);
  }

  private Evaluator compileJenaCall(ExprFunction function, List<Evaluator> operands) {
    return compileVariadic(
        reserveCopies(StringReservation.SEARCH_COPY_COUNT, operands),
        (values, r) -> JenaFunctions.callFunction(function, values, r));
  }

  private Evaluator compileBlankNode(List<Evaluator> operands) {
    Evaluator newNode = compileNullary(TermFunctions::createBlankNode);
    return operands.isEmpty()
        ? newNode
        : compileBinary(List.of(operands.getFirst(), newNode), TermFunctions::createNamedBlankNode);
  }

  private Value getNow(Value result) {
    byte[] text = frame.getTerms().getNow().toString().getBytes(StandardCharsets.UTF_8);
    return result.setText(XsdType.DATE_TIME.getTypeByte(), text, 0, text.length);
  }

  private Evaluator compileComparison(Comparison comparison, List<Evaluator> operands) {
    return compileBinary(
        comparison == Comparison.EQUAL ? resolveConstants(operands) : operands,
        (left, right, result) -> {
          long id = comparison.compareValues(left, right);
          return id == TermIds.UNBOUND ? null : result.setId(id);
        });
  }

  /** Gives constants their IDs if they are compared with a column. */
  private static List<Evaluator> resolveConstants(List<Evaluator> operands) {
    if (operands.stream().noneMatch(ColumnEvaluator.class::isInstance)) {
      return operands;
    }
    return operands.stream()
        .<Evaluator>map(operand ->
            operand instanceof ConstantEvaluator constant ? constant::evaluateWithId : operand)
        .toList();
  }

  private Evaluator compileMembership(List<Evaluator> operands) {
    return LogicalOperators.createMembership(frame, resolveConstants(operands));
  }

  private Evaluator compileHashedMembership(E_OneOfBase list) {
    List<Node> constants = new ArrayList<>();
    List<Evaluator> otherMembers = new ArrayList<>();
    for (Expr member : list.getRHS()) {
      if (member.isConstant()) {
        constants.add(member.getConstant().asNode());
      } else {
        otherMembers.add(compileExpression(member));
      }
    }
    Evaluator membership =
        new HashedMembership(frame, compileExpression(list.getLHS()), constants, otherMembers);
    return list instanceof E_NotOneOf ? negateEvaluator(membership) : membership;
  }

  private Evaluator compileConnective(long decisiveId, List<Evaluator> operands) {
    return LogicalOperators.createConnective(decisiveId, operands, frame.createRegister());
  }

  private Evaluator negateEvaluator(Evaluator operand) {
    return LogicalOperators.createNegation(operand, frame.createRegister());
  }

  private Evaluator compileSearch(Search search, List<Evaluator> operands) {
    return compileBinary(
        operands, (a, b, r) -> StringFunctions.searchString(search, a, b, frame.getDeadline(), r));
  }

  private Evaluator compileTest(List<Evaluator> operands, Predicate<Value> test) {
    return compileUnary(operands, (operand, result) -> result.setBoolean(test.test(operand)));
  }

  private Evaluator compileNullary(UnaryOperator<Value> function) {
    Value result = frame.createRegister();
    return () -> function.apply(result);
  }

  private Evaluator compileUnary(List<Evaluator> operands, UnaryFunction function) {
    Evaluator operand = operands.getFirst();
    Value result = frame.createRegister();
    return () -> {
      Value value = operand.evaluate();
      if (value == null) {
        return null;
      }
      Value computed = function.computeResult(value, result);
      frame.recordWork(value.getLoadedSize());
      return computed;
    };
  }

  private Evaluator compileBinary(List<Evaluator> operands, BinaryFunction function) {
    Evaluator leftOperand = operands.get(0);
    Evaluator rightOperand = operands.get(1);
    Value result = frame.createRegister();
    return () -> {
      Value left = leftOperand.evaluate();
      Value right = left == null ? null : rightOperand.evaluate();
      if (left == null || right == null) {
        return null;
      }
      Value computed = function.computeResult(left, right, result);
      frame.recordWork((long) left.getLoadedSize() + right.getLoadedSize());
      return computed;
    };
  }

  private Evaluator compileVariadic(List<Evaluator> operands, VariadicFunction function) {
    Value result = frame.createRegister();
    List<Value> arguments = new ArrayList<>();
    return () -> {
      arguments.clear();
      for (Evaluator operand : operands) {
        Value argument = operand.evaluate();
        if (argument == null) {
          return null;
        }
        arguments.add(argument);
      }
      Value computed = function.computeResult(arguments, result);
      for (int index = 0; index < arguments.size(); index++) {
        frame.recordWork(arguments.get(index).getLoadedSize());
      }
      return computed;
    };
  }
}
