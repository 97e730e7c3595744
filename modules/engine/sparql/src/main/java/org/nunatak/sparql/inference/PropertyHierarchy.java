package org.nunatak.sparql.inference;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.graph.Traverser;
import java.util.List;
import org.apache.jena.graph.Node;
import org.nunatak.query.algebra.DirectedProperty;

/** The implications between properties and their inverses. It may have cycles. Immutable. */
final class PropertyHierarchy {
  /** Collects the direct implications. */
  static final class Builder {
    private final ImmutableSetMultimap.Builder<DirectedProperty, DirectedProperty> children =
        ImmutableSetMultimap.builder();

    void addSubproperty(Node child, Node parent) {
      addImplication(new DirectedProperty(child, false), new DirectedProperty(parent, false));
    }

    void addEquivalence(Node first, Node second) {
      addSubproperty(first, second);
      addSubproperty(second, first);
    }

    void addInverse(Node first, Node second) {
      addImplication(new DirectedProperty(first, false), new DirectedProperty(second, true));
      addImplication(new DirectedProperty(second, false), new DirectedProperty(first, true));
    }

    /** A literal is no property, and would connect all that are equivalent or inverse to it. */
    private void addImplication(DirectedProperty child, DirectedProperty parent) {
      if (child.property().isLiteral() || parent.property().isLiteral()) {
        return;
      }
      children.put(parent, child).put(parent.invertDirection(), child.invertDirection());
    }

    PropertyHierarchy buildHierarchy() {
      return new PropertyHierarchy(children.build());
    }
  }

  private final ImmutableSetMultimap<DirectedProperty, DirectedProperty> children;

  private PropertyHierarchy(ImmutableSetMultimap<DirectedProperty, DirectedProperty> children) {
    this.children = children;
  }

  /** Returns {@code property} and then all that imply it. */
  List<DirectedProperty> findSubproperties(Node property) {
    return ImmutableList.copyOf(
        Traverser.<DirectedProperty>forGraph(children::get)
            .breadthFirst(new DirectedProperty(property, false)));
  }

  /** Returns those of {@link #findSubproperties(Node)} that have one direction. */
  List<Node> findSubproperties(Node property, boolean isInverse) {
    return selectDirection(findSubproperties(property), isInverse);
  }

  static List<Node> selectDirection(List<DirectedProperty> properties, boolean isInverse) {
    return properties.stream()
        .filter(property -> property.isInverse() == isInverse)
        .map(DirectedProperty::property)
        .toList();
  }

  List<Node> listSuperproperties() {
    return children.keySet().stream().map(DirectedProperty::property).distinct().toList();
  }
}
