package org.nunatak.server;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;

/** The JSON of {@code GET /shapes}. */
public record ShapeListing(List<Binding> bindings) {
  /** {@code modified} tells whether the graph {@code shapes} has changed since it was bound. */
  public record Binding(
      String shapes,
      List<String> graphs,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> references,
      boolean modified) {}
}
