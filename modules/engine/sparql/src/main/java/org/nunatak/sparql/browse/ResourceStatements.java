package org.nunatak.sparql.browse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Statements that have one resource in one position.
 *
 * @param label that of the resource
 * @param truncated whether there are further statements
 */
public record ResourceStatements(
    @Nullable String label, List<Statement> statements, boolean truncated) {

  /** A position in a statement. */
  public enum Position {
    SUBJECT,
    PREDICATE,
    OBJECT,
    GRAPH
  }

  /** The position of the resource is null, and so is the default graph. */
  public record Statement(
      @Nullable Term subject,
      @Nullable Term predicate,
      @Nullable Term object,
      @Nullable Term graph) {}

  /**
   * A term for display.
   *
   * @param type {@code uri}, {@code bnode} or {@code literal}
   * @param value the IRI, {@code _:label}, or the possibly abbreviated lexical form
   */
  public record Term(
      String type,
      String value,
      @Nullable String language,
      @Nullable String datatype,
      @Nullable String label) {}
}
