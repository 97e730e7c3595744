package org.nunatak.query.algebra;

import java.util.LinkedHashSet;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.nunatak.query.algebra.SchemaSource.Relation;

/** A property, followed from subject to object or, if {@code isInverse}, from object to subject. */
public record DirectedProperty(Node property, boolean isInverse) {
  public DirectedProperty invertDirection() {
    return new DirectedProperty(property, !isInverse);
  }

  /** Returns this property and then all others that imply it. */
  Set<DirectedProperty> findSubproperties(SchemaSource schema) {
    CompilationDeadline.countStep();
    Set<DirectedProperty> result = new LinkedHashSet<>();
    for (Node subproperty : schema.findTerms(Relation.SUBPROPERTIES, property)) {
      result.add(new DirectedProperty(subproperty, isInverse));
    }
    for (Node subproperty : schema.findTerms(Relation.INVERSE_SUBPROPERTIES, property)) {
      result.add(new DirectedProperty(subproperty, !isInverse));
    }
    return result;
  }
}
