package org.nunatak.query.algebra;

import java.util.List;
import org.apache.jena.graph.Node;

/** Answers the lookups of the schema that the translation of a query with inference makes. */
@FunctionalInterface
public interface SchemaSource {
  /** What a lookup returns. Those named {@code ALL_} take no argument, and the others one. */
  enum Relation {
    /** The properties whose statements imply one of the argument, beginning with itself. */
    SUBPROPERTIES,
    /** Likewise, with subject and object exchanged. */
    INVERSE_SUBPROPERTIES,
    /** The argument and its subclasses at any depth, or nothing if they are too many to list. */
    SUBCLASSES,
    /**
     * One subclass of the argument that another property than rdfs:subClassOf leads from, if there
     * is any.
     */
    INDIRECT_SUBCLASS,
    /** Those among the argument and its subclasses that are the domain or range of a property. */
    DOMAIN_AND_RANGE_SUBCLASSES,
    /** The properties whose stated domain is the argument. */
    PROPERTIES_WITH_DOMAIN,
    /** The properties whose stated range is the argument. */
    PROPERTIES_WITH_RANGE,
    ALL_DOMAINS_AND_RANGES,
    /** The properties that have a subproperty or an inverse. */
    ALL_SUPERPROPERTIES,
    ALL_TRANSITIVE_PROPERTIES
  }

  /** Returns distinct terms. */
  List<Node> findTerms(Relation relation, List<Node> arguments);

  default List<Node> findTerms(Relation relation, Node... arguments) {
    return findTerms(relation, List.of(arguments));
  }
}
