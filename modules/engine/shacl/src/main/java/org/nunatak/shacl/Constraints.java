package org.nunatak.shacl;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.shacl.vocabulary.SHACL;
import org.apache.jena.vocabulary.RDF;
import org.nunatak.expression.Comparison;
import org.nunatak.expression.LiteralValue;
import org.nunatak.expression.SharedRegularExpression;
import org.nunatak.shacl.Shape.Constraint;
import org.nunatak.shacl.ShapeEvaluator.FocusValues;
import org.nunatak.storage.key.Key;

/**
 * The constraint components of SHACL Core. Datatypes, comparisons, languages and patterns are those
 * of SPARQL expressions. A value whose term is not fetched yet passes, because its miss discards
 * the evaluation.
 */
final class Constraints {
  /** The condition that each value node must satisfy. */
  interface ValueTest {
    boolean acceptsValue(FocusValues focus, long valueId);
  }

  private Constraints() {}

  static Constraint createValueConstraint(Node component, String message, ValueTest test) {
    return focus ->
        focus.valueIds.forEach(valueId -> {
          focus.getDeadline().checkActive();
          if (!test.acceptsValue(focus, valueId)) {
            focus.reportResult(component, message, valueId);
          }
        });
  }

  static Constraint createTermConstraint(Node component, String message, Predicate<Node> test) {
    return createValueConstraint(
        component,
        message,
        (focus, valueId) -> {
          Node value = focus.findNode(valueId);
          return value == null || test.test(value);
        });
  }

  /** Tests the number of the value nodes that pass {@code filter}. */
  static Constraint createCountConstraint(
      Node component, String message, ValueTest filter, LongPredicate test) {
    return focus -> {
      if (!test.test(
          focus.valueIds.longStream().filter(id -> filter.acceptsValue(focus, id)).count())) {
        focus.reportResult(component, message, null);
      }
    };
  }

  static boolean hasDatatype(Node value, Node datatype) {
    if (!value.isLiteral() || !value.getLiteralDatatypeURI().equals(datatype.getURI())) {
      return false;
    }
    if (datatype.equals(RDF.Nodes.langString)) {
      return !value.getLiteralLanguage().isEmpty();
    }
    return datatype.equals(RDF.Nodes.xmlLiteral)
        ? RDF.dtXMLLiteral.isValid(value.getLiteralLexicalForm())
        : !new LiteralValue(value).isIllTyped();
  }

  /** Tests the number of code points of a value that is no blank node. */
  static Constraint createLengthConstraint(Node component, String message, LongPredicate test) {
    return createTermConstraint(
        component,
        message,
        value -> !value.isBlank() && test.test(getText(value).codePoints().count()));
  }

  static Constraint createPatternConstraint(String message, SharedRegularExpression expression) {
    return createValueConstraint(
        SHACL.PatternConstraintComponent,
        message,
        (focus, valueId) -> {
          Node value = focus.findNode(valueId);
          return value == null
              || (!value.isBlank() && expression.findMatch(getText(value), focus.getDeadline()));
        });
  }

  static Constraint createRangeConstraint(
      Node component, String message, Comparison operator, Node bound) {
    return createTermConstraint(
        component,
        message,
        value -> satisfiesOrder(new LiteralValue(value), operator, new LiteralValue(bound)));
  }

  /** Reports each pair of a value node and a value of {@code predicate} that is out of order. */
  static Constraint createOrderConstraint(
      Node component, String message, Comparison operator, Node predicate) {
    return focus -> {
      List<LiteralValue> others =
          streamNodes(focus, focus.findOtherValueIds(predicate)).map(LiteralValue::new).toList();
      focus.valueIds.forEach(valueId -> {
        focus.getDeadline().checkActive();
        Node node = focus.findNode(valueId);
        if (node != null) {
          LiteralValue value = new LiteralValue(node);
          others.stream()
              .filter(other -> !satisfiesOrder(value, operator, other))
              .forEach(_ -> focus.reportResult(component, message, valueId));
        }
      });
    };
  }

  /** Queries read a missing zone as UTC, which the W3C test minInclusive-003 forbids here. */
  private static boolean satisfiesOrder(
      LiteralValue left, Comparison operator, LiteralValue right) {
    return left.satisfiesComparison(operator, right) && !left.needsImplicitZone(right);
  }

  static Constraint createEqualsConstraint(String message, Node predicate) {
    return focus -> {
      LongSet otherIds = focus.findOtherValueIds(predicate);
      LongStream.concat(
              focus.valueIds.longStream().filter(id -> !otherIds.contains(id)),
              otherIds.longStream().filter(id -> !focus.valueIds.contains(id)))
          .forEach(id -> focus.reportResult(SHACL.EqualsConstraintComponent, message, id));
    };
  }

  static Constraint createDisjointConstraint(String message, Node predicate) {
    return focus ->
        focus
            .findOtherValueIds(predicate)
            .longStream()
            .filter(focus.valueIds::contains)
            .forEach(id -> focus.reportResult(SHACL.DisjointConstraintComponent, message, id));
  }

  static Constraint createUniqueLanguageConstraint() {
    return focus -> {
      Multiset<String> tags = HashMultiset.create();
      streamNodes(focus, focus.valueIds)
          .filter(value -> value.isLiteral() && !value.getLiteralLanguage().isEmpty())
          .forEach(value -> tags.add(value.getLiteralLanguage()));
      tags.entrySet().stream()
          .filter(tag -> tag.getCount() > 1)
          .forEach(tag ->
              focus.reportResult(
                  SHACL.UniqueLangConstraintComponent,
                  "%d values have the language %s".formatted(tag.getCount(), tag.getElement()),
                  null));
    };
  }

  static Constraint createClosedConstraint(Set<Node> allowedPredicates) {
    return focus ->
        focus.valueIds.forEach(valueId -> {
          for (Key quad : focus.findProperties(valueId)) {
            Node predicate = focus.findConstant(quad.second());
            if (predicate == null || !allowedPredicates.contains(predicate)) {
              focus.reportResult(
                  SHACL.ClosedConstraintComponent,
                  "the closed shape does not list this property",
                  quad.third(),
                  quad.second());
            }
          }
        });
  }

  private static Stream<Node> streamNodes(FocusValues focus, LongSet ids) {
    return ids.longStream().boxed().flatMap(id -> Stream.ofNullable(focus.findNode(id)));
  }

  private static String getText(Node node) {
    return node.isURI() ? node.getURI() : node.getLiteralLexicalForm();
  }
}
